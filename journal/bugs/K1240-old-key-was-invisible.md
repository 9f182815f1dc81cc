# K1240: Nothing showed that a node still accepted an old key

- **Found by** a model's reading of the code.
- **Symptom.** A node that missed the last step of a rotation accepted the old key, and no output said so.
- **Cause.** A node reads its key file once, and reported nothing about it.
- **Fix.** A node that starts with two keys records the event `second_key`. Every node exports `fencevol_node_keys`, and an alert names one that has had two keys for a day.
- **Options.** A warning in `status` needs a field in the heartbeats, and so a new wire level.
- **Test.** `test_events_and_an_alert_name_the_node_that_missed_the_last_step`.
