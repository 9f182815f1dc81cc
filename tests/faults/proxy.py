"""A TCP proxy on each link between two nodes, which cuts, delays or resets its traffic.

A cut holds the bytes of one direction, as TCP does when its packets are dropped, and delivers them
when it heals. A lost packet is a retransmission delay.
"""

import asyncio
import contextlib
import functools
import random
import socket
import struct
import threading
from collections.abc import Callable, Iterable
from dataclasses import dataclass

RETRANSMISSION_DELAY = 0.2

Link = tuple[str, str]


@dataclass
class Conditions:
    delay: float = 0.0
    loss_probability: float = 0.0
    bytes_per_second: float = float("inf")


class Network:
    """Runs the proxies on a thread. `get_address` returns where a node listens."""

    def __init__(self, links: Iterable[Link], get_address: Callable[[str], tuple[str, int]]):
        self.conditions = Conditions()
        # Values of --set that route the links through the proxies.
        self.settings: list[str] = []
        self._get_address = get_address
        self._cut_links: set[Link] = set()
        self._changed = asyncio.Event()
        self._writers: dict[asyncio.StreamWriter, Link] = {}
        self._servers: list[asyncio.Server] = []
        self._loop = asyncio.new_event_loop()
        for link in links:
            serve = functools.partial(self._serve_connection, link)
            server = self._loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
            self._servers.append(server)
            port = server.sockets[0].getsockname()[1]
            self.settings.append(f"{link[0]}:peer_address.{link[1]}=127.0.0.1:{port}")
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def cut_links(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Stops the traffic in one direction."""
        receivers = list(receivers)
        self._cut_links |= {(sender, receiver) for sender in senders for receiver in receivers}

    def heal_links(self) -> None:
        self.conditions = Conditions()
        self._cut_links = set()
        self._loop.call_soon_threadsafe(self._wake_streams)

    def reset_connections(self, node_name: str) -> None:
        def reset_writers() -> None:
            for writer, link in list(self._writers.items()):
                if node_name in link:
                    reset_connection(writer)

        self._loop.call_soon_threadsafe(reset_writers)

    def stop_proxies(self) -> None:
        asyncio.run_coroutine_threadsafe(self._cancel_connections(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _cancel_connections(self) -> None:
        for server in self._servers:
            server.close()
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def _wake_streams(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    async def _wait_until_open(self, link: Link) -> None:
        while link in self._cut_links:
            await self._changed.wait()

    async def _serve_connection(
        self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        reverse_link = (link[1], link[0])
        writers = [writer]
        try:
            # The TCP handshake, and a refusal, need both directions.
            await self._wait_until_open(link)
            await self._wait_until_open(reverse_link)
            peer_reader, peer_writer = await asyncio.open_connection(*self._get_address(link[1]))
            writers.append(peer_writer)
            self._writers.update({writer: link, peer_writer: link})
            await asyncio.gather(
                self._forward_stream(link, reader, peer_writer),
                self._forward_stream(reverse_link, peer_reader, writer),
            )
        except (OSError, asyncio.CancelledError):
            reset_connection(writer)
        finally:
            for closed_writer in writers:
                self._writers.pop(closed_writer, None)
                closed_writer.close()

    async def _forward_stream(
        self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                conditions = self.conditions
                delay = conditions.delay + len(data) / conditions.bytes_per_second
                if random.random() < conditions.loss_probability:
                    delay += RETRANSMISSION_DELAY
                if delay != 0:
                    await asyncio.sleep(delay)
                await self._wait_until_open(link)
                writer.write(data)
                await writer.drain()
        await self._wait_until_open(link)
        writer.close()


def reset_connection(writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        no_linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, no_linger)
    writer.transport.abort()
