# K1009: A clean stop during a move left the disk unreserved

- **Found by** a model tester.
- **Symptom.** While the host was stopped, another host attached or deleted the disk of its running VM.
- **Cause.** Between the commit and the resumption, a client has neither a claim nor a reservation. A stopping host resumed nobody.
- **Fix.** A clean stop first aborts the moves that have not committed, and lets the others finish. An attachment without a connection also resumes before its move ends.
- **Cost.** The stop starts later, by at most 10 s, while the host still serves all other clients. It does not wait for an unreachable pair, in which nothing could be reserved either.
- **Tests.** `test_clean_stop_during_the_commit_reserves_the_disk`, and `InterruptedCommits` at each delay.
- **Open.** By reading, the disk stays unreserved if a pair is unreachable during the stop, or if the commit takes over 10 s. That has no test.
