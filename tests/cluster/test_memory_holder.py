"""The process that frees a dead target's memory after the target's sockets have been closed."""

import os
import signal
from pathlib import Path

import pytest

from harness import get_thread_states, wait_until


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_holder_has_no_file_of_the_target_and_ends_with_it(unstarted_cluster, signal_number):
    unstarted_cluster.start_cluster(host_count=1)
    target = unstarted_cluster.targets[0]
    pid = target.get_pid()
    (holder_pid,) = map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    wait_until(lambda: os.listdir(f"/proc/{holder_pid}/fd") == ["0"], "it has only its pipe")
    # The target maps its rings after it has started the holder.
    assert "io_uring" in Path(f"/proc/{holder_pid}/maps").read_text()
    target.stop_process(signal_number)
    wait_until(lambda: get_thread_states(holder_pid) <= {"Z", "X"}, "the holder has exited")


def test_stopped_holder_ends_with_its_target(unstarted_cluster):
    unstarted_cluster.start_cluster(host_count=1)
    target = unstarted_cluster.targets[0]
    pid = target.get_pid()
    (holder_pid,) = map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    wait_until(lambda: os.listdir(f"/proc/{holder_pid}/fd") == ["0"], "it has only its pipe")
    os.kill(holder_pid, signal.SIGSTOP)
    wait_until(lambda: get_thread_states(holder_pid) == {"T"}, "the holder has stopped")
    target.kill_process()
    wait_until(lambda: get_thread_states(holder_pid) <= {"Z", "X"}, "the holder has exited")
