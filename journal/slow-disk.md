# The tail while the disk is slow

Compaction now defers to a log that has a backlog. The measurements are being written up.
