"""The content of the Debian package, and of `cmake --install`."""

import gzip
import os
import re
import shutil
import tempfile
import tomllib
from pathlib import Path

import pytest

from harness import REPOSITORY, run_command

ROLES = ["monitor", "target", "host"]


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if not path.is_dir()}


def list_commands(program, words=()):
    """Yields the words and the long options of every command."""
    help_text = run_command(program, *words, "--help").stdout
    option_names = " ".join(re.findall(r"^  (-\S+)", help_text, re.MULTILINE))
    yield words, re.findall(r"--[\w-]+", option_names)
    for name in re.findall(r"^  (\S+)", help_text.partition("Subcommands:")[2], re.MULTILINE):
        yield from list_commands(program, (*words, name))


def complete_words(prefix, *words):
    script = (
        'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1));'
        ' _fencevol_complete "$1" "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}"'
    )
    completion_path = prefix / "share/bash-completion/completions" / words[0]
    program = prefix / "bin" / words[0]
    return run_command("bash", "-c", script, completion_path, program, *words[1:]).stdout.split()


def test_depends_names_the_package_of_every_needed_library(package_path, prefix):
    depends = run_command("dpkg-deb", "--field", package_path, "Depends").stdout
    for path in ["bin/fencevol", "bin/fencevol-bench", "lib/libfencevol.so"]:
        dynamic_section = run_command("readelf", "--dynamic", prefix / path).stdout
        assert "RUNPATH" not in dynamic_section
        libraries = re.findall(r"Shared library: \[(.*)\]", dynamic_section)
        owners = run_command("dpkg-query", "--search", *[f"*-gnu/{name}" for name in libraries])
        for owner in owners.stdout.splitlines():
            assert re.search(rf"(^| ){re.escape(owner.partition(':')[0])}\b", depends), owner


def test_cmake_installs_the_same_files(prefix, tmp_path):
    run_command("cmake", "--install", REPOSITORY / "build", "--strip", "--prefix", tmp_path)
    assert list_files(tmp_path) == list_files(prefix)


def test_project_configures_without_googletest(tmp_path):
    run_command("cmake", "-S", REPOSITORY, "-B", tmp_path, "-DCMAKE_DISABLE_FIND_PACKAGE_GTest=ON")
    assert not (tmp_path / "tests").exists()


def test_installed_demo_passes(prefix):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        variables = ["DEMO_HOSTS=2", "DEMO_DURATION=2", f"DEMO_DIRECTORY={directory}"]
        command = ["env", "--chdir=/", "PATH=/usr/bin:/bin", *variables]
        result = run_command(*command, prefix / "bin/fencevol-demo", timeout=600)
        assert "The demo passed" in result.stdout
        assert list(Path(directory).iterdir()) == []


def test_example_program_builds_with_pkg_config(prefix, tmp_path):
    module_path = prefix / "lib/pkgconfig/fencevol.pc"
    flags = run_command("pkg-config", "--cflags", "--libs", module_path).stdout.split()
    program = tmp_path / "example"
    run_command("clang-19", REPOSITORY / "examples/allocate_bits.c", "-o", program, *flags)
    libraries = run_command("env", f"LD_LIBRARY_PATH={prefix}/lib", "ldd", program).stdout
    assert f"libfencevol.so.1 => {prefix}/lib/" in libraries


def test_systemd_accepts_the_units(prefix, tmp_path):
    root = tmp_path / "root"
    shutil.copytree(prefix, root / "usr", symlinks=True)
    shutil.copytree("/lib/systemd/system", root / "lib/systemd/system", symlinks=True)
    units = [f"fencevol-{role}.service" for role in [*ROLES, "libvirt-release"]]
    options = [f"--root={root}", "--man=no", "--recursive-errors=no"]
    result = run_command("systemd-analyze", *options, "verify", *units)
    assert "fencevol" not in result.stdout + result.stderr


def test_no_node_is_ordered_directly_with_a_service(prefix):
    """K1160: its restart after a crash would wait for the stop of that service."""
    for role in [*ROLES, "spare"]:
        path = prefix / f"lib/systemd/system/fencevol-{role}.service"
        units = " ".join(re.findall(r"^(?:Before|After)=(.*)", path.read_text(), re.MULTILINE))
        assert all(unit.endswith(".target") for unit in units.split()), path


def test_postinst_succeeds_in_a_chroot_without_proc(package_path, prefix, tmp_path):
    root = tmp_path / "root"
    for name in ["sysusers.d", "tmpfiles.d"]:
        shutil.copytree(prefix / "lib" / name, root / "usr/lib" / name)
    shutil.copytree(prefix / "libexec", root / "usr/libexec")
    (root / "etc").mkdir()
    run_command("dpkg-deb", "--control", package_path, root / "control")
    programs = ["/bin/sh", "/bin/install", "/bin/mkdir", "/bin/mv", "/bin/systemd-sysusers"]
    programs += ["/bin/systemd-tmpfiles"]
    for path in programs + re.findall(r"(/\S+) \(0x", run_command("ldd", *programs).stdout):
        destination = root / path.lstrip("/")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, destination)
    user_options = [] if os.getuid() == 0 else ["--map-root-user"]
    run_command("unshare", *user_options, f"--root={root}", "/control/postinst", "configure")
    assert "fencevol-clients:" in (root / "etc/group").read_text()
    hook_path = root / "etc/libvirt/hooks/qemu.d/fencevol"
    assert not hook_path.is_symlink() and os.access(hook_path, os.X_OK)


def test_example_configuration_fits_the_units(prefix):
    path = prefix / "share/fencevol/cluster.toml"
    run_command(prefix / "bin/fencevol", "--config", path, "config", "check")
    config = tomllib.loads(path.read_text())
    tmpfiles_text = (prefix / "lib/tmpfiles.d/fencevol.conf").read_text()
    directories = re.findall(r"^d (\S+) +\d+ fencevol ", tmpfiles_text, re.MULTILINE)
    for role in ROLES:
        for node in config[f"{role}s"]:
            assert node["name"].startswith(f"{role}-")
            for key in node.keys() & {"data_directory", "runtime_directory", "nbd_socket"}:
                assert str(Path(node[key]).parent) in directories


def test_commented_keys_of_the_example_configuration_are_valid(prefix, tmp_path):
    text = (prefix / "share/fencevol/cluster.toml").read_text()
    text, key_count = re.subn(r"^# ([\w.]+ = )", r"\1", text, flags=re.MULTILINE)
    assert key_count > 0
    (tmp_path / "cluster.toml").write_text(text)
    run_command(prefix / "bin/fencevol", "--config", tmp_path / "cluster.toml", "config", "check")


def test_example_domain_matches_the_libvirt_schema(prefix):
    run_command("virt-xml-validate", prefix / "share/fencevol/domain.xml", "domain")


@pytest.mark.parametrize("program", ["fencevol", "fencevol-bench"])
def test_manual_and_completion_have_every_command_and_option(prefix, program):
    page = gzip.decompress((prefix / f"share/man/man1/{program}.1.gz").read_bytes()).decode()
    sections = page.replace(r"\-", "-").replace(r"\&", "").split('\n.SS "')
    for (words, options), section in zip(
        list_commands(prefix / "bin" / program), sections, strict=True
    ):
        assert complete_words(prefix, program, *words, "-") == options
        assert [option for option in options if option not in f"--help {section}"] == []
        if words:
            assert section.startswith(f'{program} {" ".join(words)}"')
            assert words[-1] in complete_words(prefix, program, *words[:-1], words[-1][:2])


def test_completion_skips_options_and_their_values(prefix):
    assert complete_words(prefix, "fencevol", "--config", "a.toml", "disk", "cr") == ["create"]
    assert complete_words(prefix, "fencevol", "--config", "") == []


def test_manuals_render_without_warnings(prefix):
    pages = sorted(prefix.glob("share/man/man*/*.gz"))
    assert len(pages) == 3
    for page in pages:
        assert run_command("man", "--warnings", "--local-file", page).stderr == ""
