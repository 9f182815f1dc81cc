"""Loaded clusters of the earlier releases are upgraded by the changelog, with crashes throughout
the conversion, and every block is read back. `make upgrade-test` builds those releases first.

Environment variables:
    FENCEVOL_RELEASE_DIRECTORY   has COMMIT/fencevol for each release; default build/releases
    FENCEVOL_UPGRADE_SEEDS       the first seed and the number of seeds; default "0 4"
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import FENCEVOL, MIB, REPOSITORY, run_command, wait_until
from image_client import IO_ERROR_STATUS
from shim import STALL_DELAY_MS, FaultShim
from store_files import get_store_path

RELEASES = Path(__file__).with_name("releases").read_text().split()
RELEASE_DIRECTORY = REPOSITORY / os.environ.get("FENCEVOL_RELEASE_DIRECTORY", "build/releases")
FIRST_SEED, SEED_COUNT = map(int, os.environ.get("FENCEVOL_UPGRADE_SEEDS", "0 4").split())
CLIENT_COMMAND = [sys.executable, Path(__file__).with_name("image_client.py")]

# The stores are more than half full, so that compaction runs.
STORE_SIZE = "256M"
PRIVATE_DISK_SIZES = {"large": 72 * MIB, "unaligned": 40 * MIB + 512, "resized": 24 * MIB}
DISK_SIZES = PRIVATE_DISK_SIZES | {"shared": 16 * MIB}
CRASH_COUNT = 24
SHORTEST_LIFETIME = 0.02
LONGEST_LIFETIME = 4.0
# A crash can then fall between any two requests, and the conversion outlasts every lifetime.
DISK_LIMITS = {"disk_delay_ms": 2, "disk_bytes_per_second": 30 * MIB}


class Upgrade:
    def __init__(self, cluster, release, seed):
        self.cluster = cluster
        self.program = RELEASE_DIRECTORY / release / "fencevol"
        assert self.program.exists(), f"{self.program} is missing; run `make upgrade-test`"
        self.generator = random.Random(f"{release} {seed}")
        self.processes = {}
        self.shim = None
        self.converting_process_count = 0

    def run_cli(self, *arguments):
        return run_command(self.program, "--config", self.cluster.config_path, *arguments).stdout

    def run_cluster_command(self, command, *arguments):
        run_command(self.program, "cluster", command, "--dir", self.cluster.directory, *arguments)

    def get_image(self, disk):
        return self.cluster.scratch_directory / disk

    def create_disks(self):
        self.run_cli("disk", "create", "deleted", "--size", "32M")
        uri = self.cluster.hosts[0].get_uri("deleted")
        run_command("qemu-io", "-f", "raw", "-c", "write -P 9 0 32M", uri)
        self.run_cli("disk", "delete", "deleted")
        for disk, size in DISK_SIZES.items():
            options = ["--shared"] if disk == "shared" else []
            self.run_cli("disk", "create", f"{disk}-before-its-rename", "--size", 512, *options)
            self.run_cli("disk", "resize", f"{disk}-before-its-rename", "--size", size)
            self.run_cli("disk", "rename", f"{disk}-before-its-rename", disk)
            for suffix in [".saved", ".sent"]:
                self.get_image(disk).with_suffix(suffix).write_bytes(bytes(size))

    def start_writer(self, host, disk, part=0, part_count=1):
        command = [*CLIENT_COMMAND, "write", host.get_uri(disk), self.get_image(disk)]
        command += [f"--seed={self.generator.getrandbits(32)}"]
        command += [f"--part={part}", f"--part-count={part_count}"]
        command[0] = "fencevol-image-client"  # Under another name it would be write-through.
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen(command, executable=sys.executable, **pipes)

    @contextlib.contextmanager
    def run_writers(self, disks=DISK_SIZES, is_faulty=False):
        """Yields a function that waits until each writer has saved a number of further batches.

        With `is_faulty`, they may get I/O errors, and are killed at the end."""
        hosts = self.generator.sample(self.cluster.hosts, len(self.cluster.hosts))
        placements = zip(hosts, PRIVATE_DISK_SIZES)
        writers = [self.start_writer(host, disk) for host, disk in placements if disk in disks]
        if "shared" in disks:
            writers += [self.start_writer(hosts[part], "shared", part, 2) for part in range(2)]

        def wait_for_batches(batch_count):
            for writer in writers:
                os.set_blocking(writer.stdout.fileno(), False)
                writer.stdout.read()
            for writer in writers:
                progress = bytearray()

                def has_saved():
                    assert writer.poll() is None, writer.stderr.read()
                    progress.extend(writer.stdout.read() or b"")
                    return len(progress) >= batch_count

                wait_until(has_saved, f"{writer.args[3]} has saved {batch_count} batches")

        try:
            yield wait_for_batches
            for writer in [] if is_faulty else writers:
                writer.terminate()
                assert writer.wait(timeout=120) == 0, writer.stderr.read()
        finally:
            for writer in writers:
                writer.kill()
            errors = [writer.communicate()[1] for writer in writers]
        for writer, error in zip(writers, errors):
            assert writer.returncode in (0, IO_ERROR_STATUS, -signal.SIGKILL), error

    def verify_disks(self):
        """The restart of the host empties its cache."""
        host = self.generator.choice(self.cluster.hosts)
        host.stop_process()
        self.run_cluster_command("start", host.name)
        for disk in DISK_SIZES:
            run_command(*CLIENT_COMMAND, "verify", host.get_uri(disk), self.get_image(disk))

    def load_old_cluster(self):
        """Leaves compacted segments, and the records of a failover, a fence and a power cut."""
        cluster = self.cluster
        options = ["--hosts", 3, "--store-size", STORE_SIZE, "--set", "host.cache_size=8M"]
        self.run_cluster_command("up", *options)
        self.create_disks()
        with self.run_writers() as wait_for_batches:
            wait_for_batches(150)
            target = self.generator.choice(cluster.targets)
            target.kill_process()
            wait_for_batches(20)
            self.run_cluster_command("start", target.name)
            self.run_cli("wait")
        for nodes in self.generator.sample([cluster.hosts[:1], cluster.nodes], 2):
            with self.run_writers(is_faulty=True) as wait_for_batches:
                wait_for_batches(20)
                cluster.cut_power(nodes)
            self.run_cluster_command("up")
            self.run_cli("wait")
        with self.run_writers() as wait_for_batches:
            wait_for_batches(50)

    def stop_old_cluster(self):
        self.run_cli("scrub")
        self.run_cli("wait")
        self.run_cluster_command("down")
        self.program = FENCEVOL

    def start_slowed_nodes(self):
        """Unlike `cluster up`, it returns at once, and every process is known from its start."""
        for node in self.cluster.nodes:
            if node.name in self.processes:
                continue
            self.shim.set_faults(node.name, **DISK_LIMITS)
            role = node.name.split("-")[0]
            with (node.directory / "log").open("ab") as log:
                process = self.processes[node.name] = subprocess.Popen(
                    [FENCEVOL, "--config", self.cluster.config_path, role, node.name],
                    env=os.environ | self.shim.environment,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
            (node.directory / "pid").write_text(f"{process.pid}\n")

    def crash_nodes(self, nodes, is_power_loss):
        for name, process in self.processes.items():
            assert process.poll() is None, f"{name} has exited\n{self.cluster.format_log_tails()}"
        for node in nodes if is_power_loss else []:
            self.shim.set_faults(node.name, STALL_DELAY_MS)
        processes = [self.processes.pop(node.name) for node in nodes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        if is_power_loss:
            self.cluster.cut_power(nodes)
            for node in nodes:
                name = "store" if node.name.startswith("target") else "monitor.state"
                self.shim.drop_unsynced_writes(node.name, node.directory / "data" / name)

    def count_converting_targets(self, nodes):
        """Counts those of `nodes` whose process has converted a checksum."""
        result = self.cluster.try_cli("statistics")
        names = [node.name for node in nodes]
        return sum(
            target["name"] in names and target["counters"].get("store.checksum_converted", 0) > 0
            for target in json.loads(result.stdout or "[]")
        )

    def crash_during_conversion(self, has_early_clients):
        """The lifetimes grow geometrically, so the crashes move through the steps of a start."""
        cluster = self.cluster
        self.shim = FaultShim(cluster.scratch_directory / "faults", [n.name for n in cluster.nodes])
        for node in cluster.nodes:
            self.shim.reset_undo_file(node.name)
        disks = PRIVATE_DISK_SIZES if has_early_clients else {}
        groups = [cluster.nodes] * 4 + [cluster.targets, cluster.monitors, cluster.hosts]
        groups += [cluster.targets[:1], cluster.targets[1:]]
        for index in range(CRASH_COUNT):
            exponent = (index + self.generator.random()) / CRASH_COUNT
            lifetime = SHORTEST_LIFETIME * (LONGEST_LIFETIME / SHORTEST_LIFETIME) ** exponent
            # A survivor would pass the early steps before their crashes.
            nodes = cluster.nodes if lifetime < 0.3 else self.generator.choice(groups)
            is_power_loss = self.generator.random() < 0.5
            self.start_slowed_nodes()
            time.sleep(lifetime / 2)
            with self.run_writers(disks, is_faulty=True):
                time.sleep(lifetime / 2)
                converting_count = self.count_converting_targets(nodes) if lifetime > 1 else 0
                self.crash_nodes(nodes, is_power_loss)
            self.converting_process_count += converting_count
            names = ", ".join(node.name for node in nodes)
            print(
                f"{'power loss' if is_power_loss else 'kill'} of {names} after {lifetime:.3f} s;",
                f"store formats {list(map(read_store_format, cluster.targets))};",
                f"{converting_count} of them have converted checksums",
            )
        # The lifetimes above may all have ended before a client could save a write.
        self.start_slowed_nodes()
        if has_early_clients:
            self.run_cli("wait")
        with self.run_writers(disks, is_faulty=True) as wait_for_batches:
            wait_for_batches(3)
            self.crash_nodes(cluster.nodes, is_power_loss=True)

    def finish_upgrade(self, release):
        self.run_cluster_command("up")
        self.run_cli("check")
        if release in ("a6518d9", "3321fdc"):
            self.run_cli("check", "--repair")
        self.run_cli("disk", "set", "shared", "--shared")

    def verify_each_copy(self):
        for target in self.cluster.targets:
            self.run_cli("target", "drain", target.name)
            target.stop_process()
            self.verify_disks()
            target.start_process()
            self.run_cli("target", "undrain", target.name)
            self.run_cli("wait")


def read_store_format(target):
    with get_store_path(target).open("rb") as file:
        return int.from_bytes(file.read(20)[16:], "little")


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
@pytest.mark.parametrize("release", RELEASES)
def test_every_block_survives_crashes_during_the_upgrade(unstarted_cluster, release, seed):
    cluster = unstarted_cluster
    upgrade = Upgrade(cluster, release, seed)
    upgrade.load_old_cluster()
    upgrade.stop_old_cluster()
    if seed % 4 >= 2:
        cluster.cut_power(cluster.nodes)  # The machines reboot.
    # The changelog starts the clients only after the conversion.
    upgrade.crash_during_conversion(has_early_clients=seed % 2 == 1)
    upgrade.finish_upgrade(release)
    # A crash has interrupted a conversion if two processes of one target have converted checksums.
    last_count = upgrade.count_converting_targets(cluster.targets)
    print(f"{last_count} targets have converted checksums after the last crash")
    conversion_count = upgrade.converting_process_count + last_count
    if release == "49ed8567":
        assert conversion_count == 0  # Its stores have the current format.
    else:
        assert conversion_count > len(cluster.targets)
    upgrade.run_cli("scrub")
    # A repair from the peer would hide a wrong checksum from the reads.
    for target in json.loads(upgrade.run_cli("statistics")):
        for shard in target["shards"]:
            assert shard["repaired_block_count"] == shard["unrepaired_block_count"] == 0
    upgrade.verify_each_copy()

    # The upgraded data works with a power cut, and with the features of this release.
    with upgrade.run_writers(is_faulty=True) as wait_for_batches:
        wait_for_batches(50)
        cluster.cut_power(cluster.nodes)
    cluster.reopen_cluster("--pairs", 2)
    upgrade.run_cli("snapshot", "create", "resized@upgraded")
    with upgrade.run_writers() as wait_for_batches:
        wait_for_batches(5)
        upgrade.run_cli("disk", "move", "unaligned", "--pair", 1)
        wait_for_batches(5)
    upgrade.run_cli("snapshot", "delete", "resized@upgraded")
    upgrade.verify_disks()
    upgrade.run_cli("check")

    # The verification can fail.
    uri = cluster.hosts[0].get_uri("large")
    run_command("qemu-io", "-f", "raw", "-c", "write -P 9 71M 512", uri)
    with pytest.raises(AssertionError, match=f"wrong block at offset {71 * MIB}"):
        upgrade.verify_disks()
