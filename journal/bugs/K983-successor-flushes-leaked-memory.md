# K983: A successor's flushes leaked memory on both hosts

- **Found by** a model tester.
- **Symptom.** Both hosts grew by about 200 bytes for each flush before the handover.
- **Cause.** Each commit of a client's writes left a callback that only the client's release removed. Merges and probes had the same leak.
- **Fix.** A commit removes the finished callbacks before it adds its own.
- **Cost.** One list node for each such commit. Ordinary flushes do not take this path.
- **Test.** `HandoverTest.FlushesOfASuccessorLeaveNoMemoryBehind`.
