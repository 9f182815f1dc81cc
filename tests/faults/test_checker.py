"""The checker rejects a violation of each promise, and accepts what the promises allow."""

import itertools
import math
import random

import pytest

from checker import check_history
from history import (
    CORRUPT_VALUE,
    DISCONNECTED,
    NO_REPLY,
    NOT_APPLIED,
    REFUSED,
    SUCCESS,
    History,
    HostInterval,
    Request,
    Session,
    compute_crc32c,
    decode_cell,
    encode_cell,
)
from session_checker import check_fences

FENCE = HostInterval("a", 49, 50)


def make_request(kind, start, value=None, duration=0.5, result=SUCCESS, **fields):
    end = float("inf") if result == NO_REPLY else start + duration
    values = value if isinstance(value, list) else [] if value is None else [value]
    return Request(kind, start, end, result, values=values, **fields)


def make_write(start, value, **options):
    return make_request("write", start, value, **options)


def make_read(start, value, **options):
    return make_request("read", start, value, **options)


def make_flush(start, **options):
    return make_request("flush", start, **options)


def make_session(host, *requests, disk="disk"):
    return Session(host, host, disk, [make_request("open", requests[0].start - 1), *requests])


def find_promises(*sessions, **faults):
    return {violation.promise for violation in check_history(History(list(sessions), **faults))}


@pytest.mark.parametrize("old_value", [0, 1])
def test_p1_saved_write_is_lost(old_value):
    writer = make_session("a", make_write(1, 1), make_flush(2), make_write(3, 2), make_flush(4))
    reader = make_session("b", make_read(60, old_value))
    assert find_promises(writer, reader, fences=[FENCE]) == {"P1"}


@pytest.mark.parametrize("value", [1, 2])
def test_unflushed_write_of_a_fenced_host_may_be_lost(value):
    writer = make_session("a", make_write(1, 1), make_flush(2), make_write(3, 2), make_read(4, 2))
    assert not find_promises(writer, make_session("b", make_read(60, value)), fences=[FENCE])


def test_p2_released_write_is_lost():
    writer = make_session("a", make_write(1, 1))
    reader = make_session("b", make_read(2, 1), make_read(60, 0))
    assert find_promises(writer, reader, fences=[FENCE]) == {"P2"}


def test_p3_write_after_the_fence_is_applied():
    writer = make_session("a", make_flush(1), make_write(51, 1, result="EIO"))
    assert find_promises(writer, make_session("b", make_read(60, 1)), fences=[FENCE]) == {"P3"}


def test_write_from_before_the_fence_appears_after_it():
    writer = make_session("a", make_write(2, 1, result=NO_REPLY))
    reader = make_session("b", make_read(55, 0), make_read(60, 1))
    assert find_promises(writer, reader, fences=[FENCE])
    assert not find_promises(writer, reader)


def test_p4_isolated_host_serves():
    isolations = [HostInterval("a", 10, 20)]
    assert find_promises(make_session("a", make_read(11, 0)), isolations=isolations) == {"P4"}
    delayed = make_session("a", make_read(11, 0, duration=10))
    assert not find_promises(delayed, isolations=isolations)


@pytest.mark.parametrize("result", [SUCCESS, NO_REPLY])
def test_p5_unflushed_write_overwrites_newer_data(result):
    writer = make_session("a", make_write(1, 1, result=result))
    successor = make_session("b", make_write(55, 2), make_flush(56), make_read(60, 1))
    assert find_promises(writer, successor, fences=[FENCE]) == {"P5"}


@pytest.mark.parametrize("fences", [[], [FENCE]], ids=["no_fence", "later_fence"])
@pytest.mark.parametrize("old_value", [0, 1])
def test_p6_other_host_misses_an_unflushed_write(fences, old_value):
    writer = make_session("a", make_write(1, 1), make_write(2, 2), make_read(9, 2))
    reader = make_session("b", make_read(5, old_value))
    assert find_promises(writer, reader, fences=fences) == {"P6"}


def test_p7_request_succeeds_after_a_fence_or_an_error():
    assert find_promises(make_session("a", make_flush(1), make_flush(51)), fences=[FENCE]) == {"P7"}
    session = make_session("a", make_flush(48.6, result="EIO"), make_flush(49.2))
    assert find_promises(session, fences=[FENCE]) == {"P7"}
    assert not find_promises(make_session("a", make_flush(52)), fences=[FENCE])


def test_p7_process_that_reopens_a_disk_has_lost_no_write():
    writer, reopened = make_session("a", make_write(1, 1)), make_session("a", make_flush(55))
    reader = make_session("b", make_read(60, 0))
    assert find_promises(writer, reopened, reader, fences=[FENCE]) == {"P1"}
    reopened.name = "another process"
    assert not find_promises(writer, reopened, reader, fences=[FENCE])


def test_p7_fence_spares_only_a_client_that_has_not_reconnected_after_a_clean_stop():
    faults = {"fences": [FENCE], "stops": [HostInterval("a", 9, 10)]}
    assert not find_promises(make_session("a", make_flush(1), make_flush(55)), **faults)
    reconnected = make_session("a", make_flush(1), make_flush(20), make_flush(55))
    assert find_promises(reconnected, **faults) == {"P7"}


def test_different_blocks_have_one_crc32c():
    assert compute_crc32c(b"123456789") == 0xE3069283
    blocks = {encode_cell(disk, 0, 1) + encode_cell(disk, 1, 2) for disk in ("a", "b")}
    assert len(blocks) == 2 and len(set(map(compute_crc32c, blocks))) == 1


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


def test_later_fence_does_not_exempt_an_error():
    assert not find_promises(make_session("a", make_flush(49, result="EIO")), fences=[FENCE])
    early_error = make_session("a", make_flush(1, result="EIO"))
    assert find_promises(early_error, fences=[FENCE]) == {"availability"}


@pytest.mark.parametrize("fault", ["fences", "stops"])
def test_fault_of_the_previous_host_exempts_no_refusal(fault):
    moved = Session("a", "b", "disk", [make_request("open", 6, result=REFUSED)])
    faults = {fault: [HostInterval("a", 4, 5)]}
    assert find_promises(make_session("a", make_flush(3)), moved, **faults) == {"availability"}


@pytest.mark.parametrize("first_use_time, expected", [(1, set()), (55, {"availability"})])
def test_lost_registry_exempts_only_earlier_clients_of_its_host(first_use_time, expected):
    first = make_session("a", make_flush(first_use_time), disk="other")
    second = Session("a", "a", "disk", [make_request("open", 60, result=REFUSED)])
    assert find_promises(first, second, fences=[FENCE], registry_losses=[FENCE]) == expected
    other_losses = [HostInterval("b", 49, 50), HostInterval("a", 69, 70)]
    assert find_promises(first, second, registry_losses=other_losses) == {"availability"}


def test_fence_needs_a_fault_of_its_host_at_that_time():
    def count_violations(*causes, stalls=()):
        history = History(fences=[FENCE], fence_causes=list(causes), proxy_stalls=list(stalls))
        return len(list(check_fences(history)))

    assert count_violations(HostInterval("a", 45, 52)) == 0
    assert count_violations(HostInterval("b", 45, 52), HostInterval("a", 40, 48)) == 1
    assert count_violations(stalls=[HostInterval("proxy", 47, 48)]) == 0
    assert count_violations(stalls=[HostInterval("proxy", 46, 47)]) == 1
    assert count_violations(stalls=[HostInterval("proxy", 47.5, 47.8)] * 4) == 1
    short_stalls = [HostInterval("proxy", 48, 48.3), HostInterval("proxy", 48.4, 48.7)]
    assert count_violations(stalls=short_stalls[:1]) == 1
    assert count_violations(stalls=short_stalls) == 0


def test_fence_needs_a_long_and_recent_silence_of_its_host():
    def count_violations(*silences, stalls=()):
        history = History(fences=[FENCE], silences=list(silences), proxy_stalls=list(stalls))
        return len(list(check_fences(history)))

    assert count_violations(HostInterval("a", 46, 48)) == 0
    assert count_violations(HostInterval("b", 46, 48), HostInterval("a", 30, 43)) == 1
    short_silence = HostInterval("a", 48, 48.4)
    assert count_violations(short_silence, short_silence) == 1
    assert count_violations(short_silence, stalls=[HostInterval("proxy", 48.4, 48.7)]) == 0


@pytest.mark.parametrize("offset, violation_count", [(-0.1, 1), (0.1, 0)])
def test_silence_exempts_no_fence_after_the_recovery(offset, violation_count):
    recovery = HostInterval("cluster", FENCE.start + offset, FENCE.start + offset)
    history = History(fences=[FENCE], silences=[HostInterval("a", 46, 48)], recoveries=[recovery])
    assert len(list(check_fences(history))) == violation_count


@pytest.mark.parametrize("commit", ["fua", "unlock", "clean_stop", "reopen"])
def test_p1_later_fence_does_not_exempt_the_loss_of_a_committed_write(commit):
    requests = {
        "fua": [make_write(2, 2, first_cell=1, is_fua=True)], "unlock": [make_request("unlock", 2)]
    }
    writer = make_session("a", make_write(1, 1), *requests.get(commit, []))
    writer.exit_time = 3 if commit == "reopen" else writer.exit_time
    stops = [HostInterval("a", 3, 4)] if commit == "clean_stop" else []
    reader = make_session("b", make_flush(10), make_read(60, 0))
    assert find_promises(writer, reader, fences=[FENCE], stops=stops) == {"P1"}


def test_p6_read_mixes_two_writes_of_a_block():
    writers = [make_session("a", make_write(1, [1, 2])), make_session("b", make_write(1, [3, 4]))]
    assert not find_promises(*writers, make_session("c", make_read(2, [3, 4])))
    assert find_promises(*writers, make_session("c", make_read(2, [1, 4]))) == {"P6"}


@pytest.mark.parametrize("result", [SUCCESS, REFUSED])
@pytest.mark.parametrize("has_foreign_open", [False, True])
def test_p7_clean_stop_makes_a_client_stale_only_after_a_foreign_open(has_foreign_open, result):
    client = make_session("a", make_flush(1), make_request("open", 20, result=result))
    other = make_session("b", make_flush(15 if has_foreign_open else 2))
    stops, stopped_periods = [HostInterval("a", 9, 10)], [HostInterval("a", 10, 19)]
    promises = find_promises(client, other, stops=stops, stopped_periods=stopped_periods)
    expected = {(True, SUCCESS): {"P7"}, (False, REFUSED): {"availability"}}
    assert promises == expected.get((has_foreign_open, result), set())


@pytest.mark.parametrize("open_start, is_stale", [(4, False), (7, True)])
def test_foreign_open_during_a_slow_shutdown_makes_a_client_stale(open_start, is_stale):
    client = make_session("a", make_flush(1), make_request("open", 20, result=REFUSED))
    other = make_session("b", make_flush(open_start + 1))
    faults = {"shutdowns": [HostInterval("a", 6, 10)], "stops": [HostInterval("a", 9, 10)]}
    assert find_promises(client, other, **faults) == (set() if is_stale else {"availability"})


@pytest.mark.parametrize(
    "lock_result, unlock_start, is_stale",
    [(SUCCESS, 9, True), (SUCCESS, 2, False), (NOT_APPLIED, None, False)],
)
def test_clean_stop_makes_a_lock_holder_stale(lock_result, unlock_start, is_stale):
    requests = [make_request("lock", 1, result=lock_result)]
    requests += [make_request("unlock", unlock_start)] if unlock_start else []
    reconnect = Session("a", "a", "disk", [make_request("open", 20, result=REFUSED)])
    stops = [HostInterval("a", 9, 10)]
    promises = find_promises(make_session("a", *requests), reconnect, stops=stops)
    assert promises == (set() if is_stale else {"availability"})


@pytest.mark.parametrize("kind", ["trim", "zero"])
def test_zeros_replace_a_write_and_are_replaced(kind):
    start = [make_write(1, 1), make_request(kind, 2, 0), make_read(3, 0)]
    assert not find_promises(make_session("a", *start))
    assert find_promises(make_session("a", *start, make_read(4, 1))) == {"P6"}
    assert find_promises(make_session("a", *start, make_write(4, 2), make_read(5, 0))) == {"P6"}


def find_takeover_promises(old_requests, new_requests=(), new_host="b"):
    old = make_session("a", *old_requests, disk="single-writer")
    new = make_session("b", make_write(10, 2), *new_requests, disk="single-writer")
    new.host = new_host
    return find_promises(old, new)


def test_single_writer_supersedes_only_writers():
    assert find_takeover_promises([make_write(1, 1), make_flush(11)]) == {"single-writer"}
    assert find_takeover_promises([make_flush(1), make_write(11, 1)]) == {"single-writer"}
    assert not find_takeover_promises([make_flush(1), make_write(11, 1, result="EIO")])
    assert not find_takeover_promises([make_flush(1), make_read(11, 2)])
    same_host_promises = find_takeover_promises([make_write(1, 1), make_flush(11)], new_host="a")
    assert same_host_promises == {"single-writer"}
    assert find_takeover_promises([make_flush(1), make_flush(5, result="EIO")]) == {"availability"}


def test_single_writer_refuses_a_first_write_only_after_an_outdated_read():
    def find_refusal_promises(overwrite_time):
        old = make_session("a", make_flush(1), make_write(overwrite_time, 1), disk="single-writer")
        read = make_read(5, int(overwrite_time < 5))
        new = make_session("b", read, make_write(7, 2, result="EIO"), disk="single-writer")
        return find_promises(old, new)

    assert not find_refusal_promises(overwrite_time=6)
    assert find_refusal_promises(overwrite_time=3) == {"availability"}


def test_connected_plain_writer_is_never_displaced():
    displaced_writer = [make_write(1, 1), make_flush(11, result="EIO")]
    assert find_takeover_promises(displaced_writer) == {"availability"}


def test_waiting_first_write_fails_only_after_a_write_or_the_timeout():
    def find_refusal_promises(write_time, duration, *later_requests):
        old = make_session("a", make_flush(1), make_write(write_time, 1), disk="single-writer")
        refusal = make_write(5, 2, duration=duration, result="EIO")
        return find_promises(old, make_session("b", refusal, *later_requests, disk="single-writer"))

    assert not find_refusal_promises(6, 2)
    assert find_refusal_promises(6, 2, make_flush(40)) == {"P7"}
    assert find_refusal_promises(8, 2) == find_refusal_promises(2, 29) == {"availability"}
    assert not find_refusal_promises(2, 30, make_flush(40))


def test_first_write_times_out_only_while_another_writer_is_connected():
    def find_timeout_promises(*requests, exit_time=math.inf, **faults):
        other = make_session("a", make_flush(1), *requests, disk="single-writer")
        other.exit_time = exit_time
        refusal = make_write(40, 2, duration=30, result="EIO")
        return find_promises(other, make_session("b", refusal, disk="single-writer"), **faults)

    write = make_write(2, 1)
    assert not find_timeout_promises(write)
    assert not find_timeout_promises(write, exit_time=70.5)
    assert find_timeout_promises(make_read(2, 0)) == {"availability"}
    assert find_timeout_promises(make_write(71, 1)) == {"availability"}
    assert find_timeout_promises(write, exit_time=60) == {"availability"}
    assert find_timeout_promises(write, fences=[FENCE]) == {"availability"}


def test_failed_write_takes_no_effect_after_its_error():
    writer = make_session("a", make_flush(1), make_write(49.1, 1, duration=0.1, result="EIO"))
    for first_value, is_valid in [(1, True), (0, False)]:
        reader = make_session("b", make_read(49.3, first_value, duration=0.1), make_read(60, 1))
        assert is_valid == (not find_promises(writer, reader, fences=[FENCE]))


def make_attachment(host, kind, start, *requests, result=SUCCESS):
    attach = make_request(kind, start, result=result)
    return Session(host, host, "single-writer", [attach, *requests])


@pytest.mark.parametrize("kind", ["force_attach", "handover", "write"])
def test_takeover_by_an_attachment_ends_the_owner_and_saves_its_writes(kind):
    def find_owner_promises(last_request, read_value=1):
        old = make_attachment("a", "force_attach", 0, make_write(1, 1), last_request)
        new = make_attachment("b", "attach_from", 5, make_request(kind, 10))
        if kind == "force_attach":
            del new.requests[0]
        new.requests.append(make_read(60, read_value))
        return find_promises(old, new, fences=[FENCE])

    assert not find_owner_promises(make_flush(11, result="EIO"))
    assert find_owner_promises(make_flush(11)) == {"single-writer"}
    assert find_owner_promises(make_flush(7, result="EIO")) == {"availability"}
    assert find_owner_promises(make_read(7, 1), read_value=0) == {"P1"}


def find_resumption_promises(*later_requests, reader_values=(), **faults):
    """The owner has an unflushed write of 1, and an unanswered one of 2, when it is fenced."""
    requests = [make_request("open", 1), make_write(2, 1), make_write(48, 2, result=DISCONNECTED)]
    owner = make_attachment("a", "force_attach", 0, *requests, *later_requests)
    reads = [make_read(70 + index, value) for index, value in enumerate(reader_values)]
    readers = [make_session("b", *reads, disk="single-writer")] if reads else []
    return find_promises(owner, *readers, fences=[FENCE], **faults)


@pytest.mark.parametrize("value", [1, 2])
def test_attachment_resumes_with_its_acknowledged_writes(value):
    requests = [make_request("open", 55), make_read(56, value), make_write(57, 3), make_flush(58)]
    assert not find_resumption_promises(*requests, reader_values=[3])


def test_attachment_resumes_after_a_lost_write():
    assert not find_resumption_promises(reader_values=[0])
    assert find_resumption_promises(make_request("open", 55), make_read(56, 0)) == {"P1"}
    assert find_resumption_promises(make_request("open", 55), reader_values=[0]) == {"P1"}


def test_attachment_succeeds_after_a_fence_without_a_new_connection():
    assert find_resumption_promises(make_flush(55)) == {"P7"}
    assert find_resumption_promises(make_flush(55), make_request("open", 56)) == {"P7"}


def test_attachment_resumes_after_host_fence():
    assert find_resumption_promises(make_request("open", 55), revocations=[FENCE]) == {"P7"}


def find_staleness_promises(*requests, **faults):
    """The owner has `requests` before its reconnect is refused."""
    refusal = make_request("open", 60, result=REFUSED)
    owner = make_attachment("a", "force_attach", 0, make_request("open", 1), *requests, refusal)
    return find_promises(owner, fences=[FENCE], **faults)


@pytest.mark.parametrize(
    "requests, has_cause",
    [
        ([make_write(2, 1)], True),
        ([make_flush(2), make_write(48, 1, result=DISCONNECTED)], True),
        ([make_read(2, 0)], False),
        ([make_write(2, 1), make_flush(3)], False),
        ([make_write(2, 1, is_fua=True)], False),
        ([make_write(2, 1), make_request("open", 55), make_write(56, 2)], False),
    ],
)
def test_fence_exempts_only_an_attachment_with_an_unsaved_write(requests, has_cause):
    assert find_staleness_promises(*requests) == (set() if has_cause else {"availability"})


def test_fence_exempts_a_handshake_only_after_the_end_of_an_earlier_epoch():
    requests = [make_flush(48, result=DISCONNECTED), make_request("open", 49, result=DISCONNECTED)]
    assert find_staleness_promises(*requests) == {"availability"}
    assert not find_staleness_promises(*requests, stops=[HostInterval("a", 47, 48)])


def test_crash_exempts_an_attachment_only_if_the_drain_has_failed():
    assert find_staleness_promises(make_write(2, 1), drained_fences=[FENCE]) == {"availability"}
    assert not find_staleness_promises(make_read(2, 0), undrained_fences=[FENCE])


@pytest.mark.parametrize("fault", ["revocations", "rollbacks"])
def test_command_exempts_only_attachments_from_before_its_end(fault):
    assert not find_staleness_promises(drained_fences=[FENCE], **{fault: [FENCE]})
    for interval in [HostInterval("a", -2, -1), HostInterval("a", 61, 62)]:
        assert find_staleness_promises(**{fault: [interval]}) == {"availability"}


def test_unanswered_write_lands_after_the_resumption():
    assert find_resumption_promises(make_request("open", 55), make_read(56, 1), make_read(57, 2))


def test_successor_is_stale_only_if_its_predecessor_is_fenced_before_the_handover():
    def find_successor_promises(*requests, fences=(FENCE,)):
        new = make_attachment("b", "attach_from", 5, *requests, make_flush(55, result="EIO"))
        return find_promises(make_attachment("a", "force_attach", 0), new, fences=list(fences))

    assert not find_successor_promises()
    assert find_successor_promises(fences=[]) == {"availability"}
    assert find_successor_promises(make_request("handover", 6)) == {"availability"}


@pytest.mark.parametrize("start, expected", [(1, 2), (5.2, 0)])
def test_failed_forced_attach_exempts_only_errors_of_earlier_attachments(start, expected):
    owner = make_attachment("a", "force_attach", 5, make_flush(9, result="EIO"))
    failed = make_attachment("b", "force_attach", start, result=REFUSED)
    assert len(check_history(History([owner, failed]))) == expected


@pytest.mark.parametrize(("cell", "expected"), [(0, {"single-writer"}), (1, set())])
def test_single_writer_takeover_follows_an_outdated_read(cell, expected):
    writes = [make_write(1, 1), make_write(7, 2, first_cell=cell)]
    old = make_session("a", *writes, disk="single-writer")
    new = make_session("b", make_read(5, 1), make_write(10, 3), disk="single-writer")
    assert find_promises(old, new) == expected


def test_single_writer_failed_write_lands_after_the_takeover():
    late_write = [make_flush(1), make_write(11, 1, result="EIO")]
    assert find_takeover_promises(late_write, [make_read(12, 1)]) == {"single-writer"}
    running_write = [make_flush(1), make_write(9.9, 1, duration=5, result="EIO")]
    assert not find_takeover_promises(running_write, [make_read(12, 1)])
    assert find_takeover_promises(running_write, [make_write(11, 3), make_read(12, 1)])


@pytest.mark.parametrize(
    "requests",
    [
        [make_write(11, 1, is_fua=True)],
        [make_request("compare", 11, 1)],
        [make_write(11, 1), make_flush(12)],
    ],
)
def test_min_copies_write_is_saved_on_one_target(requests):
    periods = [HostInterval("target-0", 10, 20)]
    session = make_session("a", *requests)
    assert find_promises(session, single_copy_periods=periods) == {"min_copies"}
    cached = make_session("a", make_flush(11), make_write(12, 1), make_flush(13, duration=10))
    assert not find_promises(cached, single_copy_periods=periods)


def make_holder(host, start, is_exclusive, *requests):
    lock = make_request("lock", start, operand=is_exclusive)
    return make_session(host, lock, *requests, make_request("check_lock", start + 5))


def test_locks_conflict_unless_both_are_shared():
    assert not find_promises(make_holder("a", 1, False), make_holder("b", 2, False))
    assert not find_promises(make_holder("a", 1, True), make_holder("b", 6, True))
    assert find_promises(make_holder("a", 1, True), make_holder("b", 2, False)) == {"locks"}
    assert find_promises(make_holder("a", 1, False), make_holder("b", 2, True)) == {"locks"}


def test_write_of_a_former_holder_lands_after_the_next_grant():
    former = make_session("a", make_write(1, 1, result=NO_REPLY))
    assert not find_promises(former, make_holder("b", 5, True, make_read(6, 1), make_read(7, 1)))
    holder = make_holder("b", 5, True, make_read(6, 0), make_read(7, 1))
    assert find_promises(former, holder) == {"locks"}


@pytest.mark.parametrize(
    ("operations", "is_valid"),
    [
        ([(1, 0, SUCCESS), (1, 1, SUCCESS)], True),
        ([(1, 0, NO_REPLY), (2, 1, SUCCESS)], True),
        ([(1, 0, SUCCESS), (1, 0, SUCCESS)], False),
        ([(1, 1, SUCCESS), (2, 0, SUCCESS)], False),
        ([(1, 1, SUCCESS)], False),
    ],
)
def test_exactly_the_first_operation_finds_a_bit_clear(operations, is_valid):
    sessions = [
        make_session("a", make_request("set_bit", start, old_bit=old_bit, result=result))
        for start, old_bit, result in operations
    ]
    assert find_promises(*sessions) == (set() if is_valid else {"atomics"})


def test_compare_and_write_takes_effect_once_and_reports_it():
    def make_compare(host, start, value, expected, *requests, result=SUCCESS):
        compare = make_request("compare", start, value, operand=expected, result=result)
        return make_session(host, compare, *requests)

    first = make_compare("a", 1, 1, 0)
    assert not find_promises(first, make_compare("b", 1, 2, 0, result=NOT_APPLIED))
    assert find_promises(first, make_compare("b", 1, 2, 0)) == {"atomics"}
    for read_value in (1, 2):
        failed = make_compare("b", 2, 2, 1, make_read(3, read_value), result=NOT_APPLIED)
        assert find_promises(first, failed) == {"atomics"}
    assert find_promises(first, make_session("b", make_read(60, 0)), fences=[FENCE]) == {"P1"}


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
