"""Drops real packets, so that TCP's own timeouts apply. The proxies of tests/faults drop none."""

import contextlib
import ctypes
import fcntl
import os
import select
import struct
import subprocess
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import pytest

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
FILTERED_ADDRESS = "127.255.0.1"
FIRST_PORT = 7400
SERVER_NAMES = ["monitor-0", "monitor-1", "monitor-2", "target-0", "target-1"]

LIBC = ctypes.CDLL(None, use_errno=True)


def run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def make_link_settings(sources: Sequence[str], servers: Sequence[str]) -> list[str]:
    """Returns the values of --set that send the packets of `sources` to `servers` to the filter."""
    ports = {server: FIRST_PORT + SERVER_NAMES.index(server) for server in servers}
    return [f"{server}:listen_address=0.0.0.0:{port}" for server, port in ports.items()] + [
        f"{source}:peer_address.{server}={FILTERED_ADDRESS}:{port}"
        for source in sources
        for server, port in ports.items()
    ]


class PacketFilter:
    def __init__(self, tunnel: int) -> None:
        self._tunnel = tunnel

    @contextlib.contextmanager
    def drop_packets(self, is_dropped: Callable[[bytes], bool]) -> Iterator[None]:
        is_stopped = threading.Event()

        def forward_packets() -> None:
            while not is_stopped.is_set():
                if select.select([self._tunnel], [], [], 0.05)[0]:
                    packet = os.read(self._tunnel, 65536)
                    if not is_dropped(packet):
                        os.write(self._tunnel, packet)

        thread = threading.Thread(target=forward_packets, daemon=True)
        thread.start()
        try:
            run_ip_commands(f"rule add pref 10 iif lo to {FILTERED_ADDRESS} lookup 200")
            yield
        finally:
            is_stopped.set()
            thread.join()
            run_ip_commands("rule del pref 10")


def configure_namespace(tunnel: int, mtu: int) -> None:
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"filter", IFF_TUN_WITHOUT_PACKET_INFO))
    run_ip_commands(
        f"link set lo mtu {mtu} up",
        f"link set filter mtu {mtu} up",
        "rule add pref 100 lookup local",
        "rule del pref 0",
        "route add default dev filter src 127.0.0.1 table 200",
    )
    options = {"filter/route_localnet": 1, "filter/accept_local": 1}
    for name, value in (options | {"filter/rp_filter": 0, "all/rp_filter": 0}).items():
        Path("/proc/sys/net/ipv4/conf", name).write_text(str(value))


@contextlib.contextmanager
def create_packet_filter(mtu: int) -> Iterator[PacketFilter]:
    """Moves this thread, and the processes that it starts, into a new network namespace.

    Skips the test if this machine provides no such namespace or no TUN device.
    """
    with contextlib.ExitStack() as stack:
        try:
            original_namespace = stack.enter_context(open("/proc/thread-self/ns/net"))
            if LIBC.unshare(CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
            stack.callback(LIBC.setns, original_namespace.fileno(), CLONE_NEWNET)
            tunnel = stack.enter_context(open("/dev/net/tun", "r+b", buffering=0)).fileno()
            configure_namespace(tunnel, mtu)
        except (OSError, subprocess.CalledProcessError) as error:
            pytest.skip(f"a packet filter needs root, ip and a TUN device: {error}")
        yield PacketFilter(tunnel)
