"""K31: two instances of one VM's state both write a single-writer disk."""

import json

import pytest

from harness import wait_until
from known_bug import expect_bug, report_bug_if
from test_hidden_clients import start_storage_daemon
from test_second_starts import INCOMING, Vm

pytestmark = expect_bug("K31", is_deterministic=True)


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_cluster()
    return unstarted_cluster


def check_write_is_refused(vm):
    report_bug_if(vm.run_request("write -f -P 3 4k 4k"), "it replaced the other instance's data")


def resume_source(vm):
    """QEMU reports a migration as completed before it leaves the state `finish-migrate`."""

    def get_run_state():
        print(json.dumps({"execute": "query-status"}), file=vm.process.stdin, flush=True)
        answer = next(line for line in vm.process.stdout if line.startswith('{"return"'))
        return json.loads(answer)["return"]["status"]

    wait_until(lambda: get_run_state() == "postmigrate", "the source has finished its migration")
    vm.run_monitor_command("cont", {})


def test_restored_vm_cannot_write_after_its_disk_has_changed(cluster):
    disk, state_path = cluster.create_disk(), cluster.scratch_directory / "state"
    events = {"capabilities": [{"capability": "events", "state": True}]}
    with Vm(cluster.hosts[0], disk) as original:
        original.run_monitor_command("migrate-set-capabilities", events)
        command = f"cat >{state_path}.part && mv {state_path}.part {state_path}"
        output = original.run_monitor_command("migrate", {"uri": f"exec:{command}"})
        assert "completed" in output or any("completed" in line for line in original.process.stdout)
        wait_until(state_path.exists, "the state is saved")
        resume_source(original)
        assert original.run_request("write -f -P 2 4k 4k")
    with Vm(cluster.hosts[1], disk, *INCOMING) as restored:
        arguments = {"uri": f"exec:cat {state_path}"}
        output = restored.run_monitor_command("migrate-incoming", arguments)
        assert "RESUME" in output or any("RESUME" in line for line in restored.process.stdout)
        check_write_is_refused(restored)


def test_destination_cannot_write_after_its_source_was_resumed(cluster):
    disk, hosts = cluster.create_disk(), cluster.hosts
    with Vm(hosts[0], disk) as source, Vm(hosts[1], disk, *INCOMING) as destination:
        assert source.migrate_to(destination, cluster.scratch_directory / "migration.sock")
        resume_source(source)
        assert source.run_request("write -f -P 2 4k 4k")
        check_write_is_refused(destination)


def test_second_guest_of_one_storage_daemon_cannot_write(cluster):
    with start_storage_daemon(cluster, cluster.hosts[0], cluster.create_disk(), "daemon") as daemon:
        with Vm(daemon, "root") as first:
            assert first.run_request("write -f -P 2 4k 4k")
            with Vm(daemon, "root") as second:
                check_write_is_refused(second)
