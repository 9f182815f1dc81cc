# K244: A refused `config apply` ended a cold start

- **Found by** the operator tester, a model, by reading.
- **Symptom.** With a moved target and a smaller `volume_size` in the file, the command failed, but the target at the new address confirmed the monitors' view.
- **Cause.** The leader accepted the file's target addresses before it validated the file.
- **Fix.** It accepts them only for a request that is valid for its view.
- **Cost.** The rest of the file must fit the unconfirmed view too, or else be changed by a second `config apply`.
- **Test.** `test_refused_config_apply_accepts_no_address`.
