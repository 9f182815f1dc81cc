"""Seeded sequences of overlapping faults. The seed fixes the faults, not the timing of the load."""

import random
import time

from proxy import Conditions


def inject_random_fault(scenario, generator):
    nodes = generator.sample(scenario.nodes, generator.choice([1, 1, 1, 2, 3, 8]))
    running = [node for node in nodes if node.get_pid() is not None]
    servers = [node for node in running if node not in scenario.hosts]
    others = [node for node in scenario.nodes if node not in nodes]
    some_others = generator.sample(scenario.nodes, generator.randint(1, 6))
    delay_ms = generator.choice([5, 100, 1000])
    match generator.randrange(11):
        case 0:
            scenario.kill_nodes(*running)
        case 1:
            scenario.kill_nodes(*running)
            scenario.start_nodes(*running)
        case 2:
            scenario.pause_nodes(*running)
        case 3:
            scenario.cut_power(*servers)
        case 4:
            scenario.partition_nodes(nodes, others or nodes)
        case 5:
            scenario.cut_links(nodes, some_others)
        case 6:
            scenario.cut_links(some_others, nodes)
        case 7:
            scenario.record_fault(f"delay disk by {delay_ms} ms", servers)
            for node in servers:
                scenario.shim.set_faults(node.name, disk_delay_ms=delay_ms)
        case 8:
            scenario.record_fault("reset", nodes)
            for node in nodes:
                scenario.network.reset_connections(node.name)
        case 9:
            scenario.record_fault("delay and lose packets")
            scenario.network.set_conditions(Conditions(delay=0.01, loss_probability=0.05))
        case 10:
            scenario.stop_servers(*servers)


def test_random_faults(unstarted_scenario, seed, pytestconfig):
    scenario = unstarted_scenario
    generator = random.Random(seed)
    scenario.start_cluster(has_proxies=True, store_size=generator.choice(["24M", "64M"]))
    scenario.start_load()
    deadline = time.monotonic() + pytestconfig.getoption("fault_duration")
    while time.monotonic() < deadline:
        for _ in range(generator.randint(1, 4)):
            inject_random_fault(scenario, generator)
            time.sleep(generator.choice([0, 0.05, 0.5, 1, 2.5]))
        scenario.heal_faults()
        # Otherwise the next faults hit the recovery.
        if generator.random() < 0.5:
            scenario.wait_for_recovery()
        time.sleep(generator.choice([0, 0.2, 1]))
    scenario.check_promises(may_fence=scenario.hosts)
