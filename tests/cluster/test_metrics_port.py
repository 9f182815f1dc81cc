"""No caller of the metrics port, and no blocked log, can exhaust a node or hold up its stop."""

import contextlib
import fcntl
import http.client
import os
import socket
import subprocess
import time
import urllib.parse

import pytest

from harness import DEFAULT_TIMEOUT, FENCEVOL, MIB
from test_lock_supervision import stop_main_thread
from test_monitoring import fetch_metrics, get_metrics_url


def connect_metrics_port(node):
    url = urllib.parse.urlsplit(get_metrics_url(node))
    return socket.create_connection((url.hostname, url.port), DEFAULT_TIMEOUT)


def test_ranges_are_ignored(host):
    with connect_metrics_port(host) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nRange: bytes=0-,0-,0-\r\n\r\n")
        assert connection.makefile("rb").read().count(b"# TYPE fencevol_node_info") == 1


@pytest.mark.parametrize("accepted, expected", [("deflate, gzip, br, zstd", "gzip"), ("br", None)])
def test_brotli_is_not_used(host, accepted, expected):
    address = urllib.parse.urlsplit(get_metrics_url(host)).netloc
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", "/metrics", headers={"Accept-Encoding": accepted})
        assert connection.getresponse().getheader("Content-Encoding") == expected


def test_body_is_not_read(host):
    with connect_metrics_port(host) as connection:
        connection.sendall(b"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")
        assert connection.makefile("rb").readline().startswith(b"HTTP/1.1 405")


@pytest.mark.parametrize("part_size, interval", [(MIB, 0), (1, 0.3)], ids=["long", "slow"])
def test_endless_request_is_disconnected(host, part_size, interval):
    with connect_metrics_port(host) as connection, pytest.raises(ConnectionError):
        connection.sendall(b"GET /")
        for _ in range(100):
            connection.sendall(b"a" * part_size)
            time.sleep(interval)
    assert "fencevol_node_info" in fetch_metrics(host)


def test_stuck_event_loop_gives_status_503(cluster):
    host = cluster.hosts[0]
    with stop_main_thread(host.get_pid()), connect_metrics_port(host) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        assert connection.makefile("rb").readline().startswith(b"HTTP/1.1 503")


def test_stop_does_not_wait_for_a_blocked_log(cluster):
    cluster.hosts[1].stop_process()
    with contextlib.ExitStack() as stack:
        log_reader, log = os.pipe()
        stack.callback(os.close, log_reader)
        stack.callback(os.close, log)
        os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        command = [FENCEVOL, "--config", cluster.config_path, "host", "host-1"]
        process = stack.enter_context(subprocess.Popen(command, stderr=log))
        stack.callback(process.kill)
        cluster.run_cli("wait")
        process.terminate()
        assert process.wait(DEFAULT_TIMEOUT) == 0
