"""Exchanges UDP probes between machines, to record their clocks' offsets and their outages.

The file has JSON lines with times of the local monotonic clock:
    ["alive", TIME]
    ["clock", TIME, OFFSET, ERROR]    the reference clock was at TIME + OFFSET, within ERROR
    ["silence", PEER, START, END]     PEER answered no probe
"""

import bisect
import json
import math
import select
import socket
import statistics
import struct
import time
from pathlib import Path

from history import HostInterval

PROBE_INTERVAL = 0.05
MIN_SILENCE = 0.5
# The largest rate at which NTP slews a clock.
MAX_DRIFT = 500e-6
# The index of the peer, the time of the probe, and the time of its answer or 0.
PROBE = struct.Struct("<Bdd")


def run_prober(path: Path, port: int, peers: list[str]) -> None:
    """Answers probes, and sends them to `peers`, of which the first has the reference clock."""
    addresses = [(socket.gethostbyname(peer), port) for peer in peers]
    with socket.socket(type=socket.SOCK_DGRAM) as channel, path.open("a", buffering=1) as file:
        channel.bind(("", port))
        answer_times = [time.monotonic()] * len(peers)
        best_sample = (math.inf, 0.0, 0.0)
        probe_time = report_time = -math.inf
        while True:
            if (now := time.monotonic()) > report_time + 1:
                error, sample_time, offset = best_sample
                if error < math.inf:
                    print(json.dumps(["clock", sample_time, offset, error]), file=file)
                print(json.dumps(["alive", now]), file=file)
                best_sample, report_time = (math.inf, 0, 0), now
            if now > probe_time + PROBE_INTERVAL:
                probe_time = now
                for index, address in enumerate(addresses):
                    send_probe(channel, address, index, time.monotonic(), 0)
            if not select.select([channel], [], [], PROBE_INTERVAL / 2)[0]:
                continue
            message, sender = channel.recvfrom(PROBE.size)
            index, start, remote_time = PROBE.unpack(message)
            now = time.monotonic()
            if remote_time == 0:
                send_probe(channel, sender, index, start, now)
                continue
            if now - answer_times[index] > MIN_SILENCE:
                print(json.dumps(["silence", peers[index], answer_times[index], now]), file=file)
            answer_times[index] = now
            if index == 0:
                middle = (start + now) / 2
                best_sample = min(best_sample, (now - middle, middle, remote_time - middle))


def send_probe(channel: socket.socket, address: tuple[str, int], *fields: float) -> None:
    try:
        channel.sendto(PROBE.pack(*fields), address)
    except OSError:
        pass  # A packet filter reports a partition as an error.


class ProbeLog:
    """One file of run_prober. The attributes are times of the reference clock."""

    def __init__(self, path: Path) -> None:
        lines = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
        self._samples = [line[1:] for line in lines if line[0] == "clock"]
        self._sample_times = [sample[0] for sample in self._samples]
        self.has_clock = bool(self._samples)
        if self.has_clock:
            alive_times = [line[1] for line in lines if line[0] == "alive"]
            self.start = self.bound_time(alive_times[0])[0]
            self.end = self.bound_time(alive_times[-1])[0]
            self.median_error = statistics.median(sample[2] for sample in self._samples)
            self.silences = [
                HostInterval(line[1], self.bound_time(line[2])[1], self.bound_time(line[3])[0])
                for line in lines
                if line[0] == "silence"
            ]

    def bound_time(self, local_time: float) -> tuple[float, float]:
        """Returns the earliest and the latest time that the reference clock can have had."""
        if local_time == math.inf:
            return math.inf, math.inf
        index = bisect.bisect(self._sample_times, local_time)
        error, offset = min(
            (error + MAX_DRIFT * abs(local_time - sample_time), offset)
            for sample_time, offset, error in self._samples[max(0, index - 1):index + 1]
        )
        return local_time + offset - error, local_time + offset + error

    def hears_peer(self, peer: str, at_time: float) -> bool:
        is_silent = any(s.host == peer and s.start < at_time < s.end for s in self.silences)
        return self.start < at_time < self.end and not is_silent
