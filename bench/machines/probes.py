"""Measures one machine beside the load: its round trips, processors, network and processes."""

import os
import socket
import socketserver
import threading
import time
from pathlib import Path

from barrier import connect_with_retries

ECHO_INTERVAL_SECONDS = 0.02
# Some networks treat the connections between two machines differently.
ECHO_CONNECTION_COUNT = 3


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while self.request.recv(1):
            self.request.send(b"x")


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128


def start_echo_server(address: tuple[str, int]) -> None:
    threading.Thread(target=EchoServer(address, EchoHandler).serve_forever, daemon=True).start()


class EchoClient:
    def __init__(self, address: tuple[str, int]) -> None:
        self.round_trips_ms: list[float] = []
        for _ in range(ECHO_CONNECTION_COUNT):
            threading.Thread(target=self.send_echoes, args=[address], daemon=True).start()

    def send_echoes(self, address: tuple[str, int]) -> None:
        connection = connect_with_retries(address)
        while True:
            start_time = time.monotonic()
            connection.send(b"x")
            if not connection.recv(1):
                return
            self.round_trips_ms.append((time.monotonic() - start_time) * 1000)
            time.sleep(ECHO_INTERVAL_SECONDS)

    def take_percentiles(self) -> dict[str, float]:
        values, self.round_trips_ms = sorted(self.round_trips_ms), []
        percents = [50, 99] if values else []
        return {f"echo_p{percent}": values[len(values) * percent // 100] for percent in percents}


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_private_mib(pid: int) -> float:
    """The resident memory without the program's code, which all nodes share."""
    pages = Path(f"/proc/{pid}/statm").read_text().split()
    return (int(pages[1]) - int(pages[2])) * os.sysconf("SC_PAGESIZE") / 2**20


def count_sockets(pid: int) -> int:
    return sum(descriptor.is_socket() for descriptor in Path(f"/proc/{pid}/fd").iterdir())


def read_machine_counters() -> dict[str, float]:
    """Each key names the rate at which its value grows. Traffic is that of the busiest device."""
    with open("/proc/stat") as file:
        seconds = [int(field) / os.sysconf("SC_CLK_TCK") for field in file.readline().split()[1:]]
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    devices = [line.partition(":")[2].split() for line in lines if "lo:" not in line]
    devices.append(["0"] * 10)
    return {
        "machine_cores": sum(seconds[:3]) + sum(seconds[5:7]),
        "steal_cores": seconds[7],
        "received_MB/s": max(int(fields[0]) for fields in devices) / 1e6,
        "sent_MB/s": max(int(fields[8]) for fields in devices) / 1e6,
        "sent_packets/s": max(int(fields[9]) for fields in devices),
    }
