#!/usr/bin/env python3
"""toggle.py DIR 'OPTIONS' 'K=V ...' ...: rotates the variants every 2 s of one run. The first has all keys."""
import os, re, subprocess, sys, glob, struct, shutil, statistics as st
directory, options, variants = sys.argv[1], sys.argv[2].split(), sys.argv[3:]
parse = lambda v: dict(w.split("=") for w in v.split())
os.makedirs("/dev/shm/tune", exist_ok=True); threads = []; last_mode = None
def pin(mode):
    cpu = 0; load = 23
    for p in glob.glob("/proc/[0-9]*"):
        try:
            c = open(p + "/cmdline").read()
            if directory not in c or "python" in c: continue
            for t in sorted(glob.glob(p + "/task/*")):
                name = open(t + "/comm").read()
                if mode == "0": cpus = range(32)
                elif name.startswith("shard-group"): cpus = [cpu]; cpu += 1
                elif mode == "2": cpus = range(6, 31)
                elif mode == "3": cpus = range(6, 32)
                elif mode == "4": cpus = range(32)
                elif mode == "5" and name.startswith("load-"): cpus = [load]; load += 1
                elif "fencevol-bench" in c: cpus = range(32) if mode == "6" else range(23, 31)
                else: cpus = range(6, 31) if mode == "6" else range(6, 23)
                os.sched_setaffinity(int(os.path.basename(t)), cpus)
        except OSError: pass
def apply(v, running=True):
    global last_mode
    keys = parse(variants[0]) | parse(v)
    for k, x in keys.items():
        f = os.open("/dev/shm/tune/T_" + k, os.O_CREAT | os.O_WRONLY); os.write(f, struct.pack("d", float(x))); os.close(f)
    if running and keys.get("PIN") != last_mode: last_mode = keys["PIN"]; pin(last_mode)
apply(variants[0], False)
p = subprocess.Popen([os.path.dirname(__file__) + "/../bench/run-fleet", directory, "--no-read-back", *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
n = 0; results = {v: [] for v in variants}; log = open("/tmp/r.log", "w")
for line in p.stderr:
    log.write(line)
    if " warm-up " in line: apply(variants[0])
    if m := re.search(r" s  measure.*p50 +([0-9.]+) ms, p99 +([0-9.]+)", line):
        if n % 2: results[variants[n // 2 % len(variants)]].append((float(m[1]), float(m[2]))); apply(variants[(n // 2 + 1) % len(variants)])
        n += 1
shutil.rmtree("/dev/shm/tune"); print(p.stdout.read().split(": ")[-1].strip())
for v, r in results.items(): print(f"  {v}: p50 {st.median(x[0] for x in r):.2f} p99 {st.median(x[1] for x in r):.2f} |", *(f"{x[1]:.1f}" for x in r))
