"""What a program relies on: JSON from every command, error codes, retries and the usage listing."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from clients import open_disk
from harness import FENCEVOL, GIB, KIB, MIB, run_command


@pytest.fixture(params=[1, 2], ids=["one_pair", "two_pairs"])
def cluster(unstarted_cluster, request):
    unstarted_cluster.start_cluster(pair_count=request.param)
    return unstarted_cluster


def run_json_command(cluster, *arguments):
    result = cluster.try_cli(*arguments, "--json")
    outcome = json.loads(result.stdout)
    assert outcome["ok"] == (result.returncode == 0), result
    return outcome


def get_error_code(cluster, *arguments):
    return run_json_command(cluster, *arguments).get("error", {}).get("code")


def list_disks(cluster, *options):
    disks = json.loads(cluster.run_cli("disk", "list", "--json", *options))
    return {disk["name"]: disk for disk in disks}


def list_commands_without_json(words):
    text = run_command(FENCEVOL, *words, "--help").stdout
    subcommands = re.findall(r"^  ([a-z-]+) ", text.partition("Subcommands:")[2], re.MULTILINE)
    assert words or len(subcommands) > 20
    if not subcommands and "--json" not in text:
        yield words
    for subcommand in subcommands:
        yield from list_commands_without_json([*words, subcommand])


def test_every_command_has_the_json_flag():
    assert list(list_commands_without_json([])) == []


def test_usage_and_configuration_errors_have_a_code(tmp_path):
    for arguments, exit_status in [
        (["disk", "create", "vm", "--size", "huge", "--json"], 2),
        (["disk", "info", "--json"], 2),
        (["--config", tmp_path / "missing.toml", "disk", "info", "vm", "--json"], 1),
    ]:
        result = run_command(FENCEVOL, *arguments, check=False)
        assert result.returncode == exit_status
        assert json.loads(result.stdout)["error"]["code"] == "invalid_argument"


def test_results_and_errors_are_json(shared_cluster, disk, tmp_path):
    cluster = shared_cluster
    assert get_error_code(cluster, "disk", "info", "missing") == "not_found"
    assert get_error_code(cluster, "attach", "missing") == "not_found"
    assert get_error_code(cluster, "disk", "create", disk, "--size", "1M") == "already_exists"
    assert run_json_command(cluster, "bit", "set", disk, 0)["old_value"] == 0
    assert run_json_command(cluster, "compare-and-write", disk, 0, "01", "02")["is_written"]
    token = run_json_command(cluster, "attach", disk)["token"]
    assert get_error_code(cluster, "disk", "delete", disk) == "busy"
    assert run_json_command(cluster, "detach", token) == {"ok": True}
    [message] = run_json_command(cluster, "disk", "release", disk)["messages"]
    assert disk in message
    assert run_json_command(cluster, "key", "generate", tmp_path / "key")["cluster_id"]


def test_json_leaves_a_data_stream_alone(shared_cluster, disk):
    result = shared_cluster.try_cli("lock", "--json", disk, "--", "sh", "-c", "echo data; exit 7")
    assert (result.returncode, result.stdout) == (7, "data\n")
    assert json.loads(result.stderr.splitlines()[-1]) == {"ok": True, "exit_status": 7}
    result = shared_cluster.try_cli("snapshot", "export", f"{disk}@missing", "--json")
    assert result.stdout == ""
    assert json.loads(result.stderr.splitlines()[-1])["error"]["code"] == "not_found"


def test_creation_can_be_repeated(cluster):
    create = ["disk", "create", "--if-not-exists", "--size", "8M"]
    cluster.run_cli(*create, "a")
    disk_id = list_disks(cluster)["a"]["id"]
    with ThreadPoolExecutor(4) as executor:
        codes = executor.map(lambda _: get_error_code(cluster, *create, "a", "b", "c"), range(4))
        assert list(codes) == [None] * 4
    assert get_error_code(cluster, *create, "a", "d", "--shared") == "already_exists"
    assert get_error_code(cluster, *create[:-1], "9M", "a", "d") == "already_exists"
    disks = list_disks(cluster)
    assert (list(disks), disks["a"]["id"]) == (["a", "b", "c"], disk_id)


def test_deletion_can_be_repeated_and_reports_an_open_disk(cluster):
    cluster.run_cli("disk", "create", "a", "b", "--size", "8M")
    delete = ["disk", "delete", "--if-exists", "missing", "a", "b"]
    token = cluster.run_cli("attach", "b").strip()
    assert get_error_code(cluster, *delete) == "busy"
    assert list(list_disks(cluster)) == ["b"]
    cluster.run_cli("detach", token)
    assert [get_error_code(cluster, *delete) for _ in range(2)] == [None, None]
    assert list_disks(cluster) == {}
    assert get_error_code(cluster, "disk", "delete", "a") == "not_found"


def test_usage_counts_each_stored_block_once(cluster):
    cluster.run_cli("disk", "create", "vm", "--size", "3G")
    cluster.run_cli("disk", "create", "empty", "--size", "8M", "--shared")
    host = cluster.hosts[1]

    def write_blocks(name, block_count):
        with open_disk(host, name) as handle:
            for index in range(block_count):
                handle.pwrite(b"x" * 4 * KIB, index * 300 * MIB)
            handle.flush()

    write_blocks("vm", 10)
    cluster.run_cli("snapshot", "create", "vm@base")
    cluster.run_cli("disk", "clone", "vm@base", "clone")
    write_blocks("vm", 3)
    write_blocks("clone", 2)
    cluster.run_cli("attach", "--host", host.name, "vm")
    disks = list_disks(cluster, "--usage")
    assert {name: (disk["stored_bytes"], disk["policy"]) for name, disk in disks.items()} == {
        "vm": (52 * KIB, "single-writer"),
        "clone": (8 * KIB, "single-writer"),
        "empty": (0, "shared"),
    }
    assert (disks["vm"]["open_hosts"], disks["empty"]["open_hosts"]) == ([host.name], [])
    assert all(disk.items() <= disks[name].items() for name, disk in list_disks(cluster).items())
    assert "single-writer" in cluster.run_cli("disk", "list", "--usage")


def test_usage_counts_flushed_blocks_anywhere_in_a_large_open_disk(cluster):
    """Each offset is in another range of 255 GiB, or at the edge of one."""
    cluster.run_cli("disk", "create", "vm", "--size", "2T")
    offsets = [0, 255 * GIB - 4 * KIB, 255 * GIB, 1000 * GIB, 2048 * GIB - 4 * KIB]
    with open_disk(cluster.hosts[-1], "vm") as handle:
        for block_count, offset in enumerate(offsets, 1):
            handle.pwrite(b"x" * 4 * KIB, offset)
            handle.flush()
            assert list_disks(cluster, "--usage")["vm"]["stored_bytes"] == block_count * 4 * KIB
