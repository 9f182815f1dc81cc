"""A client process that keeps a load on one disk and records its history.

After its first error it forks a successor, which stands for the restarted VM, and itself keeps
sending requests and reconnecting, all of which must fail.
"""

import argparse
import itertools
import os
import random
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd

from application_client import ApplicationClient
from attached_client import AttachedClient, find_owner_token, run_fencevol
from client import Client
from history import (
    CELL_SIZE,
    DISCONNECTED,
    EXTENT_CELL_COUNT,
    NO_SPACE,
    NOT_APPLIED,
    SINGLE_WRITER_PREFIX,
    SUCCESS,
)
from snapshot_load import SnapshotLoad

HOT_CELL_COUNT = 8
RETRY_INTERVAL = 0.05
ATTACH_RETRY_INTERVAL = 0.5
STALE_PROBE_DURATION = 10.0
ORDINARY_RESULTS = (SUCCESS, DISCONNECTED, NO_SPACE, NOT_APPLIED)
CLIENT_CLASSES = {"random": Client, "attached": AttachedClient, "application": ApplicationClient}

LOCKED_CELLS = range(0, 3)
COMPARED_CELLS = range(4, 7)
# The bitmap is the second extent. All clients set the bit of the current twentieth of a second.
EXTENT_BIT_COUNT = EXTENT_CELL_COUNT * CELL_SIZE * 8
BITS_PER_SECOND = 20


def send_random_request(client: Client, options: argparse.Namespace) -> str:
    """The load uses the first `options.cells` cells of each of `options.extents` extents."""
    extent_start = int(options.extents * random.random() ** 2) * EXTENT_CELL_COUNT
    if random.random() < options.hot_fraction:
        first_cell, count = random.randrange(HOT_CELL_COUNT), random.choice([1, 1, 2])
    else:
        count = random.choice([1, 2, 2, 2, 5, 16])
        first_cell = extent_start + random.randrange(options.cells - count + 1)
    draw = random.random()
    if draw < 0.41:
        return client.read_cells(first_cell, count)
    if draw < 0.42:
        return client.query_cells(first_cell, count)
    if draw < 0.87:
        return client.write_cells(first_cell, count, is_fua=draw < 0.44)
    if draw >= 0.88:
        return client.flush_disk()
    if draw >= 0.876 and extent_start != 0:
        # Frees the extent, so that another disk gets it.
        first_cell, count = extent_start, EXTENT_CELL_COUNT
    if random.random() < 0.6:
        return client.trim_cells(first_cell, count)
    flags = random.choice([0, nbd.CMD_FLAG_NO_HOLE, nbd.CMD_FLAG_FUA])
    return client.zero_cells(first_cell, count, flags)


def use_lock(client: ApplicationClient) -> str:
    """A few tenures are long, so that faults hit holders."""
    cell, is_exclusive = random.choice(LOCKED_CELLS), random.random() < 0.7
    if (result := client.lock_cell(cell, is_exclusive)) != SUCCESS:
        return result
    steps: list[Callable[[], str]] = [lambda: client.read_cell(cell), client.check_lock]
    if is_exclusive:
        steps.append(lambda: client.write_cell(cell))
    deadline = time.monotonic() + (1 if random.random() < 0.02 else 0)
    while True:
        for step in steps + steps[:2]:
            if (result := step()) not in (SUCCESS, NO_SPACE):
                return result
        if time.monotonic() > deadline:
            return client.release_lock()
        time.sleep(RETRY_INTERVAL)


def send_application_request(client: ApplicationClient) -> str:
    draw = random.random()
    if draw < 0.2:
        return use_lock(client)
    if draw < 0.6:
        bit_index = int(time.time() * BITS_PER_SECOND) % EXTENT_BIT_COUNT
        return client.set_bit(EXTENT_BIT_COUNT + bit_index)
    cell = random.choice(COMPARED_CELLS)
    if (result := client.read_cell(cell)) != SUCCESS:
        return result
    return client.compare_cell(cell, client.last_values[0])


def send_request(client: Any, options: argparse.Namespace) -> str:
    if options.mode == "application":
        return send_application_request(client)
    return send_random_request(client, options)


def take_disk_over(client: AttachedClient, options: argparse.Namespace) -> str:
    """Uses `--force`, or migrates with `handover`."""
    owner_token = find_owner_token(options.config, options.disk) if random.random() < 0.7 else None
    if owner_token is None or client.attach_as_successor(owner_token) != SUCCESS:
        while (result := client.attach_by_force()) == DISCONNECTED:
            time.sleep(ATTACH_RETRY_INTERVAL)
        return result
    if (result := client.read_cells(0, HOT_CELL_COUNT)) not in ORDINARY_RESULTS:
        return result
    time.sleep(random.choice([0, 0.2]))
    while (result := client.hand_over_disk()) == DISCONNECTED:
        time.sleep(ATTACH_RETRY_INTERVAL)
    return result


def run_until_stale(client: Any, options: argparse.Namespace, hosts: list[str]) -> bool:
    """Runs on hosts[0]. A migration rotates `hosts`. Returns False at `options.request_limit`."""
    client.start_session(hosts[0])
    if options.mode == "attached":
        if take_disk_over(client, options) not in ORDINARY_RESULTS:
            return True
    elif options.disk.startswith(SINGLE_WRITER_PREFIX) and random.random() < 0.3:
        # The current writer is likely to overwrite this, which must fail the takeover.
        client.read_cells(0, HOT_CELL_COUNT)
        time.sleep(0.2)
    for request_count in itertools.count(1):
        if options.migration_period and request_count % options.migration_period == 0:
            if (result := client.flush_disk()) == SUCCESS:
                hosts.append(hosts.pop(0))
                client.start_session(hosts[0])
        else:
            result = send_request(client, options)
        if result not in ORDINARY_RESULTS:
            return True
        if request_count == options.request_limit:
            break
        time.sleep(RETRY_INTERVAL if result == DISCONNECTED else options.interval)
    client.close_disk()
    return False


def probe_as_stale_client(client: Any, options: argparse.Namespace) -> None:
    deadline = time.monotonic() + STALE_PROBE_DURATION
    for probe_count in itertools.count(1):
        send_request(client, options)
        if probe_count % 10 == 0:
            client.close_disk()
        if time.monotonic() > deadline:
            break
        time.sleep(RETRY_INTERVAL * (1 if probe_count < 20 else 10))
    if options.mode == "attached":
        client.detach_disk()


def run_generations(options: argparse.Namespace, sockets: dict[str, str]) -> None:
    hosts = list(sockets)
    for generation in itertools.count():
        name = f"{options.name}.{generation}"
        client = CLIENT_CLASSES[options.mode](options.directory, name, options.disk, sockets)
        random.seed(name)
        is_stale = run_until_stale(client, options, hosts)
        if os.fork() != 0:
            return probe_as_stale_client(client, options) if is_stale else None
        # Closes this process's copy of the socket, without a disconnect request.
        client.handle = None
        hosts.append(hosts.pop(0))
        time.sleep(options.restart_delay * random.uniform(0.5, 1.5))


def read_all_cells(client: Client, options: argparse.Namespace) -> None:
    client.start_session(next(iter(client.hosts)))
    for extent in range(options.extents):
        result = client.read_cells(extent * EXTENT_CELL_COUNT, options.cells)
        assert result == SUCCESS, f"the read of extent {extent} of {client.disk} returned {result}"
    client.close_disk()


def run_disk_command(options: argparse.Namespace, *arguments: str) -> bool:
    result = run_fencevol("--config", options.config, "disk", *arguments, "--timeout", "5s")
    return result.returncode == 0


def fill_new_disk(client: Client, options: argparse.Namespace, first_extent: int) -> None:
    """A small write maps each extent. The remainder must be zeros, whoever had it before."""
    client.start_session(random.choice(list(client.hosts)))
    for extent in range(first_extent, options.extents):
        first_cell = extent * EXTENT_CELL_COUNT
        client.write_cells(first_cell + random.randrange(options.cells), 1)
        client.read_cells(first_cell, options.cells)
        client.write_cells(first_cell, options.cells)
    client.flush_disk()
    client.close_disk()


def cycle_temporary_disks(client: Client, options: argparse.Namespace) -> None:
    """Creates, fills, shrinks, grows and deletes disks. A command with an error may have run."""
    size, half_size = f"{options.extents}M", f"{options.extents // 2}M"
    undeleted: list[str] = []
    for index in itertools.count():
        disk = client.disk = f"{options.disk}-{options.name}-{index}"
        undeleted.append(disk)
        if run_disk_command(options, "create", disk, "--size", size):
            fill_new_disk(client, options, 0)
            is_shrunk = run_disk_command(options, "resize", disk, "--size", half_size, "--shrink")
            if is_shrunk and run_disk_command(options, "resize", disk, "--size", size):
                client.disk = f"{disk}#regrown"
                fill_new_disk(client, options, options.extents // 2)
        if run_disk_command(options, "delete", disk):
            undeleted.pop()
        if undeleted:
            run_disk_command(options, "delete", undeleted.pop(0))
        time.sleep(options.interval)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for the history files")
    parser.add_argument("--name", required=True, help="unique among the clients; also the seed")
    parser.add_argument("--disk", required=True)
    parser.add_argument(
        "--hosts", nargs="+", required=True, metavar="NAME=SOCKET",
        help="a successor or a migration moves to the next one",
    )
    parser.add_argument(
        "--mode", choices=[*CLIENT_CLASSES, "temporary", "snapshots", "read-all"], default="random"
    )
    parser.add_argument("--extents", type=int, required=True)
    parser.add_argument("--cells", type=int, required=True, help="used in each extent")
    parser.add_argument("--hot-fraction", type=float, default=0.0)
    parser.add_argument("--interval", type=float, default=0.002, help="seconds between requests")
    parser.add_argument("--migration-period", type=int, default=0, help="in requests")
    parser.add_argument("--request-limit", type=int, default=0, help="of each client process")
    parser.add_argument("--restart-delay", type=float, default=RETRY_INTERVAL, help="in seconds")
    parser.add_argument("--config", help="of the cluster, for the modes that run commands")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    sockets = dict(entry.split("=", 1) for entry in options.hosts)
    if options.mode in CLIENT_CLASSES:
        return run_generations(options, sockets)
    if options.mode == "snapshots":
        load = SnapshotLoad(options.directory, options.name, sockets, options.config)
        return load.run_until_killed()
    client = Client(options.directory, f"{options.name}.0", options.disk, sockets)
    (read_all_cells if options.mode == "read-all" else cycle_temporary_disks)(client, options)


if __name__ == "__main__":
    main()
