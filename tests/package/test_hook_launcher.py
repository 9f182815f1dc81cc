"""K930: a broken hook stops no running domain, and affects none without a fencevol disk."""

import subprocess

import pytest

from libvirt_daemon import install_hook_launcher

NBD_DISK = "<disk><source protocol='nbd' name='{}'>\n<host {}/></source></disk>"
FENCEVOL_DISKS = [
    NBD_DISK.format("/vm/vm", "transport='unix' socket='/srv/host/nbd.sock'"),
    NBD_DISK.format("vm", "transport='unix' socket='/run/fencevol/nbd/nbd.sock'"),
]
OTHER_DISKS = [
    "",
    "<disk><source protocol='rbd' name='pool/vm'><host name='ceph'/></source></disk>",
    NBD_DISK.format("/vm/vm", "name='server' port='10809'"),
    NBD_DISK.format("vm", "transport='unix' socket='/run/nbdkit.sock'"),
]
BROKEN_HOOKS = {
    "missing": None,
    "syntax_error": "def (",
    "killed": "import os; print('<partial', flush=True); os.kill(os.getpid(), 9)",
}
STARTING_OPERATIONS = ["prepare", "migrate", "restore"]


def run_launcher(directory, hook_text, operation, disk):
    if hook_text is not None:
        hook_path = directory / "libexec/fencevol/libvirt-hook"
        hook_path.parent.mkdir(parents=True, exist_ok=True)
        hook_path.write_text(hook_text)
    command = [directory / "launcher", "vm", operation, "begin", "-"]
    xml = f"<domain><name>vm</name><devices>{disk}</devices></domain>"
    result = subprocess.run(["sh", *command], input=xml, stdout=subprocess.PIPE, text=True)
    return result.returncode, result.stdout


@pytest.fixture
def directory(prefix, tmp_path):
    install_hook_launcher(prefix, tmp_path / "launcher", hook_prefix=tmp_path)
    return tmp_path


@pytest.mark.parametrize("fault", BROKEN_HOOKS)
def test_broken_hook_fails_only_the_start_of_a_domain_with_a_fencevol_disk(directory, fault):
    for operation in [*STARTING_OPERATIONS, "start", "started", "reconnect", "attach"]:
        for disk in FENCEVOL_DISKS + OTHER_DISKS:
            expected_status = int(operation in STARTING_OPERATIONS and disk in FENCEVOL_DISKS)
            result = run_launcher(directory, BROKEN_HOOKS[fault], operation, disk)
            assert result == (expected_status, ""), (operation, disk)


def test_launcher_passes_the_arguments_and_the_xml(directory):
    hook_text = "import sys; print(*sys.argv[1:], sys.stdin.read())"
    status, output = run_launcher(directory, hook_text, "migrate", r"%s \n $HOME `id` é")
    assert status == 0
    assert output.startswith("vm migrate begin - <domain>") and r"%s \n $HOME `id` é" in output
