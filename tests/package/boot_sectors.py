"""Guests that consist of one boot sector."""

from harness import KIB

# Only a hang reaches this timeout, also with emulation on two busy cores.
GUEST_TIMEOUT = 300.0
# fmt: off
BOOT_SECTOR = bytes.fromhex(
    "31c0 8ed8 8ec0"                  # ds = es = 0
    "66ff06007e"                      # loop: increment the counter at 0x7e00
    "b80103 bb007e b90200 ba8000"     # one sector, from 0x7e00, to offset 512 of the first disk
    "cd13"                            # call the BIOS
    "fb f4 ebe9"                      # wait for the timer, and jump to loop
).ljust(510, b"\0") + b"\x55\xaa"
# As BOOT_SECTOR, but it reads each value back after the wait, and halts if that fails or differs.
VERIFYING_BOOT_SECTOR = bytes.fromhex(
    "31c0 8ed8 8ec0"                  # ds = es = 0
    "66ff06007e"                      # loop: increment the counter at 0x7e00
    "b80103 bb007e b90200 ba8000"     # write it
    "cd13 721d"                       # call the BIOS, and halt after an error
    "fb f4"                           # wait for the timer
    "b80102 bb0080 b90200 ba8000"     # read the sector to 0x8000
    "cd13 720b"                       # call the BIOS, and halt after an error
    "66a10080 663b06007e 74ce"        # jump to loop if the values are equal
    "fa f4"                           # halt
).ljust(510, b"\0") + b"\x55\xaa"
CHUNK_SIZE = 32 * KIB
# Writes the chunks 1 to 256 in a cycle, and halts at the first error. Chunk N starts with N - 1.
CHUNK_WRITER_BOOT_SECTOR = bytes.fromhex(
    "31c0 8ed8"                       # ds = 0
    "66ff06007e"                      # loop: increment the counter at 0x7e00
    "0fb606007e 40 c1e006 a32c7c"     # the first sector is (counter % 256 + 1) * 64
    "be247c b80043 b280 cd13"         # call the BIOS with the request at 0x7c24
    "73e3 fa f4 90"                   # jump to loop, or halt after an error
    "1000 4000 007e0000"              # the request: 64 sectors, from 0x7e00
).ljust(510, b"\0") + b"\x55\xaa"
# fmt: on
