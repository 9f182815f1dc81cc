"""fencevol itself on Debian 12's kernel, which is the oldest that it supports."""

import pytest

from guest import KERNEL_ARGUMENTS
from harness import FENCEVOL, FENCEVOL_BENCH, MIB
from image import TEST_PROGRAM_DIRECTORY, build_initramfs, create_sparse_file, run_system_program


def boot_machine(guests, directory, programs):
    """Returns a guest with ext4 on /var/tmp, and an empty /dev/vdb with 4 KiB sectors."""
    options = ["-m", "1024"]
    for name, size, sector_size in [("vda", 512 * MIB, 512), ("vdb", 64 * MIB, 4096)]:
        image = create_sparse_file(directory / name, size)
        options += ["-drive", f"id={name},file={image},format=raw,if=none,cache=unsafe"]
        sector_sizes = f"logical_block_size={sector_size},physical_block_size=4096"
        options += ["-device", f"virtio-blk-pci,drive={name},{sector_sizes}"]
    run_system_program("mkfs.ext4", "-q", "-b", "4096", directory / "vda")
    guest = guests.boot_guest(build_initramfs(directory / "initramfs", programs), options)
    assert guest.run_command("uname -r").startswith("6.1.")
    guest.run_command("mkdir -p /var/tmp && mount -t ext4 /dev/vda /var/tmp")
    return guest


def test_runtime_tests_pass(guests, directory):
    guest = boot_machine(guests, directory, [TEST_PROGRAM_DIRECTORY / "runtime_test"])
    environment = "TEST_TMPDIR=/var/tmp/ FENCEVOL_TEST_BLOCK_DEVICE=/dev/vdb"
    # Each test prints a line, so GUEST_TIMEOUT applies to one test and not to their sum.
    status, output = guest.try_command(f"cd /var/tmp && {environment} runtime_test")
    assert status == 0, output


@pytest.mark.parametrize("kernel_argument", ["clearcpuid=avx", "noxsave"])
def test_nodes_start_if_the_kernel_disables_avx(guests, directory, kernel_argument):
    """K961: CPUID still reports AVX2."""
    options = ["-m", "1024", "-cpu", "max", "-append", f"{KERNEL_ARGUMENTS} {kernel_argument}"]
    guest = guests.boot_guest(build_initramfs(directory / "initramfs", [FENCEVOL]), options)
    assert "avx" not in guest.run_command("grep ^flags /proc/cpuinfo").split()
    settings = ["host.cache_size=16M", "heartbeat_interval=1s"]
    settings += ["lease_timeout=20s", "target_timeout=20s"]
    guest.run_command(
        "fencevol cluster up --dir /tmp/cluster --monitors 1 --hosts 1 --store-size 32M --set "
        + " --set ".join(settings)
    )
    guest.run_command("fencevol --config /tmp/cluster/cluster.toml disk create vm --size 1M")


def test_cluster_serves_from_a_raw_block_device(guests, directory):
    guest = boot_machine(guests, directory, [FENCEVOL, FENCEVOL_BENCH])
    settings = ["target-1:store_path=/dev/vdb", "host.cache_size=16M"]
    # All nodes share one emulated core. Several monitors would miss their fixed 400 ms timeout.
    settings += ["heartbeat_interval=1s", "lease_timeout=20s", "target_timeout=20s"]
    guest.run_command(
        "fencevol cluster up --dir /var/tmp/cluster --monitors 1 --hosts 2 --store-size 64M --set "
        + " --set ".join(settings)
    )
    guest.run_command(
        "fencevol-bench run fleet --dir /var/tmp/cluster --disks 4 --working-set 4M --rate 100"
        " --first-write-rate 5 --warmup 1 --duration 3"
    )
    guest.run_command("fencevol --config /var/tmp/cluster/cluster.toml check")
    # Both targets recover from their stores, and then only the block device has the data.
    guest.run_command("fencevol cluster down --dir /var/tmp/cluster")
    guest.run_command("fencevol cluster up --dir /var/tmp/cluster")
    guest.run_command("kill -KILL $(cat /var/tmp/cluster/target-0/pid)")
    guest.run_command("fencevol-bench verify --dir /var/tmp/cluster")
