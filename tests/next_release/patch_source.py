#!/usr/bin/python3
"""Usage: patch_source.py NAME OUTPUT. Writes src/NAME as it is in fencevol-next.

That program has wire version 7, with a new field in the monitors' answers to heartbeats.
"""

import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"

# For each file, a text that occurs once in it, and its replacement.
PATCHES = {
    "base/wire_version.h": ("max_wire_version = 6;", "max_wire_version = 7;"),
    "cluster/heartbeat.h": (
        "};\n\nstruct HeartbeatRejection",
        "Since<7, std::string> monitor_name;\n};\n\nstruct HeartbeatRejection",
    ),
    "monitor/heartbeat_server.cpp": (
        "const HeartbeatAcknowledgement acknowledgement = observer_.on_heartbeat(heartbeat);",
        """HeartbeatAcknowledgement acknowledgement = observer_.on_heartbeat(heartbeat);
        if (history_.get_view() && history_.get_view()->wire_level >= 7) {
          acknowledgement.monitor_name.emplace(context_.node.name);
        }""",
    ),
    "cluster/heartbeat_client.cpp": (
        "handle_acknowledgement(monitor, acknowledgement);",
        """static std::atomic<bool> has_logged = false;
        if (acknowledgement.monitor_name && !has_logged.exchange(true)) {
          log_info("received a field of wire version 7 from {}", *acknowledgement.monitor_name);
        }
        handle_acknowledgement(monitor, acknowledgement);""",
    ),
}


def main(name: str, output_path: str) -> None:
    text = (SOURCE_DIRECTORY / name).read_text()
    if name in PATCHES:
        old_text, new_text = PATCHES[name]
        if text.count(old_text) != 1:
            sys.exit(f"{name} has {text.count(old_text)} occurrences of {old_text!r}; expected 1")
        text = text.replace(old_text, new_text)
    Path(output_path).parent.mkdir(parents=True, exist_ok=True)
    Path(output_path).write_text(text)


if __name__ == "__main__":
    main(*sys.argv[1:])
