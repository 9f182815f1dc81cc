"""Runs the commands of docs/guide/backups.md and of other guides."""

import re
import subprocess
from pathlib import Path

from harness import FENCEVOL, REPOSITORY, Cluster, run_command
from manual import replace_socket_path


def read_guide_script(page: str, index: int) -> str:
    text = (REPOSITORY / f"docs/guide/{page}.md").read_text()
    return str(re.findall(r"```sh\n(.*?)```", text, re.DOTALL)[index])


def run_guide_script(cluster: Cluster, script: str, directory: Path) -> None:
    script = replace_socket_path(script, cluster.hosts[1].socket_path)
    prologue = 'program=$1 config=$2; fencevol() { "$program" "$@" --config "$config"; }'
    arguments = [FENCEVOL, cluster.config_path]
    subprocess.run(["sh", "-ec", f"{prologue}\n{script}", "sh", *arguments], cwd=directory,
                   check=True)


def run_manual_step(
    cluster: Cluster, disk: str, step_index: int, directory: Path, keeps_snapshots: bool = False
) -> None:
    script = read_guide_script("backups", step_index).replace("vm-1@", f"{disk}@")
    if keeps_snapshots:
        script = script.replace("fencevol snapshot delete", "true")
    run_guide_script(cluster, script, directory)


def copy_through_pipe(cluster: Cluster, snapshot: str, disk: str, *export_options: str) -> None:
    script = ('"$0" --config "$1" snapshot export "${@:3}" |'
              ' "$0" --config "$1" snapshot import "$2"')
    run_command("bash", "-o", "pipefail", "-c", script, FENCEVOL, cluster.config_path, disk,
                snapshot, *export_options)
