"""Checks a history against docs/reference/guarantees.md. It knows nothing of the design."""

from application_checker import check_applications
from history import SINGLE_WRITER_PREFIX, History
from register_checker import check_registers
from session_checker import check_outdated_reads, check_session
from session_facts import Violation, collect_facts


def check_history(history: History) -> list[Violation]:
    """Disks are independent, so a long record can be checked in parts that have whole disks."""
    violations = []
    for disk, all_facts in collect_facts(history).items():
        found = [violation for facts in all_facts for violation in check_session(history, facts)]
        found += [*check_registers(all_facts), *check_applications(all_facts)]
        if disk.startswith(SINGLE_WRITER_PREFIX):
            found += check_outdated_reads(all_facts)
        violations += [Violation(item.promise, f"{disk}: {item.description}") for item in found]
    return violations
