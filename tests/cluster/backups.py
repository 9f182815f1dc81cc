"""Runs the commands of docs/guide/backups.md."""

import re
import subprocess
from pathlib import Path

from harness import FENCEVOL, REPOSITORY, Cluster, run_command
from manual import replace_socket_path


def run_manual_step(
    cluster: Cluster, disk: str, step_index: int, directory: Path, keeps_snapshots: bool = False
) -> None:
    text = (REPOSITORY / "docs/guide/backups.md").read_text()
    script = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)[step_index]
    script = replace_socket_path(script.replace("vm-1@", f"{disk}@"), cluster.hosts[1].socket_path)
    if keeps_snapshots:
        script = script.replace("fencevol snapshot delete", "true")
    prologue = 'program=$1 config=$2; fencevol() { "$program" "$@" --config "$config"; }'
    arguments = [FENCEVOL, cluster.config_path]
    subprocess.run(["sh", "-ec", f"{prologue}\n{script}", "sh", *arguments], cwd=directory,
                   check=True)


def copy_through_pipe(cluster: Cluster, snapshot: str, disk: str, *export_options: str) -> None:
    script = ('"$0" --config "$1" snapshot export "${@:3}" |'
              ' "$0" --config "$1" snapshot import "$2"')
    run_command("bash", "-o", "pipefail", "-c", script, FENCEVOL, cluster.config_path, disk,
                snapshot, *export_options)
