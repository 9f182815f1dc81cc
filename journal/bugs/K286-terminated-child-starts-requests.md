# K286: A child that died of SIGTERM started its queued writes after the next grant

- **Found by** the third hosts tester, a model.
- **Symptom.** One SIGTERM ended a holder and its writing child, which had 300 MiB of memory. The child's queued requests then zeroed the next holder's saved write.
- **Cause.** The fix of K215 recognized only SIGKILL. Every exit frees the memory before it closes the socket.
- **Fix.** A process also counts as killed if another fatal signal is pending, it dumps core, or all of its threads are exiting.
- **Limit.** The kernel shows none of these in the instant between a thread's receipt of the signal and the start of its exit.
- **Cost.** One more read of `/proc` for each such test. A connection that a process has passed on is ended if a release tests it just while that process exits.
- **Test.** `test_terminated_command_starts_no_request_after_the_next_grant` in `tests/cluster/test_client_exits.py`. It depends on timing to fail without the fix.
