"""A lock needs the host's own socket and its directory, which has the holder's marker."""

import os
import subprocess

import pytest

from attachments import attach_export
from harness import Node
from library import Disk, LibraryError


def link_socket(cluster, create_link):
    """Returns a Node whose socket is a link to that of host-0, in another directory."""
    socket_path = cluster.hosts[0].socket_path.resolve()
    node = Node(socket_path.parent, "link")
    node.socket_path.parent.mkdir(parents=True)
    create_link(socket_path, node.socket_path)
    return node


def test_hard_link_to_the_socket_permits_io_but_no_lock(cluster):
    """K1640: a bind mount of the socket file also hides its directory."""
    with Disk(link_socket(cluster, os.link), cluster.create_disk(is_shared=True)) as disk:
        disk.write_bytes(0, b"data")
        with pytest.raises(LibraryError, match="mount that directory"):
            disk.acquire_lock(0, 512)


def test_symbolic_link_to_the_socket_permits_a_lock(cluster):
    with Disk(link_socket(cluster, os.symlink), cluster.create_disk(is_shared=True)) as disk:
        disk.release_lock(disk.acquire_lock(0, 512))


def test_proxy_permits_io_but_no_lock(cluster):
    """K1642: the proxy's socket is in the host's directory, so only the host can refuse."""
    host = cluster.hosts[0]
    export = attach_export(host, cluster.create_disk(is_shared=True))
    proxy = Node(cluster.directory, host.name)
    proxy.socket_path = host.socket_path.resolve().with_name("proxy.sock")
    command = ["socat", "-d", "-d", f"UNIX-LISTEN:{proxy.socket_path}", f"UNIX:{host.socket_path}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("listening on" in line for line in process.stderr)
            with Disk(proxy, export) as disk:
                disk.write_bytes(0, b"data")
                with pytest.raises(LibraryError, match="direct connection"):
                    disk.acquire_lock(0, 512)
        finally:
            process.kill()
