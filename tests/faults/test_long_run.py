"""The long run at a small size, and proofs that its checks can fail on real processes."""

import time

import pytest

from checker import check_history
from history import SUCCESS, encode_cell
from long_run import create_injector, list_repairs
from record_checker import check_record
from store_damage import corrupt_blocks


@pytest.mark.parametrize("unstarted_scenario", [4], indirect=True)
@pytest.mark.parametrize("part", ["operator_actions", "outages", "episodes"])
def test_long_run(unstarted_scenario, part):
    scenario = unstarted_scenario
    injector = create_injector(scenario, seed=1)
    injector.wait_for_recovery()
    steps = {
        "operator_actions": injector.list_operator_actions(),
        "outages": injector.outages.list_outages(),
        "episodes": [injector.run_episode] * 4,
    }
    for step in steps[part]:
        step()
        injector.wait_for_recovery()
    scenario.read_everything_back()
    assert not check_record(scenario.history, list(scenario.load.directory.glob("*.jsonl")), 2)
    scenario.cluster.run_cli("scrub")
    assert list_repairs(scenario) == []


def test_repair_is_noticed_after_a_restart(unstarted_scenario):
    scenario = unstarted_scenario
    scenario.start_cluster()
    disk, target = scenario.shared_disk.name, scenario.targets[0]
    client = scenario.create_client(disk, scenario.hosts[1])
    assert client.write_cells(0, 2, is_fua=True) == SUCCESS
    client.close_disk()
    assert list_repairs(scenario) == []
    first_cell = encode_cell(disk, 0, client.last_values[0])
    corrupt_blocks([target], lambda block: block.startswith(first_cell))
    scenario.retry_command("scrub")
    scenario.stop_servers(target)
    scenario.start_nodes(target)
    assert list_repairs(scenario) != []


@pytest.mark.parametrize("drops_syncs", [False, True])
def test_power_loss_exposes_a_missing_sync(unstarted_scenario, drops_syncs):
    scenario = unstarted_scenario
    scenario.start_cluster()
    # The monitors come first, so that they record no commit that the targets will lose.
    servers = scenario.monitors + scenario.targets
    scenario.shim.drops_syncs = drops_syncs
    for node in servers:
        scenario.shim.set_faults(node.name)
    client = scenario.create_client(scenario.shared_disk.name, scenario.hosts[1])
    assert client.write_cells(0, 2, is_fua=True) == SUCCESS
    client.close_disk()
    scenario.stall_disks(*servers)
    scenario.kill_nodes(*scenario.hosts)
    scenario.cut_power(*servers)
    scenario.shim.drops_syncs = False
    promises = {violation.promise for violation in check_history(scenario.finish_history())}
    assert promises == ({"P1"} if drops_syncs else set())


@pytest.mark.parametrize("min_copies", [1, 2])
def test_targets_are_lost_one_after_the_other(scenario, min_copies):
    scenario.set_min_copies(min_copies)
    with scenario.lose_targets_in_turn(*scenario.targets):
        if min_copies == 1:
            scenario.run_load(1)
        else:
            time.sleep(2)
    if min_copies == 2:
        scenario.check_promises()
    else:
        promises = {violation.promise for violation in check_history(scenario.finish_history())}
        assert {"min_copies", "P1"} <= promises
