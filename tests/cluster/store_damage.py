"""Makes metadata blocks unreadable: finds their copies in the store files by their contents."""

import contextlib
import os
import re
import struct
from collections.abc import Callable, Iterable
from pathlib import Path

from harness import Cluster, Node, wait_until

BLOCK_SIZE = 4096
PAYLOAD_OFFSET = 16
INVERTED_BYTES = bytes(reversed(range(256)))
SECTOR_SIZE = 512
# A segment stores this, with the store's nonce, in place of a sector of zeros.
ZERO_PATTERN = re.compile(rb"(FEVZEROS.{7})(.)(?:\1\2){30}\1(.)", re.DOTALL)

BlockPredicate = Callable[[bytes], bool]


def decode_zeros(stored: bytes) -> bytes:
    """Keeps the bit that corrupt_blocks() has flipped."""
    return ZERO_PATTERN.sub(
        lambda match: bytes(SECTOR_SIZE - 1) + bytes([match[2][0] ^ match[3][0]]), stored
    )


def read_decoded_store(path: Path) -> bytes:
    return decode_zeros(path.read_bytes())


def corrupt_blocks(targets: Iterable[Node], is_selected: BlockPredicate) -> None:
    """Flips the last bit of each selected block, and fails if a target has none.

    All searches precede the first flip, because a read meanwhile would repair it from the peer.
    """
    with contextlib.ExitStack() as stack:
        selected = []
        for target in targets:
            file = stack.enter_context((target.directory / "data/store").open("r+b"))
            blocks = enumerate(iter(lambda: file.read(BLOCK_SIZE), b""))
            entries = [(file, *entry) for entry in blocks if is_selected(decode_zeros(entry[1]))]
            assert entries, f"{target.name} has no such block"
            selected += entries
        for file, index, block in selected:
            os.pwrite(file.fileno(), bytes([block[-1] ^ 0x80]), (index + 1) * BLOCK_SIZE - 1)


def include_mirror(is_selected: BlockPredicate) -> BlockPredicate:
    """Also matches the mirror of a map or stamp block, which has inverted bits."""

    def is_copy(block: bytes) -> bool:
        is_mirror = block.count(0xFF) > BLOCK_SIZE // 4
        return is_selected(block.translate(INVERTED_BYTES) if is_mirror else block)

    return is_copy


def unpack_payload(block: bytes, layout: str, used_size: int) -> tuple[int, ...] | None:
    """Returns the leading fields of a young metadata block with at most `used_size` bytes."""
    is_metadata = 0 < int.from_bytes(block[:8], "little") < 10_000
    if not is_metadata or len(block.rstrip(b"\0")) > PAYLOAD_OFFSET + used_size:
        return None
    return struct.unpack_from(layout, block, PAYLOAD_OFFSET)


def is_superblock(block: bytes) -> bool:
    return block.startswith(b"FVOLDISK", PAYLOAD_OFFSET)


def is_bitmap(block: bytes) -> bool:
    """Matches a bitmap that has had a free, and has one of its first 32 extents allocated."""
    fields = unpack_payload(block, "<QI", 16)
    return fields is not None and 0 < fields[0] < 1000 and fields[1] > 1


def is_reservation_batch(block: bytes) -> bool:
    """Matches a batch, returned or not, that held the first extents of a group."""
    return unpack_payload(block, "<16x4H", 528) == (0, 1, 2, 3)


def is_stamp_block(block: bytes) -> bool:
    """Matches the metadata shard's copy of a group's first stamps."""
    stamps = unpack_payload(block, "<4Q", BLOCK_SIZE)
    return stamps is not None and len(set(stamps)) == 1 and stamps[0] != 0


def is_stamp_copy(block: bytes) -> bool:
    """Matches a data shard's copy of a group's first stamps."""
    stamp = block[:8]
    return len(set(stamp)) > 2 and block.startswith(4 * stamp) and block.endswith(bytes(16))


def match_slot_pool(used_count: int) -> BlockPredicate:
    return lambda block: unpack_payload(block, "<II", 8) == (used_count, 0)


def match_catalog_page(name: str) -> BlockPredicate:
    prefix = struct.pack("<?II", False, 1, len(name)) + name.encode()
    return lambda block: block.startswith(prefix, PAYLOAD_OFFSET)


def match_header(disk_id: int) -> BlockPredicate:
    return lambda block: unpack_payload(block, "<QBI", BLOCK_SIZE) == (disk_id, 1, 0)


def match_map_block(mapped_extent: int) -> BlockPredicate:
    """Matches a map block whose first mapped entry has the index `mapped_extent`."""
    offset = PAYLOAD_OFFSET + 4 * mapped_extent
    return lambda block: any(block[offset:offset + 4]) and not any(block[PAYLOAD_OFFSET:offset])


def match_journal_blocks(host_id: int, sequences: range) -> BlockPredicate:
    def is_selected(block: bytes) -> bool:
        magic, owner, sequence = struct.unpack_from("<4x8s12xI8xQ", block)
        return bool(magic == b"FVOLJRNL" and owner == host_id and sequence in sequences)

    return is_selected


def match_client_summary(pid: int) -> BlockPredicate:
    """Matches a summary whose only process is `pid`."""
    processes = struct.pack("<II", 1, pid)
    return lambda block: unpack_payload(block, "<QI", 120) == (0, 1) and processes in block


def match_reserved_disk(host_epoch: int, disk_id: int) -> BlockPredicate:
    return lambda block: unpack_payload(block, "<Q?IQ", 21) == (host_epoch, False, 1, disk_id)


def abandon_resync_blocks(cluster: Cluster) -> None:
    """Gives up the damaged blocks that a resync or a fence waits for, until all is in sync."""

    def is_waiting() -> bool:
        return "--allow-degraded" in cluster.try_cli("status").stdout

    def repair_until_redundant() -> bool:
        if is_waiting():
            cluster.try_cli("check", "--repair", "--allow-degraded")
        return bool(cluster.get_status()["health"] == "redundant")

    wait_until(is_waiting, "status asks for the damaged blocks to be given up")
    wait_until(repair_until_redundant, "the resync is complete")
