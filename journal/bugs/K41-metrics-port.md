# K41: A caller of the metrics port could take gigabytes

- **Found by** the stress tester, a model. This entry omits the pending handshakes.
- **Symptom.** One request took a host from 28 MiB to over 1 GiB: 4,000 ranges, a gzip body, or a request line of 512 MiB.
- **Cause.** cpp-httplib 0.11 limits only `Content-Length`, reads lines of any length, and builds the answer to each range in memory.
- **Fix.** `BoundedHttpServer` gives httplib a stream that ends after 8 KiB, drops the ranges, and refuses every method with a body before that is read.
- **Cost.** None.
- **Tests.** `tests/cluster/test_metrics_port.py`.
