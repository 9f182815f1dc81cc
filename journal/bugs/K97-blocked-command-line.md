# K97: One client's memory management blocked the host's event loop

- **Found by** the connectors tester, a model.
- **Symptom.** While a client prefaulted a large mapping, its open made the host silent, which cost locks and a fence.
- **Cause.** The main loop read /proc/PID/cmdline, which waits for the lock of the client's memory map.
- **Fix.** A thread reads it, one for each client process at a time. Only that open waits.
- **Cost.** A thread for each opening process, for which the loop waits at most 1 ms.
- **Test.** `test_blocked_read_of_a_command_line_delays_no_other_client` in `tests/cluster/test_client_state.py`.
