"""LUKS images whose key is "password"."""

import os
from pathlib import Path

from harness import MIB, run_command


def create_luks_image(path: Path, payload_size: int) -> None:
    """qemu-img times its key derivation, which can fail, so cryptsetup creates the header."""
    key_path = path.with_name("key")
    key_path.write_text("password")
    path.touch()
    os.truncate(path, 2 * MIB + payload_size)
    options = ["--type=luks1", "--pbkdf-force-iterations=1000", "--offset=4096"]
    run_command("cryptsetup", "luksFormat", "--batch-mode", *options, path, key_path)
