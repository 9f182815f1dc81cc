#!/usr/bin/env python3
"""run.py [-n COUNT] 'KEY=VALUE --option ...' ...: with -n, each call runs the next COUNT variants."""
import os, re, subprocess, sys, threading, time, glob
args = sys.argv[1:]
if args[0] == "-n":
    count, args = int(args[1]), args[2:]
    index = int(open("/tmp/variant").read()) if os.path.exists("/tmp/variant") else 0
    open("/tmp/variant", "w").write(str(index + count))
    args = args[index:index + count]
root = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
def pin(directory, mode):
    cpu = 0
    for p in glob.glob("/proc/[0-9]*"):
        try:
            c = open(p + "/cmdline").read()
            if directory not in c or "python" in c: continue
            for t in sorted(glob.glob(p + "/task/*")):
                if open(t + "/comm").read().startswith("shard-group"): cpus = [cpu]; cpu += 1
                elif mode == "2": cpus = range(6, 31)
                elif "fencevol-bench" in c: cpus = range(23, 31)
                else: cpus = range(6, 23)
                os.sched_setaffinity(int(os.path.basename(t)), cpus)
        except OSError: pass
for variant in args:
    keys = dict(w.split("=") for w in variant.split() if w[0].isupper())
    options = [w for w in variant.split() if not w[0].isupper()]
    directory = "/dev/shm/fleet-run" if "MEM" in keys else "/var/tmp/fleet-run"
    time.sleep(float(keys.get("REST", 0)))
    env = dict(os.environ, **{"T_" + k: v for k, v in keys.items()})
    p = subprocess.Popen([root + "/bench/run-fleet", directory, "--no-read-back", *options], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    io = []; log = []; pinned = False
    for line in p.stderr:
        log.append(line)
        if len(log) % 5 == 0 and " s  " in line: io.append((time.time(), int(open("/sys/block/vda/stat").read().split()[6])))
        if "PIN" in keys and not pinned and " warm-up " in line: pinned = True; pin(directory, keys["PIN"])
    open("/tmp/r.log", "w").write("".join(log))
    t = [float(m) for m in re.findall(r" s  (?:warm-up|measure).*p99 +([0-9.]+)", "".join(log))]
    print(f"[{variant}]", p.stdout.read().split(": ")[-1].strip() or "".join(log[-3:]))
    print("   prefill", sum(" prefill " in l for l in log), "s; median/max p99 per 10 s:", " ".join(f"{sorted(t[i:i+10])[len(t[i:i+10])//2]:.1f}/{max(t[i:i+10]):.0f}" for i in range(0, len(t), 10)), flush=True)
    print("   MB/s per 5 s:", *(int((b[1] - a[1]) / 1953 / (b[0] - a[0])) for a, b in zip(io, io[1:])), flush=True)
    p.wait()
