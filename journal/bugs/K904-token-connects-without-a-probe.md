# K904: A dead client's trim erased the saved write of a token that connected later

- **Found by** a model tester, in a recorded history.
- **Symptom.** A client of a shared disk was killed while its trim waited. A token that had been attached earlier then connected, and saved a write, which the trim erased.
- **Cause.** Only the attach probed the disk's writers, and not each connect.
- **Fix.** `DiskAttachment::open_handle` sends the probe of a plain open.
- **Cost.** A connect with a token takes one more round trip. Like a plain open, it waits for a silent host that writes the disk, until that host is fenced.
- **Test.** `LaterConnection.ATokenWaitsForTheRequestsOfADisconnectedWriter`.
