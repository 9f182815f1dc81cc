"""Each target is the only copy of a different shard."""

from harness import MIB
from known_bug import expect_bug, report_bug_if, start_saved_write, wait_for_reply
from sole_copies import create_sole_copies


@expect_bug("K170")
def test_new_blocks_are_written_while_each_target_has_a_sole_copy(unstarted_cluster, target_links):
    handle = create_sole_copies(unstarted_cluster, target_links, store_size="64M")
    is_answered = wait_for_reply(handle, start_saved_write(handle, 0, 8 * MIB), timeout=3)
    report_bug_if(not is_answered, "a write to a shard that is served waits, in an empty store")
