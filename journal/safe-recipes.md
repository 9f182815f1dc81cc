# The manual's recipes as tested code

Following the manual could lose data although every node kept its guarantees. The tests now extract
the commands from the pages (`tests/cluster/manual.py`), so a new recipe is tested without an edit.

## Copies

`qemu-img convert` defaults to the cache mode `unsafe`, and ignores the result of its last flush. With
the host killed at that request, both import recipes exited with status 0. `-t writethrough` makes each
write a FUA write, whose failure is reported. Writing the test showed three more faults:

- `disk create` and `qemu-img convert -n` were separate lines. If the name was taken, the second line
  overwrote the existing disk.
- The export recipe never synced its data. Failing every `fdatasync` with strace did not show that,
  because qemu-img syncs once while it creates the file. The test therefore also checks the order of
  the system calls.
- Without `-f`, qemu-img takes an OVA or a compressed file as raw, and a raw image whose guest wrote a
  qcow2 header as qcow2.

`disk import` relied on the close of the disk, which has no error result. It now flushes first.

## Recognizing what is not a raw image

A table of ten signatures missed bzip2, zip, tar and Parallels, among others.

| Option | Compressed files and archives, of 20 | QEMU's formats, of 10 | Refused raw files: 5,120 random; 256 constant |
|---|---|---|---|
| libmagic 5.44, any MIME type but `application/octet-stream` and `text/plain` | 19 (not lzop) | 3 | 64; 5. Also a FAT floppy image |
| libarchive 3.6, all filters and formats | 20 | 0 | 0; 0 |

The first guess was that libmagic would replace the table. It has no MIME type for QED, VDI, VHDX or
VMDK, and does not know Parallels or a fixed VHD at all. `qemu-img info` would make QEMU a dependency
of every node. Accepting only what libblkid recognizes would refuse a database's raw device.

Chosen: libarchive for the open set of compressors and archives, and a table for the closed set of
QEMU's formats. Loading the library adds about 3 ms to the start of a process. libarchive reads leading
zeros as an empty tar archive and ISO 9660 as an archive; both count as raw. Brotli and encrypted files
have no signature, and cannot be told from a raw disk.
