"""The checker rejects a violation of each promise, and accepts what the promises allow."""

import itertools
import random

import pytest

from checker import check_history
from history import (
    CORRUPT_VALUE,
    NO_REPLY,
    SUCCESS,
    EpochBump,
    History,
    Isolation,
    Request,
    Session,
    decode_cell,
    encode_cell,
)

FENCE = EpochBump("a", earliest=49, latest=50)


def make_request(kind, start, value=None, duration=0.5, result=SUCCESS):
    end = float("inf") if result == NO_REPLY else start + duration
    return Request(kind, start, end, result, values=[] if value is None else [value])


def make_write(start, value, **options):
    return make_request("write", start, value, **options)


def make_read(start, value, **options):
    return make_request("read", start, value, **options)


def make_flush(start, **options):
    return make_request("flush", start, **options)


def make_session(host, *requests):
    return Session(host, host, "disk", [make_request("open", requests[0].start - 1), *requests])


def find_promises(*sessions, **faults):
    return {violation.promise for violation in check_history(History(list(sessions), **faults))}


@pytest.mark.parametrize("old_value", [0, 1])
def test_p1_saved_write_is_lost(old_value):
    writer = make_session("a", make_write(1, 1), make_flush(2), make_write(3, 2), make_flush(4))
    reader = make_session("b", make_read(60, old_value))
    assert find_promises(writer, reader, bumps=[FENCE]) == {"P1"}


@pytest.mark.parametrize("value", [1, 2])
def test_unflushed_write_of_a_fenced_host_may_be_lost(value):
    writer = make_session("a", make_write(1, 1), make_flush(2), make_write(3, 2), make_read(4, 2))
    assert not find_promises(writer, make_session("b", make_read(60, value)), bumps=[FENCE])


def test_p2_released_write_is_lost():
    writer = make_session("a", make_write(1, 1))
    reader = make_session("b", make_read(2, 1), make_read(60, 0))
    assert find_promises(writer, reader, bumps=[FENCE]) == {"P2"}


def test_p3_write_after_the_fence_is_applied():
    writer = make_session("a", make_flush(1), make_write(51, 1, result="EIO"))
    assert find_promises(writer, make_session("b", make_read(60, 1)), bumps=[FENCE]) == {"P3"}


def test_write_from_before_the_fence_appears_after_it():
    writer = make_session("a", make_write(2, 1, result=NO_REPLY))
    reader = make_session("b", make_read(55, 0), make_read(60, 1))
    assert find_promises(writer, reader, bumps=[FENCE])
    assert not find_promises(writer, reader)


def test_p4_isolated_host_serves():
    isolations = [Isolation("a", 10, 20)]
    assert find_promises(make_session("a", make_read(11, 0)), isolations=isolations) == {"P4"}
    delayed = make_session("a", make_read(11, 0, duration=10))
    assert not find_promises(delayed, isolations=isolations)


@pytest.mark.parametrize("result", [SUCCESS, NO_REPLY])
def test_p5_unflushed_write_overwrites_newer_data(result):
    writer = make_session("a", make_write(1, 1, result=result))
    successor = make_session("b", make_write(55, 2), make_flush(56), make_read(60, 1))
    assert find_promises(writer, successor, bumps=[FENCE]) == {"P5"}


@pytest.mark.parametrize("bumps", [[], [FENCE]], ids=["no_fence", "later_fence"])
@pytest.mark.parametrize("old_value", [0, 1])
def test_p6_other_host_misses_an_unflushed_write(bumps, old_value):
    writer = make_session("a", make_write(1, 1), make_write(2, 2), make_read(9, 2))
    reader = make_session("b", make_read(5, old_value))
    assert find_promises(writer, reader, bumps=bumps) == {"P6"}


def test_p7_request_succeeds_after_a_fence_or_an_error():
    assert find_promises(make_session("a", make_flush(1), make_flush(51)), bumps=[FENCE]) == {"P7"}
    session = make_session("a", make_flush(1, result="EIO"), make_flush(2))
    assert find_promises(session, bumps=[FENCE]) == {"P7"}
    assert not find_promises(make_session("a", make_flush(52)), bumps=[FENCE])


def test_p8_foreign_or_corrupt_data():
    content = encode_cell("disk", 3, 7)
    assert decode_cell("disk", 3, content) == 7
    assert decode_cell("other", 3, content) == decode_cell("disk", 4, content) == CORRUPT_VALUE
    assert decode_cell("disk", 3, content[:-1] + bytes([content[-1] ^ 1])) == CORRUPT_VALUE
    assert find_promises(make_session("a", make_read(1, CORRUPT_VALUE))) == {"P8"}


def test_i7_write_of_an_exited_client_lands_late():
    writer = make_session("a", make_write(1, 1, result=NO_REPLY))
    successor = make_session("b", make_write(10, 2), make_read(11, 1))
    assert not find_promises(writer, successor)
    writer.exit_time = 5
    assert find_promises(writer, successor) == {"I7"}


def test_error_without_a_fence():
    assert find_promises(make_session("a", make_flush(1, result="EIO"))) == {"availability"}


def test_trim_replaces_a_write_and_is_replaced():
    start = [make_write(1, 1), make_request("trim", 2, 0), make_read(3, 0)]
    assert not find_promises(make_session("a", *start))
    assert find_promises(make_session("a", *start, make_read(4, 1))) == {"P6"}
    assert find_promises(make_session("a", *start, make_write(4, 2), make_read(5, 0))) == {"P6"}


def is_linearizable(requests):
    for order in itertools.permutations(requests):
        value = 0
        for index, request in enumerate(order):
            if any(later.end < request.start for later in order[index + 1:]):
                break
            if request.kind == "read" and request.values != [value]:
                break
            value = request.values[0]
        else:
            return True
    return False


def test_checker_agrees_with_exhaustive_search():
    generator = random.Random(1)
    outcomes = []
    for _ in range(1000):
        values = [1, 2, 3, *generator.choices([1, 2, 3], k=3)]
        requests = [
            make_request(kind, generator.uniform(0, 5), value, generator.uniform(0, 5))
            for kind, value in zip(["write"] * 3 + ["read"] * 3, values)
        ]
        outcomes.append(is_linearizable(requests))
        sessions = [make_session("a", request) for request in requests]
        assert outcomes[-1] == (not find_promises(*sessions)), requests
    assert 100 < sum(outcomes) < 900
