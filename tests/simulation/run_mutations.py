#!/usr/bin/env python3
"""Removes one invariant at a time from a copy of a source file, and requires that the simulator's
checkers notice. Crashes, failed assertions and stalls do not count."""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build"
# The seed that last detected each mutation. It is tried first; a search follows if it fails to.
SEEDS_PATH = Path(__file__).with_name("mutation_seeds.json")
WRONG_DATA = ("P1/P2", "P2/P6", "P3", "P5", "P6", "P8", "I7")


@dataclass(frozen=True)
class Mutation:
    name: str
    path: str  # A .cpp file of a static library.
    original: str  # Occurs exactly once in the file.
    replacement: str
    expected_violations: tuple[str, ...]  # Values of Violation::promise.
    options: tuple[str, ...] = ()  # Of `simulate`, for a fault that the defaults rarely draw.
    scenario: str = ""  # A filter of `simulation_test`, for a history that no seed draws.

    def get_program_name(self) -> str:
        return "simulation_test" if self.scenario else "simulate"


MUTATIONS: tuple[Mutation, ...] = (
    Mutation(
        "I1-no-lease-check",
        "src/host/cache/lease_gate.cpp",
        "!is_closed_ && lease_->is_held(loop_.get_time())",
        "!is_closed_",
        ("P3", "P4"),
    ),
    Mutation(
        "I4-no-epoch-check",
        "src/target/service/shard_server.cpp",
        "Status check_epochs(HostIdentity host, ShardEpoch shard_epoch) const override {",
        "Status check_epochs(HostIdentity host, ShardEpoch shard_epoch) const override {"
        "if (view_->find_host(host.host) != nullptr) { return {}; }",
        WRONG_DATA,
    ),
    Mutation(
        "I5-locks-dropped-before-fenced",
        "src/target/service/shard_server.cpp",
        "view_->find_host(host)->epoch > epoch",
        "view_->find_host(host)->epoch > epoch ||"
        "view_->find_host(host)->state == HostState::fencing",
        WRONG_DATA,
    ),
    Mutation(
        "I6-takeover-from-connected-writer",
        "src/host/disk/access/client_admission.cpp",
        "if (!*has_writer) {",
        "if (!*has_writer || barrier_revision == 0) {",
        ("error",),
    ),
    Mutation(
        "I6-takeover-with-changed-reads",
        "src/host/disk/access/read_tracking.cpp",
        "reads.compute_checksum(content) != entry.checksum",
        "content.empty()",
        ("single-writer",),
    ),
    Mutation(
        "I22-floor-ignored",
        "src/monitor/policy/evidence.cpp",
        "evidence.floors.merge_floors(observation->floors);",
        "",
        WRONG_DATA,
    ),
    Mutation(
        "I9-release-before-commit",
        "src/host/locks/lock_client.cpp",
        "blocks -= writeback.uncommitted;",
        "blocks -= writeback.uncommitted - still_readable;",
        WRONG_DATA,
    ),
    Mutation(
        "I12-commit-without-backup",
        "src/target/replication/primary.cpp",
        "lsn = std::min(lsn, link->get_commit_limit());",
        "static_cast<void>(link);",
        WRONG_DATA,
    ),
    Mutation(
        "I13-no-duplicate-check",
        "src/target/service/direct_executor.cpp",
        "log_.get_state().find_duplicate(id)",
        "nullptr",
        WRONG_DATA,
    ),
    Mutation(
        "I16-target-trusts-its-disk",
        "src/target/replication/recovery/recovery_decision.cpp",
        "is_proven ? decide_with_proof",
        "is_proven || input.disk != DiskState::absent ? decide_with_proof",
        WRONG_DATA,
    ),
    Mutation(
        "I16-monitor-trusts-its-disk",
        "src/monitor/consensus/consensus.cpp",
        "if (current_count >= majority) {",
        "if (current_count >= majority || (report_count >= majority && intact_disk_count > 0)) {",
        ("I16",),
    ),
    Mutation(
        "I19-replay-ignores-versions",
        "src/target/fencing/replay.cpp",
        "const uint64_t version = get_block_version(block);",
        "const uint64_t version = delta.predecessor_version;",
        WRONG_DATA + ("consistency",),
    ),
    Mutation(
        "P8-reused-extents-not-zeroed",
        "src/host/disk/metadata_store.cpp",
        "tasks.push_back(\n"
        "        zero_blocks(geometry.get_address(extent), BlockMask::make_full(), cancellation));",
        "static_cast<void>(geometry.get_address(extent)); static_cast<void>(cancellation);",
        ("P8",),
    ),
    Mutation(
        "P8-growth-exposes-old-data",
        "src/host/disk/catalog/layer_collector.cpp",
        "if (begin >= end) {",
        "begin += -begin % block_size; if (begin >= end) {",
        ("P8",),
    ),
    Mutation(
        "I23-stamps-not-compared",
        "src/host/disk/repair/foreign_data.cpp",
        "(is_free || is_mismatched)",
        "is_free",
        ("P8",),
    ),
    Mutation(
        "I23-clients-not-revoked",
        "src/monitor/policy/override_rules.cpp",
        "host.revoke_clients();",
        "",
        ("I23",),
    ),
    Mutation(
        "I23-lost-commit-unnoticed",
        "src/target/fencing/log_verifier.cpp",
        "contains_position(log_.get_state(), position) &&",
        "",
        WRONG_DATA,
    ),
    Mutation(
        "I23-resync-drops-usable-copy",
        "src/target/replication/resync/resync_planner.cpp",
        "std::min(common_lsn, std::max(status.durable_lsn, status.committed_lsn));",
        "0;",
        ("I23",),
        ("--faults=overrides",),
    ),
    Mutation(
        "I13-direct-resend-runs-again",
        "src/target/service/direct_executor.cpp",
        "log_.get_state().find_duplicate(id)",
        "nullptr",
        ("applications",),
    ),
    Mutation(
        "applications-unlock-without-flush",
        "src/host/disk/access/range_locks.cpp",
        "io_.flush(disk_, std::move(done));",
        "(void)this; (void)io_; done();",
        ("applications",),
    ),
    Mutation(
        "applications-fence-ignores-promise",
        "src/cluster/host_member.cpp",
        "lease_->is_promised(context_.loop.get_time())",
        "false",
        ("applications",),
    ),
    Mutation(
        "applications-locks-not-reclaimed",
        "src/host/locks/advisory_client.cpp",
        "locks.push_back(request);",
        "if (request.lock.resource.lock_namespace != AdvisoryNamespace::application) {"
        "locks.push_back(request); }",
        ("applications",),
    ),
    Mutation(
        "P7-handover-from-a-stale-owner",
        "src/host/disk/attachment/disk_attachment.cpp",
        "if (*liveness == Liveness::live) {",
        "if (liveness) {",
        ("attachment",),
    ),
    Mutation(
        "P7-resumption-after-a-lost-write",
        "src/host/nbd/client_connection.cpp",
        "return has_lost_write ?",
        "return has_lost_write && false ?",
        ("attachment",),
    ),
    Mutation(
        "P7-crash-log-without-data",
        "src/host/cache/shard_client.cpp",
        "crash_log_.record_block(*block);",
        "",
        ("attachment",),
    ),
    Mutation(
        "P7-resumption-without-a-drain",
        "src/host/nbd/client_registry.cpp",
        "record->second.position.epoch != drained_epoch",
        "record->second.position.epoch != drained_epoch && false",
        ("attachment",),
    ),
    Mutation(
        "stale-attachment-after-a-drain",
        "src/host/nbd/client_registry.cpp",
        "record->second.position.epoch != drained_epoch",
        "(record->second.position.epoch != drained_epoch || true)",
        ("error",),
    ),
    Mutation(
        "I6-resumption-after-host-fence",
        "src/host/nbd/client_registry.cpp",
        "revision_.epoch <= evidence->revoked_epoch ||",
        "",
        ("revocation",),
    ),
    Mutation(
        "P7-restore-after-another-owner",
        "src/host/disk/attachment/attach_rules.cpp",
        "!record.restore_point.has_token(plan.predecessor)",
        "false",
        ("attachment",),
    ),
    Mutation(
        "I25-flush-ignores-changed-map-blocks",
        "src/host/disk/layers/open_chain.cpp",
        "map_.record_dependency(disk_, state.head->disk_id, range);",
        "static_cast<void>(state); static_cast<void>(range);",
        WRONG_DATA + ("snapshot",),
    ),
    Mutation(
        "I26-merge-with-one-copy",
        "src/host/disk/redundancy.cpp",
        "!view.is_fully_in_sync(TargetId{index}) || ",
        "",
        (),
        scenario="ResizeRollback.SnapshotDeletion*",
    ),
    Mutation(
        "I26-move-ignores-floors",
        "src/host/disk/redundancy.cpp",
        "entry.committed_floor.reaches(shard.committed_position);",
        "entry.epoch >= shard.adopted_epoch;",
        (),
        scenario="*OldDestination.Stores*",
    ),
)
# The random operator must find these without a scripted scenario.
MUTATIONS += tuple(
    replace(
        mutation,
        name=f"operator-{mutation.name}",
        expected_violations=("content",),
        options=("--operator", *options),
        scenario="",
    )
    for mutation in MUTATIONS
    for name, options in [
        ("I25-flush-ignores-changed-map-blocks", ()),
        ("I26-merge-with-one-copy", ("--faults=overrides",)),
    ]
    if mutation.name == name
)


def apply_mutation(mutation: Mutation) -> str:
    """Returns the mutated text of the repository's file."""
    text = (REPOSITORY / mutation.path).read_text()
    match_count = text.count(mutation.original)
    if match_count != 1:
        sys.exit(
            f"{mutation.name}: {mutation.path} has {match_count} occurrences of "
            f"{mutation.original!r}; expected 1"
        )
    return text.replace(mutation.original, mutation.replacement)


def run_build_step(command: list[str]) -> str:
    result = subprocess.run(command, cwd=BUILD_DIRECTORY, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{shlex.join(command)} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def build_mutant(mutation: Mutation, build_commands: list[str], output_directory: Path) -> Path:
    """Returns the mutated program. `build_commands` are those of the original.

    The mutated object precedes the static libraries, so the linker ignores the original object.
    """
    source = output_directory / f"{mutation.name}.cpp"
    source.write_text(apply_mutation(mutation))
    object_file, program = source.with_suffix(".o"), source.with_suffix("")
    (compile_line,) = (line for line in build_commands if line.endswith(f"/{mutation.path}"))
    compiler = shlex.split(compile_line)
    run_build_step([*compiler[: compiler.index("-MD")], "-o", str(object_file), "-c", str(source)])
    linker = shlex.split(build_commands[-1].split(" && ")[1])
    output_index = linker.index("-o")
    linker[output_index:output_index + 2] = [str(object_file), "-o", str(program)]
    run_build_step(linker)
    return program


def find_violation(program: Path, mutation: Mutation, seeds: range, job_count: int) -> str | None:
    """Runs seeds, and returns the first line that reports an expected violation."""
    command = [
        str(program),
        f"--seed={seeds.start}",
        f"--count={len(seeds)}",
        f"--max-failures={len(seeds)}",
        f"--jobs={job_count}",
        "--seed-timeout=30",
        *mutation.options,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        for line in process.stdout:
            match = re.match(r"seed \d+ FAILED ([^:]+):", line)
            if match and match[1] in mutation.expected_violations:
                process.kill()
                return line.strip()
    return None


def find_failed_scenario(program: Path, mutation: Mutation) -> str | None:
    """Returns the first line that reports a failed expectation."""
    command = [str(program), f"--gtest_filter={mutation.scenario}"]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    return next((line for line in output.splitlines() if line.startswith("[  FAILED  ]")), None)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to run; default: all")
    parser.add_argument("--seed-count", type=int, default=20000, help="seeds for each mutation")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--check-snippets", action="store_true", help="only check that every mutation applies"
    )
    parser.add_argument(
        "--update-seeds", action="store_true", help=f"save the detecting seeds in {SEEDS_PATH.name}"
    )
    arguments = parser.parse_args()
    unknown_names = set(arguments.names) - {mutation.name for mutation in MUTATIONS}
    if unknown_names:
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    mutations = [item for item in MUTATIONS if not arguments.names or item.name in arguments.names]
    for mutation in mutations:
        apply_mutation(mutation)
    if arguments.check_snippets:
        return 0
    program_names = {mutation.get_program_name() for mutation in mutations}
    subprocess.run([REPOSITORY / "scripts/build", "release", *program_names], check=True)
    build_commands = {
        name: run_build_step(["ninja", "-t", "commands", name]).splitlines()
        for name in program_names
    }
    last_seeds: dict[str, int] = json.loads(SEEDS_PATH.read_text())
    missed_count = 0
    with tempfile.TemporaryDirectory(prefix="mutations.", dir=BUILD_DIRECTORY) as directory:

        def try_last_seed(mutation: Mutation) -> tuple[Path, str | None]:
            commands = build_commands[mutation.get_program_name()]
            program = build_mutant(mutation, commands, Path(directory))
            if mutation.scenario:
                return program, find_failed_scenario(program, mutation)
            seed = last_seeds.get(mutation.name, 1)
            seeds = range(seed, seed + 2)  # A single seed has another output format.
            return program, find_violation(program, mutation, seeds, 1)

        with ThreadPoolExecutor(arguments.jobs) as executor:
            results = executor.map(try_last_seed, mutations)
        all_seeds = range(1, arguments.seed_count + 1)
        for mutation, (program, line) in zip(mutations, results):
            if line is None and not mutation.scenario:
                line = find_violation(program, mutation, all_seeds, arguments.jobs)
            missed_count += line is None
            result = line or f"NOT CAUGHT in {mutation.scenario or f'{arguments.seed_count} seeds'}"
            print(f"{mutation.name}: {result}", flush=True)
            if line and arguments.update_seeds and not mutation.scenario:
                last_seeds[mutation.name] = int(line.split()[1])
                SEEDS_PATH.write_text(json.dumps(last_seeds, indent=2, sort_keys=True) + "\n")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
