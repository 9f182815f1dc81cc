"""Trims of part of a block on a full store."""

import concurrent.futures
import time

import nbd

from clients import map_extents, open_disk
from harness import KIB, MIB

BLOCK_SIZE = 4 * KIB


def try_write(handle, length, offset):
    try:
        handle.pwrite(b"x" * length, offset, nbd.CMD_FLAG_FUA)
        return True
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
        return False


def run_after(delay, function, *arguments):
    time.sleep(delay)
    function(*arguments)


def test_partial_trim_succeeds_beside_a_write_that_gets_freed_space(cluster):
    """The write arrives before the store refuses the trim, and space is freed just afterwards."""
    disk = cluster.create_disk(is_shared=True)
    with (
        open_disk(cluster.hosts[0], disk) as trimmer,
        open_disk(cluster.hosts[1], disk) as writer,
        open_disk(cluster.hosts[0], cluster.create_disk(256 * MIB)) as filler,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        map_extents(trimmer, MIB)
        end = 0
        for index in range(3):
            for length in [BLOCK_SIZE] if index else [MIB, 64 * KIB, BLOCK_SIZE]:
                while try_write(filler, length, end):
                    end += length
            offset = index * BLOCK_SIZE
            start_time = time.monotonic()
            trimmer.trim(KIB, MIB // 2 + offset)
            refusal_delay = time.monotonic() - start_time
            others = [
                executor.submit(run_after, 0.7 * refusal_delay, try_write, writer, KIB, offset),
                executor.submit(run_after, 1.2 * refusal_delay, filler.trim, BLOCK_SIZE, offset),
            ]
            trimmer.trim(KIB, offset)
            for other in others:
                other.result()
