"""The disks and clients of a long run, on one machine or on several."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness import MIB, Node
from history import SINGLE_WRITER_PREFIX
from load import DiskLayout, Load

SHARED_DISK = DiskLayout("shared", 8, 32)
APPLICATION_DISK = DiskLayout("application", 2, 8)
ATTACHED_DISKS = [DiskLayout(f"{SINGLE_WRITER_PREFIX}-{index}", 4, 32) for index in range(3)]
PLAIN_DISKS = [DiskLayout(f"{SINGLE_WRITER_PREFIX}-plain-{index}", 4, 32) for index in range(2)]
SINGLE_WRITER_DISKS = ATTACHED_DISKS + PLAIN_DISKS
TEMPORARY_DISK = DiskLayout("temporary", 4, 96)
# The caches are smaller than the data that they see, and no thread occupies a core by polling.
SETTINGS = ["host.cache_size=4M", "target.cache_size=1M", "target.poll_time=0s"]


@dataclass(frozen=True)
class ClientPlan:
    disk: DiskLayout
    hosts: Sequence[Node]
    options: Sequence[str]

    def start_client(self, load: Load) -> str:
        return load.start_client(self.disk, self.hosts, *self.options)


def get_private_disk(host_name: str) -> DiskLayout:
    return DiskLayout(f"private-{host_name}", 16, 96)


def get_store_size(host_count: int) -> str:
    """The disks fill about half of it, so compaction has to copy live blocks all the time."""
    return f"{32 + 6 * host_count}M"


def create_disks(run_cli: Callable[..., str], host_names: Sequence[str]) -> list[DiskLayout]:
    """Returns the disks that are read back at the end."""
    disks = [*map(get_private_disk, host_names), SHARED_DISK, *SINGLE_WRITER_DISKS]
    for disk in [*disks, APPLICATION_DISK]:
        policy = [] if disk in SINGLE_WRITER_DISKS else ["--shared"]
        run_cli("disk", "create", disk.name, "--size", disk.extent_count * MIB, *policy)
    return [*disks, DiskLayout(APPLICATION_DISK.name, 1, APPLICATION_DISK.cell_count)]


def plan_clients(hosts: Sequence[Node], config_path: Path, machine_count: int) -> list[ClientPlan]:
    """Plans the clients of one machine, which has at least two hosts."""
    plans = []
    for index, host in enumerate(hosts):
        # A migration makes the next host read from the targets what the last one has written.
        options = ["--interval", "0.025", "--migration-period", str(400 + 7 * index)]
        rotation = [*hosts[index:], *hosts[:index]]
        plans.append(ClientPlan(get_private_disk(host.name), rotation, options))
        options = ["--interval", "0.06", "--hot-fraction", "0.6"]
        plans.append(ClientPlan(SHARED_DISK, [host], options))
    for host in hosts[::max(1, len(hosts) // 12)]:
        options = ["--mode", "application", "--interval", "0.03"]
        plans.append(ClientPlan(APPLICATION_DISK, [host], options))
    for disk in SINGLE_WRITER_DISKS:
        # Each successor takes the disk from another client, about every 2 s.
        options = ["--interval", "0.01", "--restart-delay", str(2 * machine_count)]
        if disk in ATTACHED_DISKS:
            options += ["--mode", "attached", "--config", str(config_path)]
        else:
            options += ["--request-limit", "60"]
        groups = [hosts[::2], hosts[1::2]] if machine_count == 1 else [hosts]
        if disk in (ATTACHED_DISKS[-1], PLAIN_DISKS[-1]):
            # Two clients share their hosts, so takeovers also happen within one host.
            groups = [hosts[:2], hosts[:2]]
        plans += [ClientPlan(disk, group, options) for group in groups]
    options = ["--mode", "temporary", "--interval", "0.5", "--config", str(config_path)]
    return [*plans, ClientPlan(TEMPORARY_DISK, hosts, options)]
