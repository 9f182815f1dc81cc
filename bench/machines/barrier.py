"""Keeps the machines of a run in step, and collects their measurements on one of them."""

import json
import socket
import time
from typing import Any, Callable, TextIO

CONNECT_TIMEOUT_SECONDS = 120


def connect_with_retries(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            connection = socket.create_connection(address, timeout=5)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
        else:
            connection.settimeout(None)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return connection


def send_value(peer: TextIO, value: Any) -> None:
    print(json.dumps(value), file=peer, flush=True)


def receive_value(peer: TextIO, description: str) -> Any:
    line = peer.readline()
    if not line:
        raise RuntimeError(f"{description} has ended")
    return json.loads(line)


class Barrier:
    """The coordinator listens on `address`, and the other machines connect to it."""

    def __init__(self, address: tuple[str, int], machine_count: int, is_coordinator: bool) -> None:
        self.is_coordinator = is_coordinator
        if is_coordinator:
            with socket.create_server(address, backlog=machine_count) as listener:
                connections = [listener.accept()[0] for _ in range(machine_count - 1)]
        else:
            connections = [connect_with_retries(address)]
        self.peers = [connection.makefile("rw") for connection in connections]

    def wait_for_machines(
        self, value: Any = None, reduce_values: Callable[[list[Any]], Any] = len
    ) -> Any:
        """Returns the result of `reduce_values`, which the coordinator calls with every `value`."""
        if not self.is_coordinator:
            send_value(self.peers[0], value)
            return receive_value(self.peers[0], "the coordinator")
        result = reduce_values([value] + [receive_value(peer, "a machine") for peer in self.peers])
        for peer in self.peers:
            send_value(peer, result)
        return result
