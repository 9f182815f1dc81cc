"""How the recording client classifies libnbd's errors."""

import socket

import nbd

from client import Client
from history import DISCONNECTED


class InterruptedClient(Client):
    """The listener closes between connect() and libnbd's first poll, as in a host's stop."""

    def _connect_to_host(self):
        handle = nbd.NBD()
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(self.hosts[self.host])
            listener.listen()
            handle.aio_connect_unix(self.hosts[self.host])
        while True:
            handle.poll(-1)


def test_close_before_the_greeting_is_a_disconnect(tmp_path):
    """K1247."""
    client = InterruptedClient(tmp_path, "client-0", "disk", {"host-0": str(tmp_path / "socket")})
    client.start_session("host-0")
    assert client.open_disk() == DISCONNECTED
