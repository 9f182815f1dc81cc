#!/usr/bin/python3
"""Draws the plots of docs/ from the results of `fencevol-bench --json`.

  bench/plot_results.py extract-timeline scenario.json > timeline.json
  bench/plot_results.py timeline timeline.json failover.svg
  bench/plot_results.py extract-latency LABEL run.json... >> latency.csv
  bench/plot_results.py latency latency.csv latency.svg
  bench/plot_results.py extract-scaling LABEL steps.jsonl... >> scaling.csv
  bench/plot_results.py scaling scaling.csv scaling.svg

An extract is under 2,000 characters, so it can be kept beside its plot. Only drawing needs
python3-matplotlib.
"""

import argparse
import csv
import json
import math
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

Json = dict[str, Any]

MAX_POINT_COUNT = 130
SECONDS_BEFORE_FAULT = 1.0
SECONDS_AFTER_LAST_EVENT = 1.5
PERCENTILES = ("p50", "p99", "p99.9")
LINEARITY_TARGET = 0.85
SCENARIO_DETAIL = "by the scenario"
# Each shard has its own event of these kinds. Only the last is drawn.
COMPLETION_KINDS = ("failover", "in_sync", "fenced")


def round_latency(milliseconds: float) -> float:
    rounded = float(f"{milliseconds:.2g}")
    return int(rounded) if rounded.is_integer() else rounded


def select_events(events: list[Json]) -> list[tuple[float, str]]:
    """Returns the time and the label of the scenario's actions and of the main events."""
    selected = [
        (event["seconds"], f"{event['kind']} {event['subject']}")
        for event in events
        if event["detail"] == SCENARIO_DETAIL
    ]
    selected += [
        (event["seconds"], event["kind"]) for event in events if event["kind"] == "hand_over"
    ]
    for kind in COMPLETION_KINDS:
        if times := [event["seconds"] for event in events if event["kind"] == kind]:
            selected.append((max(times), kind))
    return sorted(selected)


def merge_intervals(intervals: list[Json]) -> tuple[int, int, float]:
    """Returns thousands of operations and of saved writes per second, and the highest p99."""
    seconds = sum(interval["seconds"] for interval in intervals) or math.inf
    operation_count = sum(interval["achieved_rate"] * interval["seconds"] for interval in intervals)
    latencies = [interval["latency_ms"].get("saved_write") for interval in intervals]
    saved_writes = [latency for latency in latencies if latency]
    return (
        round(operation_count / seconds / 1000),
        round(sum(latency["count"] for latency in saved_writes) / seconds / 1000),
        round_latency(max((latency["p99"] for latency in saved_writes), default=0)),
    )


def extract_timeline(result: Json) -> Json:
    """Reduces a scenario's result to evenly spaced points. Times count from the first event."""
    events = select_events(result.get("events", []))
    if not events:
        sys.exit("the result has no events; expected that of a scenario that has passed")
    fault_time = events[0][0]
    length = events[-1][0] + SECONDS_AFTER_LAST_EVENT - fault_time + SECONDS_BEFORE_FAULT
    usual_interval = statistics.median(interval["seconds"] for interval in result["timeline"])
    step = math.ceil(100 * max(length / MAX_POINT_COUNT, 2 * usual_interval)) / 100
    buckets: dict[int, list[Json]] = defaultdict(list)
    for interval in result["timeline"]:
        offset = interval["end_seconds"] - interval["seconds"] / 2 - fault_time
        offset += SECONDS_BEFORE_FAULT
        if 0 <= offset < length and interval["offered_rate"] > 0:
            buckets[int(offset / step)].append(interval)
    first_index = min(buckets)
    points = [merge_intervals(buckets[index]) for index in range(first_index, max(buckets) + 1)]
    return {
        "name": result["name"],
        "first_seconds": round((first_index + 0.5) * step - SECONDS_BEFORE_FAULT, 3),
        "step_seconds": step,
        "kilo_operations": [point[0] for point in points],
        "kilo_saved_writes": [point[1] for point in points],
        "p99_ms": [point[2] for point in points],
        "events": [[round(time - fault_time, 2), label] for time, label in events],
    }


def extract_latency(label: str, result: Json) -> list[str]:
    """Returns the label, the achieved ops/s and the saved write's PERCENTILES in ms."""
    phase = result["phases"][0]
    latency = phase["latency_ms"]["saved_write"]
    percentiles = [f"{latency[name]:.3f}" for name in PERCENTILES]
    return [label, f"{phase['achieved_rate']:.0f}", *percentiles]


def create_figure(row_count: int, column_count: int, **options: Any) -> tuple[Any, Any]:
    import matplotlib

    matplotlib.use("svg")
    from matplotlib import pyplot

    # Text stays text, which keeps the file small, and identifiers do not change between runs.
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "fencevol", "font.size": 9})
    figure, axes = pyplot.subplots(row_count, column_count, layout="constrained", **options)
    for axis in axes:
        axis.grid(linewidth=0.3)
    return figure, axes


def set_latency_scale(axis: Any) -> None:
    axis.set_yscale("log")
    axis.yaxis.set_major_formatter("{x:g}")
    axis.minorticks_off()


def mark_events(events: list[Any], axes: Any) -> None:
    previous_label = None
    label_spacing = 0.025 * (axes[0].get_xlim()[1] - axes[0].get_xlim()[0])
    label_seconds = -math.inf
    for seconds, label in events:
        for axis in axes:
            axis.axvline(seconds, color="gray", linewidth=0.6, linestyle="--")
        if label != previous_label:
            transform = axes[0].get_xaxis_transform()
            label_seconds = max(seconds, label_seconds + label_spacing)
            axes[0].text(label_seconds, 1.03, label, transform=transform, rotation=90, ha="center")
        previous_label = label


def draw_timeline(timeline: Json) -> Any:
    figure, axes = create_figure(2, 1, sharex=True, figsize=(8, 5))
    rate_axis, latency_axis = axes
    times = [
        timeline["first_seconds"] + index * timeline["step_seconds"]
        for index in range(len(timeline["p99_ms"]))
    ]
    rate_axis.plot(times, timeline["kilo_operations"], label="reads and writes")
    rate_axis.plot(times, timeline["kilo_saved_writes"], label="saved writes")
    rate_axis.set(ylabel="1,000 per second", ylim=(0, None))
    rate_axis.legend(loc="center right")
    latency_axis.plot(times, [value or math.nan for value in timeline["p99_ms"]], color="C1")
    latency_axis.set(xlabel="seconds after the fault", ylabel="saved write p99, ms")
    set_latency_scale(latency_axis)
    mark_events(timeline["events"], axes)
    return figure


def draw_latency(rows: list[list[str]]) -> Any:
    figure, axes = create_figure(1, len(PERCENTILES), sharey=True, figsize=(8, 3.2))
    points_by_label: dict[str, list[list[float]]] = defaultdict(list)
    for label, *numbers in rows:
        points_by_label[label].append([float(number) for number in numbers])
    for label, points in points_by_label.items():
        rates, *latencies = zip(*sorted(points))
        for axis, values in zip(axes, latencies):
            axis.plot([rate / 1000 for rate in rates], values, marker=".", label=label)
    for axis, name in zip(axes, PERCENTILES):
        axis.set(title=name, xlabel="achieved 1,000 ops/s", xlim=(0, None))
        set_latency_scale(axis)
    axes[0].set_ylabel("saved write, ms")
    axes[0].legend()
    return figure


def extract_scaling(label: str, lines: list[str]) -> list[tuple[str, int, int]]:
    """Returns a row for each series of steps in one run of bench/machines.

    A row has the label, the number of pairs, and the highest sustained rate.
    """
    rows = []
    for name, suffix in [("load", ""), ("balanced load", " after pair balance")]:
        if steps := [step for step in map(json.loads, lines) if step["name"] == name]:
            rate = max((step["rate"] for step in steps if step["is_sustained"]), default=0)
            rows.append((label + suffix, len(steps[0]["machines"]["target"]) // 2, rate))
    return rows


def draw_scaling(rows: list[list[str]]) -> Any:
    figure, (rate_axis, ratio_axis) = create_figure(1, 2, figsize=(9, 3.4))
    series: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for label, pair_count, rate in sorted(rows, key=lambda row: (row[0], int(row[1]))):
        series[label][int(pair_count)].append(int(rate) / 1000)
    for index, (label, rates_by_count) in enumerate(series.items()):
        counts, color = list(rates_by_count), f"C{index}"
        linear_rates = [statistics.mean(rates_by_count[1]) * count for count in counts]
        for axis, divisors in [(rate_axis, [1.0] * len(counts)), (ratio_axis, linear_rates)]:
            means = []
            for count, divisor in zip(counts, divisors):
                values = [rate / divisor for rate in rates_by_count[count]]
                axis.plot([count] * len(values), values, ".", color=color, alpha=0.4)
                means.append(statistics.mean(values))
            axis.plot(counts, means, color=color, label=label)
            axis.set(xlabel="pairs", xticks=counts)
    ratio_axis.axhline(LINEARITY_TARGET, linestyle="--", color="gray")
    rate_axis.set(ylabel="1,000 ops/s without a backlog", ylim=(0, None))
    ratio_axis.set(ylabel=f"fraction of linear; the goal is {LINEARITY_TARGET}", ylim=(0, None))
    ratio_axis.legend(loc="lower left")
    return figure


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    command = commands.add_parser("extract-timeline", help="print the points of a scenario")
    command.add_argument("result", type=Path, help="from a scenario with --interval 0.02")
    command = commands.add_parser("extract-latency", help="print one CSV row for each run")
    command.add_argument("label", help="the version; each label is one line of the plot")
    command.add_argument("results", type=Path, nargs="+")
    command = commands.add_parser("extract-scaling", help="print CSV rows for each cluster")
    command.add_argument("label")
    command.add_argument("results", type=Path, nargs="+")
    subjects = {
        "timeline": "saved writes against time",
        "latency": "saved writes against the achieved rate",
        "scaling": "the sustained rate against the number of pairs",
    }
    for name, subject in subjects.items():
        command = commands.add_parser(name, help=f"plot {subject}")
        command.add_argument("extract", type=Path, help=f"the output of extract-{name}")
        command.add_argument("svg", type=Path)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "extract-timeline":
        timeline = extract_timeline(json.loads(arguments.result.read_text()))
        print(json.dumps(timeline, separators=(",", ":")))
    elif arguments.command == "extract-latency":
        csv.writer(sys.stdout, lineterminator="\n").writerows(
            extract_latency(arguments.label, json.loads(path.read_text()))
            for path in arguments.results
        )
    elif arguments.command == "extract-scaling":
        csv.writer(sys.stdout, lineterminator="\n").writerows(
            row
            for path in arguments.results
            for row in extract_scaling(arguments.label, path.read_text().splitlines())
        )
    else:
        text = arguments.extract.read_text()
        if arguments.command == "timeline":
            figure = draw_timeline(json.loads(text))
        else:
            draw_rows = draw_latency if arguments.command == "latency" else draw_scaling
            figure = draw_rows([row for row in csv.reader(text.splitlines()) if row])
        figure.savefig(arguments.svg, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
