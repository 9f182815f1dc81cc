"""An NBD client that keeps the expected content of a disk in two files, which survive its kill.

IMAGE.saved has the content as of the last flush, and IMAGE.sent that after the requests in flight.
Each block of the disk must equal its block in one of them.
"""

import argparse
import mmap
import random
import signal
import sys
import threading

import nbd

BLOCK_SIZE = 4096
SLOT_SIZE = 256 * 1024  # The requests of a batch are in different slots.
BATCH_SIZE = 8
IO_ERROR_STATUS = 3  # A wrong answer has the status 1.


def map_file(path: str) -> mmap.mmap:
    with open(path, "r+b") as file:
        return mmap.mmap(file.fileno(), 0)


class ImageClient:
    def __init__(self, uri: str, image: str) -> None:
        self.saved = map_file(f"{image}.saved")
        self.sent = map_file(f"{image}.sent")
        self.handle = nbd.NBD()
        self.handle.set_strict_mode(0)
        self.handle.connect_uri(uri)
        assert self.handle.get_size() == len(self.saved), self.handle.get_size()

    def verify_slot(self, begin: int) -> None:
        """Afterwards both files have the content that it has read."""
        end = min(begin + SLOT_SIZE, len(self.saved))
        data = self.handle.pread(end - begin, begin)
        for offset in range(begin, end, BLOCK_SIZE):
            block = data[offset - begin:offset - begin + BLOCK_SIZE]
            span = slice(offset, offset + BLOCK_SIZE)
            if block not in (self.saved[span], self.sent[span]):
                sys.exit(
                    f"wrong block at offset {offset}: read {block[:16].hex()}, "
                    f"saved {self.saved[span][:16].hex()}, sent {self.sent[span][:16].hex()}"
                )
        self.saved[begin:end] = self.sent[begin:end] = data

    def send_modification(self, slot: int, generator: random.Random) -> int:
        """Returns the request's cookie."""
        slot_size = min(SLOT_SIZE, len(self.saved) - slot)
        length = min(slot_size, generator.choice([512, 4096, 4096, 5000, 65536, *[SLOT_SIZE] * 3]))
        offset = slot + generator.randrange(0, slot_size - length + 1, 512)
        kind = generator.choices(["data", "zero_sectors", "zeroes", "no_hole"], [14, 3, 2, 1])[0]
        is_write = kind in ("data", "zero_sectors")
        data = bytearray(generator.randbytes(length) if is_write else bytes(length))
        if kind == "zero_sectors":
            for sector in range(0, length - 512, 1536):
                data[sector:sector + 512] = bytes(512)
        self.sent[offset:offset + length] = data
        if not is_write:
            flags = nbd.CMD_FLAG_NO_HOLE if kind == "no_hole" else 0
            return int(self.handle.aio_zero(length, offset, flags=flags))
        return int(self.handle.aio_pwrite(nbd.Buffer.from_bytearray(data), offset))

    def run_batch(self, slots: list[int], generator: random.Random) -> None:
        for slot in slots:
            self.verify_slot(slot)
        for cookie in [self.send_modification(slot, generator) for slot in slots]:
            while not self.handle.aio_command_completed(cookie):
                self.handle.poll(-1)
        self.handle.flush()
        for slot in slots:
            self.saved[slot:slot + SLOT_SIZE] = self.sent[slot:slot + SLOT_SIZE]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["write", "verify"])
    parser.add_argument("uri")
    parser.add_argument("image")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--part", type=int, default=0, help="which slots it writes")
    parser.add_argument("--part-count", type=int, default=1)
    options = parser.parse_args()
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    client = ImageClient(options.uri, options.image)
    slots = range(0, len(client.saved), SLOT_SIZE)[options.part::options.part_count]
    generator = random.Random(options.seed)
    if options.action == "verify":
        for slot in slots:
            client.verify_slot(slot)
    while options.action == "write" and not stop_event.is_set():
        client.run_batch(generator.sample(slots, BATCH_SIZE), generator)
        print(".", end="", flush=True)  # The test counts the saved batches.
    client.handle.shutdown()


if __name__ == "__main__":
    try:
        main()
    except nbd.Error as error:
        print(error, file=sys.stderr)
        sys.exit(IO_ERROR_STATUS)
