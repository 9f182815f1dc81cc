#!/usr/bin/python3
"""Throwaway: run.py TRACE_SECONDS VARIANTS run-fleet-arguments. Traces 2 s from each of the given seconds of load; rotates switches each second."""
import collections, glob, mmap, os, re, shutil, statistics, struct, subprocess, sys, time
directory = "/dev/shm/perf-experiment"
shutil.rmtree(directory, ignore_errors=True); os.makedirs(directory)
open(directory + "/switches", "wb").write(bytes(4096))
file = open(directory + "/switches", "r+b"); switches = mmap.mmap(file.fileno(), 4096)
def set_switch(index, value): struct.pack_into("i", switches, 4 * index, value)
trace_seconds = [int(word) for word in sys.argv[1].split(",") if word]
variants = sys.argv[2].split(";")
def sample():
    totals = collections.defaultdict(lambda: [0, 0, 0, 0, 0])
    for path in glob.glob(sys.argv[3] + "/*/pid"):
        role = path.split("/")[-2].split("-")[0]
        for task in glob.glob(f"/proc/{open(path).read().strip()}/task/*"):
            try:
                name = re.sub(r"[-\d]+$", "", open(task + "/comm").read().strip()); fields = open(task + "/stat").read().split(")")[1].split(); wait = int(open(task + "/schedstat").read().split()[1])
            except OSError: continue
            for index, value in enumerate((1, int(fields[11]) / 100, int(fields[12]) / 100, wait / 1e9)): totals[role, name][index] += value
    return time.monotonic(), totals
def read_disk(): return time.monotonic(), [int(word) for word in open("/sys/block/vda/stat").read().split()], int(open("/proc/stat").read().split()[8])
process = subprocess.Popen(["bench/run-fleet", *sys.argv[3:]], stderr=subprocess.PIPE, text=True, env={**os.environ, "FENCEVOL_EXPERIMENT": directory})
second, results, variant, last = 0, collections.defaultdict(list), None, read_disk()
for line in process.stderr:
    match = re.search(r"(warm-up|measure) +(\d+) ops/s.*p50 +([\d.]+) ms, p99 +([\d.]+)", line)
    if not match:
        if "prefill" not in line and "write-back" not in line: print(line, end="")
        continue
    second += 1
    now = read_disk(); span = now[0] - last[0]; delta = [(b - a) / span for a, b in zip(last[1], now[1])]
    figures = (float(match[3]), float(match[4]), delta[4], delta[6] * 512 / 1e6, delta[15], delta[9] / 10, (now[2] - last[2]) / 100 / span); last = now
    print(second, match[1], match[2], variant, "p50 %.2f p99 %.2f writes %.0f MB/s %.0f flushes %.0f busy%% %.0f steal %.2f" % figures, flush=True)
    if match[1] == "measure" and variant is not None: results[variant].append(figures)
    variant = variants[second % len(variants)]
    values = dict(map(int, pair.split("=")) for pair in variant.split(",") if pair)
    for index in range(1, 32): set_switch(index, values.get(index, 0))
    if second in trace_seconds: first = sample(); set_switch(0, second)
    if second - 3 in trace_seconds:
        set_switch(0, 0); end, totals = sample()
        for key, values in totals.items():
            user, system, wait = ((b - a) / (end - first[0]) for a, b in zip(first[1][key][1:4], values[1:4]))
            if user + system > 0.02: print("  ", key, f"threads {values[0]} user {user:.2f} system {system:.2f} run queue {wait:.2f}")
for variant, rows in results.items():
    print(f"{variant:24} n={len(rows)}", "p50 %.2f p99 %.2f writes %.0f MB/s %.0f flushes %.0f busy%% %.0f steal %.2f" % tuple(map(statistics.median, zip(*rows))))
