"""Usage: forking_proxy.py LISTEN_PATH DESTINATION_PATH. Serves each connection in a new process."""

import contextlib
import select
import socket
import socketserver
import sys


class Forwarder(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with socket.socket(socket.AF_UNIX) as destination, contextlib.suppress(OSError):
            destination.connect(sys.argv[2])
            peers = {self.request: destination, destination: self.request}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                peers[source].sendall(data)


class ForkingServer(socketserver.ForkingMixIn, socketserver.UnixStreamServer):
    pass


if __name__ == "__main__":
    server = ForkingServer(sys.argv[1], Forwarder)
    print("listening", flush=True)
    server.serve_forever()
