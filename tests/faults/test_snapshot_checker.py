"""The snapshot checker accepts each permitted outcome, and rejects a violation of each rule."""

import itertools

import pytest

from history import CORRUPT_VALUE, DISCONNECTED, SUCCESS, Request, Session
from snapshot_checker import MODELED_CELLS, NOT_FOUND, check_snapshot_history


class HistoryBuilder:
    """Starts with the disks `a` and `b`. The first two cells of `a` have the saved values 1, 2."""

    def __init__(self):
        self.names = set()
        self._sessions = []
        self._open_sessions = {}
        self._clock = itertools.count()
        self.run_command("create_disk", "a")
        self.run_command("create_disk", "b")
        self.write_cells("a", 0, [1, 2])
        self.flush_disk("a")

    def start_command(self, kind, names):
        request = Request(kind, next(self._clock))
        self._sessions.append(Session("", "", names, [request]))
        if kind.startswith("create"):
            self.names.update(names.split()[kind == "create_clone":])
        return request

    def end_request(self, request, result=SUCCESS):
        request.end, request.result = next(self._clock), result

    def run_command(self, kind, names, result=SUCCESS):
        self.end_request(self.start_command(kind, names), result)

    def write_cells(self, disk, index, values, result=SUCCESS, is_fua=False):
        self._add_request(disk, "write", result, MODELED_CELLS[index], values, is_fua)

    def read_cells(self, name, values):
        """The cells after `values` are zeros."""
        values = values + [0] * (len(MODELED_CELLS) - len(values))
        self._add_request(name, "read", SUCCESS, MODELED_CELLS[0], values)

    def flush_disk(self, disk):
        self._add_request(disk, "flush", SUCCESS)

    def end_session(self, disk):
        del self._open_sessions[disk]

    def create_read_snapshot(self):
        """Leaves `a@1` with 1, 2, and `a` closed with 3, 4."""
        self.run_command("create_snapshot", "a@1")
        self.read_cells("a@1", [1, 2])
        self.write_cells("a", 0, [3, 4])
        self.flush_disk("a")
        self.end_session("a")

    def list_violated_rules(self):
        return [item.promise for item in check_snapshot_history(self._sessions, self.names)]

    def _add_request(self, disk, kind, result, *fields):
        if disk not in self._open_sessions:
            self._open_sessions[disk] = Session("", "", disk)
            self._sessions.append(self._open_sessions[disk])
        request = Request(kind, next(self._clock), next(self._clock), result, *fields)
        self._open_sessions[disk].requests.append(request)


@pytest.fixture
def history():
    return HistoryBuilder()


@pytest.mark.parametrize("values, is_valid", [
    ([3, 2], True), ([4, 2], True), ([4, 5], True), ([6, 5], True), ([4, 7], True), ([6, 7], True),
    pytest.param([1, 2], False, id="lacks_an_unflushed_write_before_the_command"),
    pytest.param([3, 5], False, id="has_a_write_without_its_predecessor"),
    pytest.param([8, 7], False, id="has_a_write_after_the_command"),
    pytest.param([3, 0], False, id="has_a_hole"),
    pytest.param([3, CORRUPT_VALUE], False, id="is_corrupt"),
])
def test_snapshot_is_a_state_during_its_command(history, values, is_valid):
    history.write_cells("a", 0, [3])
    command = history.start_command("create_snapshot", "a@1")
    history.write_cells("a", 0, [4])
    history.write_cells("a", 1, [5])
    history.write_cells("a", 0, [6, 7])
    history.end_request(command)
    history.write_cells("a", 0, [8])
    history.flush_disk("a")
    history.read_cells("a@1", values)
    assert history.list_violated_rules() == ([] if is_valid else ["snapshot content"])


@pytest.mark.parametrize("a_value, b_value, is_valid", [
    (1, 0, True), (3, 0, True), (3, 4, True), (5, 4, True), (1, 4, False), (5, 0, False),
])
def test_snapshots_of_one_command_are_of_one_instant(history, a_value, b_value, is_valid):
    command = history.start_command("create_snapshot", "a@1 b@1")
    for disk, value in [("a", 3), ("b", 4), ("a", 5)]:
        history.write_cells(disk, 0, [value])
    history.end_request(command)
    history.flush_disk("a")
    history.flush_disk("b")
    history.read_cells("a@1", [a_value, 2])
    history.read_cells("b@1", [b_value])
    assert history.list_violated_rules() == ([] if is_valid else ["snapshot instant"])


@pytest.mark.parametrize("name, rule", [("a", "disk content"), ("a@1", "snapshot content")])
@pytest.mark.parametrize("values, is_valid", [
    ([1, 2, 5], True), ([1, 4, 5], True), ([3, 4, 5, 6], True), ([0, 2, 5], False), ([3, 4], False),
])
def test_failed_client_loses_only_unsaved_writes(history, name, rule, values, is_valid):
    history.write_cells("a", 0, [3])
    history.write_cells("a", 1, [4])
    history.write_cells("a", 2, [5], is_fua=True)
    history.write_cells("a", 3, [6], DISCONNECTED)
    history.end_session("a")
    history.run_command("create_snapshot", "a@1")
    history.read_cells(name, values)
    assert history.list_violated_rules() == ([] if is_valid else [rule])


@pytest.mark.parametrize("value, is_valid", [(1, True), (3, True), (4, False)])
def test_unknown_creation_ends_before_the_first_read(history, value, is_valid):
    history.run_command("create_snapshot", "a@1", "timeout")
    history.write_cells("a", 0, [3])
    history.read_cells("a@1", [value, 2])
    history.write_cells("a", 0, [4])
    history.flush_disk("a")
    assert history.list_violated_rules() == ([] if is_valid else ["snapshot content"])


def test_snapshot_never_changes(history):
    history.create_read_snapshot()
    history.read_cells("a@1", [1, 4])
    assert history.list_violated_rules() == ["immutability"]


@pytest.mark.parametrize("name, values, is_valid", [
    ("clone", [0, 2, 5], True), ("a", [3, 4], True),
    pytest.param("clone", [1, 2, 5], False, id="trim_exposes_the_snapshot"),
    pytest.param("clone", [0, 4, 5], False, id="clone_has_a_write_of_its_origin"),
    pytest.param("clone", [0, 0, 5], False, id="clone_lacks_data_of_the_snapshot"),
    pytest.param("clone", [0, 2], False, id="clone_lacks_its_write"),
    pytest.param("a", [3, 4, 5], False, id="origin_has_a_write_of_the_clone"),
])
def test_clone_is_its_snapshot_and_its_own_writes(history, name, values, is_valid):
    history.create_read_snapshot()
    history.run_command("create_clone", "a@1 clone")
    history.write_cells("clone", 0, [0])
    history.write_cells("clone", 2, [5])
    history.read_cells(name, values)
    assert history.list_violated_rules() == ([] if is_valid else ["disk content"])


@pytest.mark.parametrize("values", [[1, 2], [3, 4], [1, 4]])
@pytest.mark.parametrize("result, valid_contents", [
    (SUCCESS, [[1, 2]]), ("busy", [[3, 4]]), ("timeout", [[1, 2], [3, 4]]),
])
def test_rollback_takes_effect_whole_or_not_at_all(history, result, valid_contents, values):
    history.create_read_snapshot()
    history.run_command("roll_back_disk", "a@1", result)
    history.read_cells("a", values)
    assert history.list_violated_rules() == ([] if values in valid_contents else ["disk content"])


def test_unknown_rollback_keeps_its_observed_outcome(history):
    history.create_read_snapshot()
    history.run_command("roll_back_disk", "a@1", "timeout")
    history.read_cells("a", [3, 4])
    history.flush_disk("a")
    history.end_session("a")
    history.read_cells("a", [1, 2])
    assert history.list_violated_rules() == ["disk content"]


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("creation_result, is_read, deletion_result, valid_outcomes", [
    (SUCCESS, False, None, [True]),
    ("timeout", False, None, [False, True]),
    ("timeout", True, None, [True]),
    (SUCCESS, False, SUCCESS, [False]),
    (SUCCESS, False, "busy", [True]),
    (SUCCESS, False, "timeout", [False, True]),
    (SUCCESS, False, NOT_FOUND, []),
    ("timeout", False, NOT_FOUND, [False, True]),
])
def test_snapshot_exists_from_its_creation_until_its_deletion(
    history, creation_result, is_read, deletion_result, valid_outcomes, exists
):
    history.run_command("create_snapshot", "a@1", creation_result)
    if is_read:
        history.read_cells("a@1", [1, 2])
    if deletion_result:
        history.run_command("delete_snapshot", "a@1", deletion_result)
    if not exists:
        history.names.remove("a@1")
    expected_rules = set() if exists in valid_outcomes else {"existence"}
    assert set(history.list_violated_rules()) == expected_rules


def test_name_without_a_creation_is_rejected(history):
    history.names.add("c")
    assert history.list_violated_rules() == ["existence"]
