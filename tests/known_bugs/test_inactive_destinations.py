"""K780: through a plain name, a destination that has not yet run cannot migrate again."""

from known_bug import expect_bug, report_bug_if
from test_block_graphs import can_flush_before_activation


@expect_bug("K780")
def test_destination_flushes_before_its_activation(unstarted_cluster):
    unstarted_cluster.start_cluster()
    is_flushed = can_flush_before_activation(unstarted_cluster, has_tokens=False)
    report_bug_if(not is_flushed, "the host fails the flush")
