"""Metadata blocks without an intact copy: what keeps working, and `check --repair`."""

import json

import nbd
import pytest

import store_damage
from attachments import attach_disks, run_on_host, run_refused
from clients import (
    QemuClient,
    assert_refused_after_reconnect,
    connect_handle,
    map_extents,
    open_disk,
    run_qemu_io,
)
from harness import FENCEVOL, KIB, MIB, run_command, wait_until
from store_damage import corrupt_blocks

MAP_SPAN = 1020 * MIB
VICTIM_SIZE = MAP_SPAN + 4 * MIB
DATA_OFFSET = 700 * MIB
IS_VICTIM_MAP = store_damage.include_mirror(store_damage.match_map_block(DATA_OFFSET // MIB))


@pytest.fixture
def cluster(unstarted_cluster, request):
    """Has data on the disks "victim" and "other". No host caches their metadata."""
    cluster = unstarted_cluster
    settings = ["target.cache_size=0", "host.dirty_timeout=10min", "host-1:host.cache_size=4M"]
    cluster.start_cluster(volume_size="4G", settings=settings + getattr(request, "param", []))
    cluster.run_cli("disk", "create", "victim", "other", "--size", VICTIM_SIZE)
    writes = [f"write -P 1 {offset} 64k" for offset in (DATA_OFFSET, MAP_SPAN)]
    run_qemu_io(cluster.hosts[1], "victim", *writes)
    run_qemu_io(cluster.hosts[1], "other", "write -P 2 0 64k")
    for host in cluster.hosts:
        host.restart_process()
    return cluster


def run_check(cluster, *options):
    command = [FENCEVOL, "--config", cluster.config_path, "check", "--json", *options]
    result = run_command(*command, check=False)
    report = json.loads(result.stdout)
    assert (result.returncode == 0) == (report["problems"] == [])
    return report


def repair_metadata(cluster):
    """Returns the lost ranges."""
    report = run_check(cluster, "--repair")
    assert report["problems"] == [] and report["damaged_blocks"] == []
    repeated = run_check(cluster, "--repair")
    assert repeated["repairs"] == [] and repeated["lost_ranges"] == report["lost_ranges"]
    return [(lost["disk"], lost["offset"], lost["length"]) for lost in report["lost_ranges"]]


def verify_other_disks(cluster):
    for host in cluster.hosts:
        commands = ["write -P 3 8M 2M", "read -P 3 8M 2M", "discard 8M 2M", "read -P 0 8M 2M"]
        run_qemu_io(host, "other", *commands, "read -P 2 0 64k")
    added = cluster.create_disk()
    run_qemu_io(cluster.hosts[1], added, "read -P 0 0 1M", "write -P 4 0 1M")
    cluster.run_cli("disk", "delete", added)


def assert_read_fails(handle, offset):
    with pytest.raises(nbd.Error) as failure:
        handle.pread(4 * KIB, offset)
    assert failure.value.errno == "EIO"


def delete_all_disks(cluster):
    cluster.run_cli("disk", "delete", "victim", "other")
    report = run_check(cluster)
    assert report["problems"] == [] and report["metadata"]["mapped_extent_count"] == 0
    cluster.run_cli("scrub")


def save_first_writes(handle, extents):
    """Writes the first block of each of `extents`.

    Keep `handle` open, because its host writes the map in place soon after the disk is closed.
    """
    for extent in extents:
        handle.pwrite(b"\5" * 4 * KIB, extent * MIB)
    handle.flush()


def get_victim_id(cluster):
    """A disk's id depends on the id of the host that created it."""
    disks = json.loads(cluster.run_cli("disk", "list", "--json"))
    return next(disk["id"] for disk in disks if disk["name"] == "victim")


def match_victim_header(cluster):
    return store_damage.match_header(get_victim_id(cluster))


def match_journal_blocks(cluster, sequences=range(1 << 32)):
    """Matches the journal of host-1. Hosts get their ids in the order of their first joins."""
    names = list(dict.fromkeys(event["subject"] for event in cluster.list_events("joined")))
    return store_damage.match_journal_blocks(names.index("host-1"), sequences)


def kill_host_and_corrupt_journal(cluster, is_selected):
    cluster.hosts[1].kill_process()
    # This commit follows every journal write that host-1 had in flight.
    cluster.create_disk()
    corrupt_blocks(cluster.targets, is_selected)
    assert cluster.list_events("replay") == []


@pytest.mark.parametrize(
    "kind, is_selected",
    [
        ("superblock", store_damage.is_superblock),
        ("slot pool", store_damage.match_slot_pool(2)),
        ("catalog page", store_damage.match_catalog_page("victim")),
        ("disk header", None),
        ("bitmap", store_damage.is_bitmap),
        ("extent stamps", store_damage.include_mirror(store_damage.is_stamp_block)),
        ("reservation batch", store_damage.is_reservation_batch),
    ],
)
def test_repair_rebuilds_a_lost_block_without_loss(cluster, kind, is_selected):
    corrupt_blocks(cluster.targets, is_selected or match_victim_header(cluster))
    report = run_check(cluster)
    assert {block["kind"] for block in report["damaged_blocks"]} == {kind}
    assert kind in report["problems"][0] and "check --repair" in report["problems"][-1]
    for host in cluster.hosts:
        host.restart_process()
    verify_other_disks(cluster)

    assert repair_metadata(cluster) == []
    verify_other_disks(cluster)
    with open_disk(cluster.hosts[0], "victim") as handle:
        assert handle.get_size() == VICTIM_SIZE
        assert handle.pread(128 * KIB, DATA_OFFSET) == b"\1" * 64 * KIB + bytes(64 * KIB)
        handle.pwrite(bytes(512), 0)
    delete_all_disks(cluster)


def test_open_disk_stays_open_after_the_loss_of_its_header_and_catalog_page(cluster):
    disk_id = get_victim_id(cluster)
    with open_disk(cluster.hosts[1], "victim") as handle:
        # The open by host-0 takes the header from the cache of host-1.
        run_qemu_io(cluster.hosts[0], "victim", "read 0 4k")
        cluster.hosts[0].restart_process()
        corrupt_blocks(cluster.targets, store_damage.match_header(disk_id))
        corrupt_blocks(cluster.targets, store_damage.match_catalog_page("victim"))
        assert repair_metadata(cluster) == []
        disks = json.loads(cluster.run_cli("disk", "list", "--json"))
        (name,) = {disk["name"] for disk in disks} - {"other"}
        assert "is open" in cluster.run_failing_cli("disk", "delete", name)
        with pytest.raises(nbd.Error):
            handle.pwrite(b"\7" * 4 * KIB, DATA_OFFSET)
    run_qemu_io(cluster.hosts[0], name, f"read -P 1 {DATA_OFFSET} 64k")


def test_lost_map_block_loses_only_its_range(cluster):
    corrupt_blocks(cluster.targets, IS_VICTIM_MAP)
    verify_other_disks(cluster)
    with open_disk(cluster.hosts[1], "victim") as handle:
        assert_read_fails(handle, DATA_OFFSET)
        assert repair_metadata(cluster) == [("victim", 0, MAP_SPAN)]
        assert f'disk "victim", offset 0, length {MAP_SPAN}' in cluster.run_cli("check")
        assert handle.pread(4 * KIB, MAP_SPAN) == b"\1" * 4 * KIB
        handle.pwrite(b"\6" * 4 * KIB, 0)
        for offset in (4 * KIB, DATA_OFFSET):
            assert_read_fails(handle, offset)
        verify_other_disks(cluster)

        assert "--repair" in cluster.run_failing_cli("check", "--zero-lost", "victim")
        assert "'absent'" in cluster.run_failing_cli("check", "--repair", "--zero-lost", "absent")
        report = run_check(cluster, "--repair", "--zero-lost", "victim")
        zeroed = {"disk": "victim", "offset": 4 * KIB, "length": MAP_SPAN - 4 * KIB}
        assert report["zeroed_ranges"] == [zeroed] and report["lost_ranges"] == []
        assert handle.pread(8 * KIB, 0) == b"\6" * 4 * KIB + bytes(4 * KIB)
    delete_all_disks(cluster)


def test_zeroing_of_lost_data_refuses_the_restore_of_a_saved_vm(cluster):
    host = cluster.hosts[0]
    token = attach_disks(host, "victim", "other")
    run_on_host(host, "detach", "--saved", token)
    host.restart_process()
    corrupt_blocks(cluster.targets, IS_VICTIM_MAP)
    cluster.run_cli("check", "--repair", "--zero-lost", "victim", "other")
    assert "has since been changed" in run_refused(host, "attach", "--after", token, "victim")
    attach_disks(host, "--after", token, "other")  # It had no lost data.


def test_export_salvages_the_readable_ranges(cluster):
    def export_victim(*lost_ranges):
        image = cluster.scratch_directory / "image"
        command = ["disk", "export", "victim", image, "--quiet"]
        assert "--salvage" in cluster.run_failing_cli(*command) and not image.exists()
        result = run_command(FENCEVOL, "--config", cluster.config_path, *command, "--salvage")
        assert result.stderr.count("unreadable") == len(lost_ranges)
        for offset, length in lost_ranges:
            assert f"offset {offset}, length {length}\n" in result.stderr
        with image.open("rb") as file:
            image.unlink()
            head = file.read(12 * KIB)
            file.seek(MAP_SPAN)
            assert file.read(64 * KIB) == b"\1" * 64 * KIB
        return head

    corrupt_blocks(cluster.targets, IS_VICTIM_MAP)
    assert export_victim((0, MAP_SPAN)) == bytes(12 * KIB)
    repair_metadata(cluster)
    run_qemu_io(cluster.hosts[1], "victim", "write -P 6 4k 4k")
    head = export_victim((0, 4 * KIB), (8 * KIB, MAP_SPAN - 8 * KIB))
    assert head == bytes(4 * KIB) + b"\6" * 4 * KIB + bytes(4 * KIB)


@pytest.mark.parametrize("is_map_damaged", [False, True])
def test_export_salvages_around_an_unavailable_block(cluster, is_map_damaged):
    survivor, absent = cluster.targets
    run_qemu_io(cluster.hosts[1], "victim", f"write -P 9 {DATA_OFFSET} 4k")
    for host in cluster.hosts:
        host.restart_process()
    absent.stop_process()
    cluster.wait_for_exclusion(absent)
    corrupt_blocks([survivor], IS_VICTIM_MAP if is_map_damaged else (b"\x09" * 4 * KIB).__eq__)
    image = cluster.scratch_directory / "image"
    command = ["disk", "export", "victim", image, "--quiet"]
    assert "--salvage" in cluster.run_failing_cli(*command) and not image.exists()

    result = run_command(FENCEVOL, "--config", cluster.config_path, *command, "--salvage")
    offset, length = (0, MAP_SPAN) if is_map_damaged else (DATA_OFFSET, 4 * KIB)
    assert result.stderr.count("unreadable") == 1
    assert f"offset {offset}, length {length}\n" in result.stderr
    with image.open("rb") as file:
        file.seek(offset + length)
        assert file.read(60 * KIB) == b"\1" * 60 * KIB

    absent.start_process()
    cluster.wait_for_health("redundant")
    run_qemu_io(cluster.hosts[0], "victim", f"read -P 9 {DATA_OFFSET} 4k")


def test_export_lists_a_given_up_block_that_its_host_caches(cluster):
    (source, joiner), host = cluster.targets, cluster.hosts[0]
    disk, block = cluster.create_disk(MIB), b"\x09" * 4 * KIB
    joiner.stop_process()
    cluster.wait_for_exclusion(joiner)
    writer = connect_handle(host, disk)  # The host caches only the disks that it has open.
    writer.pwrite(b"\1" * MIB, 0)
    writer.pwrite(block, 8 * KIB)
    writer.flush()
    corrupt_blocks([source], block.__eq__)
    joiner.start_process()
    store_damage.abandon_resync_blocks(cluster)
    image = cluster.scratch_directory / "image"
    command = [FENCEVOL, "--config", cluster.config_path, "disk", "export", disk, image]
    command += ["--host", host.name, "--salvage", "--overwrite", "--quiet"]

    for _ in range(2):  # The first export leaves the last copy in the cache.
        notes = run_command(*command).stderr
        assert notes.count("unreadable") == 1 and "cache: offset 8192, length 4096\n" in notes
        assert image.read_bytes() == (b"\1" * 8 * KIB + block).ljust(MIB, b"\1")

    writer.pwrite(block, 8 * KIB)
    assert "unreadable" not in run_command(*command, "--allow-changes").stderr
    writer.flush()
    run_qemu_io(cluster.hosts[1], disk, "read -P 9 8k 4k")


def test_repair_restores_blocks_from_the_cache_of_a_host(cluster):
    with QemuClient(cluster.hosts[1], "victim", reconnect_delay=0) as client:
        assert client.run_request(f"write -f -P 7 {DATA_OFFSET} 4k")
        is_journal = match_journal_blocks(cluster)
        for is_selected in (IS_VICTIM_MAP, match_victim_header(cluster), is_journal):
            corrupt_blocks(cluster.targets, is_selected)
        kinds = {block["kind"] for block in run_check(cluster)["damaged_blocks"]}
        assert kinds == {"map", "disk header", "journal"}
        assert repair_metadata(cluster) == []
        assert client.run_request("write -P 7 0 4k")
    run_qemu_io(cluster.hosts[0], "victim", f"read -P 7 {DATA_OFFSET} 4k")
    delete_all_disks(cluster)


def test_repair_waits_for_a_target_that_may_have_an_intact_copy(cluster):
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    corrupt_blocks(cluster.targets[:1], IS_VICTIM_MAP)
    assert "--allow-degraded" in cluster.run_failing_cli("check", "--repair")
    cluster.targets[1].start_process()
    cluster.wait_for_health("redundant")
    assert repair_metadata(cluster) == []
    run_qemu_io(cluster.hosts[0], "victim", f"read -P 1 {DATA_OFFSET} 64k")


def test_repair_of_a_single_copy_holds_after_its_peer_returns(cluster):
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    corrupt_blocks(cluster.targets[:1], IS_VICTIM_MAP)
    assert run_check(cluster, "--repair", "--allow-degraded")["damaged_blocks"] == []
    cluster.targets[1].start_process()
    cluster.wait_for_health("redundant")
    assert repair_metadata(cluster) == [("victim", 0, MAP_SPAN)]
    delete_all_disks(cluster)


def test_repair_waits_for_a_target_that_fails_as_it_starts(cluster):
    corrupt_blocks(cluster.targets[:1], IS_VICTIM_MAP)
    cluster.targets[1].kill_process()
    assert "--allow-degraded" in cluster.run_failing_cli("check", "--repair")
    cluster.targets[1].start_process()
    cluster.wait_for_health("redundant")
    assert repair_metadata(cluster) == []
    run_qemu_io(cluster.hosts[0], "victim", f"read -P 1 {DATA_OFFSET} 64k")


# The failover must not get host-1 fenced before its journal is damaged.
@pytest.mark.parametrize("cluster", [["fence_timeout=80s", "stall_timeout=80s"]], indirect=True)
@pytest.mark.parametrize("is_peer_lost", [False, True])
def test_fence_waits_for_a_journal_block_that_the_peer_may_have(cluster, is_peer_lost):
    writer = connect_handle(cluster.hosts[1], "victim")
    save_first_writes(writer, range(4))
    cluster.hosts[1].kill_process()
    cluster.create_disk()  # This commit follows every journal write that host-1 had in flight.
    cluster.targets[1].stop_process()
    cluster.wait_for_exclusion(cluster.targets[1])
    corrupt_blocks(cluster.targets[:1], match_journal_blocks(cluster))
    cluster.run_failing_cli("host", "fence", "host-1", "--timeout", "1s")
    wait_until(lambda: "--allow-degraded" in cluster.run_cli("status"), "the fence waits")
    assert "--allow-degraded" in cluster.run_failing_cli("check", "--repair")
    if is_peer_lost:
        assert run_check(cluster, "--repair", "--allow-degraded")["damaged_blocks"] == []
    cluster.targets[1].start_process()
    cluster.wait_for_health("redundant")
    cluster.run_cli("host", "fence", "host-1")
    assert (repair_metadata(cluster) != []) == is_peer_lost
    with open_disk(cluster.hosts[0], "victim") as handle:
        if is_peer_lost:
            assert_read_fails(handle, 3 * MIB)
        else:
            assert handle.pread(4 * KIB, 3 * MIB) == b"\5" * 4 * KIB


def test_obsolete_journal_block_costs_nothing(cluster):
    # The mappings fill more than half of host-1's ring of 64 blocks, which starts a checkpoint.
    filler = cluster.create_disk(3000 * MIB)
    with open_disk(cluster.hosts[1], filler) as handle:
        map_extents(handle, 3000 * MIB)
    extents = range(10)
    writer = connect_handle(cluster.hosts[1], "victim")
    save_first_writes(writer, extents)
    kill_host_and_corrupt_journal(cluster, match_journal_blocks(cluster, range(1)))
    cluster.run_cli("host", "fence", "host-1")
    reads = [f"read -P 5 {extent}M 4k" for extent in extents]
    run_qemu_io(cluster.hosts[0], "victim", *reads, "read -P 0 800M 4k")
    cluster.hosts[1].start_process()
    cluster.run_cli("disk", "delete", filler)
    delete_all_disks(cluster)


@pytest.mark.parametrize("restarts_targets", [False, True])
def test_lost_journal_block_fails_only_ranges_that_it_may_have_mapped(cluster, restarts_targets):
    writer = connect_handle(cluster.hosts[1], "victim")
    save_first_writes(writer, range(4))
    kill_host_and_corrupt_journal(cluster, match_journal_blocks(cluster))
    for target in cluster.targets if restarts_targets else []:
        target.restart_process()
        cluster.wait_for_state(target, "in_sync")
    cluster.run_failing_cli("host", "fence", "host-1", "--timeout", "3s")
    assert repair_metadata(cluster) == [
        ("victim", MIB, DATA_OFFSET - MIB),
        ("victim", DATA_OFFSET + MIB, MAP_SPAN - DATA_OFFSET - MIB),
    ]
    cluster.run_cli("host", "fence", "host-1")
    cluster.hosts[1].start_process()
    wait_until(lambda: cluster.list_events("corruption"), "the damage is reported")
    verify_other_disks(cluster)

    with open_disk(cluster.hosts[0], "victim") as handle:
        assert_read_fails(handle, 3 * MIB)
        assert handle.pread(4 * KIB, 0) == b"\5" * 4 * KIB
        assert handle.pread(4 * KIB, DATA_OFFSET) == b"\1" * 4 * KIB
        assert handle.pread(4 * KIB, MAP_SPAN + MIB) == bytes(4 * KIB)
    verify_other_disks(cluster)
    delete_all_disks(cluster)


@pytest.mark.parametrize("is_fenced", [False, True])
def test_lost_client_blocks_protect_the_disks_of_a_stopped_host(cluster, is_fenced):
    host = cluster.hosts[1]
    with QemuClient(host, "victim", reconnect_delay=0) as client:
        epoch = cluster.get_node_status(host)["epoch"]
        disk_id = get_victim_id(cluster)
        host.stop_process()
        corrupt_blocks(cluster.targets, store_damage.match_client_summary(client.process.pid))
        corrupt_blocks(cluster.targets, store_damage.match_reserved_disk(epoch, disk_id))
        assert len(run_check(cluster)["damaged_blocks"]) == 2
        assert "host-1 has stopped" in cluster.run_failing_cli("disk", "delete", "victim")
        if is_fenced:
            assert repair_metadata(cluster) == []
            assert "host-1 has stopped" in cluster.run_failing_cli("disk", "delete", "victim")
            cluster.run_cli("host", "fence", host.name)
        else:
            host.start_process()
            # The lost summary may have listed the client as stale.
            wait_until(lambda: cluster.list_events("stale_clients"), "the client is stale")
            assert_refused_after_reconnect(client, host)
            verify_other_disks(cluster)
    delete_all_disks(cluster)


def test_data_block_without_a_copy_is_listed_until_it_is_overwritten(cluster):
    run_qemu_io(cluster.hosts[1], "other", "write -P 119 8k 4k", "flush", "write -P 2 2M 2M")
    cluster.hosts[1].restart_process()
    corrupt_blocks(cluster.targets, lambda block: block == bytes([119]) * 4 * KIB)
    cluster.run_failing_cli("scrub")
    assert repair_metadata(cluster) == [("other", 8 * KIB, 4 * KIB)]
    assert "overwrite" in run_check(cluster, "--repair", "--zero-lost", "other")["problems"][0]
    run_qemu_io(cluster.hosts[1], "other", "write -P 3 8k 4k")
    assert repair_metadata(cluster) == []
