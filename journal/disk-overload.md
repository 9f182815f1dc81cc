# The fleet on a disk that cannot carry it

## Problem

On such a disk, d2ddd903 had a longer backlog than the release 328edd5 (K740), also for the quiet disks.
