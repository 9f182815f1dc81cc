"""What the check of a run on separate machines infers from the probes."""

import json

import pytest

from history import SUCCESS, Recorder, Request
from merged_record import find_fence_causes, find_isolations, read_sessions
from prober import ProbeLog

MONITORS = ["m0", "m1", "m2"]


def write_log(directory, *silences, start=0, end=100, offset=0, error=0):
    directory.mkdir()
    lines = [["clock", time, offset, error] for time in range(start, end + 1)]
    lines += [["alive", start], ["alive", end], *(["silence", *silence] for silence in silences)]
    (directory / "probes").write_text("".join(json.dumps(line) + "\n" for line in lines))
    return ProbeLog(directory / "probes")


def test_request_is_shifted_and_widened_by_the_clock_error(tmp_path):
    directory = tmp_path / "boot"
    write_log(directory, offset=1000, error=0.01)
    recorder = Recorder(directory, "client.0")
    recorder.record_session("a", "disk")
    request = Request("flush", 5, 6, SUCCESS)
    recorder.record_request(request)
    recorder.record_reply(request)
    [session] = read_sessions([directory / "client.0.jsonl"])
    assert (session.requests[0].start, session.requests[0].end) == pytest.approx((1004.99, 1006.01))


def test_isolation_needs_a_silent_majority_for_longer_than_a_lease(tmp_path):
    silences = [("m0", 10, 40), ("target", 10, 40), ("m1", 20, 30), ("m2", 35, 36)]
    log = write_log(tmp_path / "boot", *silences)
    assert list(find_isolations(log, MONITORS)) == [pytest.approx((21.3, 29.7))]


def test_silence_of_a_peer_to_every_machine_is_no_cause_of_a_fence(tmp_path):
    log = write_log(tmp_path / "own", ("m0", 10, 20), ("m1", 30, 40))
    rebooted = write_log(tmp_path / "rebooted", start=110, end=200)
    other = write_log(tmp_path / "other", ("m0", 10, 20))
    assert sorted(find_fence_causes([log, rebooted], [other])) == [(30, 43), (100, 140)]
