#!/usr/bin/python3
"""Usage: rotate.py "NAME:INDEX=VALUE,... ..." RUN_FLEET_OPTIONS. Rotates the switches of xp.h within one run."""
import glob, mmap, os, re, shutil, statistics, struct, subprocess, sys, time, collections
import numpy as np
root = os.environ.get("XP_ROOT", "/dev/shm/rotate"); xp = root + "/xp"
shutil.rmtree(xp, ignore_errors=True); os.makedirs(xp); os.environ["XP_DIR"] = xp
with open(xp + "/flags", "wb") as f: f.write(bytes(4096))
flags = mmap.mmap(os.open(xp + "/flags", os.O_RDWR), 4096)
variants = [(w.split(":")[0], dict(map(int, p.split("=")) for p in w.split(":")[1].split(",") if p)) for w in sys.argv[1].split()]
flags[:256] = struct.pack("64i", *[variants[-1][1].get(i, 0) for i in range(64)])
def pids(role): return [int(open(p).read()) for p in sorted(glob.glob(f"{root}/f/{role}-*/pid"))]
def usage():
    r = [time.monotonic()]
    for role in ("host", "target"):
        run = wait = 0
        for pid in pids(role):
            for p in glob.glob(f"/proc/{pid}/task/*/schedstat"):
                try: a = open(p).read().split(); run += int(a[0]); wait += int(a[1])
                except OSError: pass
        r += [run / 1e9, wait / 1e9]
    return np.array(r)
shared = None; perf = []
def select(values):
    global shared
    flags[:256] = struct.pack("64i", *[values.get(i, 0) for i in range(64)])
    if True:
        hosts = pids("host"); shared = shared or sorted(os.sched_getaffinity(hosts[0]))
        for i, pid in enumerate(hosts):
            os.sched_setaffinity(pid, shared[i * values[20] % len(shared):][:values[20]] if 20 in values else shared + ([] if values.get(4) else [c for c in (shared[0] // 2 - 1, shared[0] - 1) if c >= 0]))
    if values.get(21) and not perf:
        perf.append(subprocess.Popen(f"perf record -q -a -k CLOCK_BOOTTIME -F 5000 -o {xp}/perf.data -- sleep 1.2", shell=True, stderr=subprocess.DEVNULL))
run = subprocess.Popen([os.path.dirname(os.path.abspath(__file__)) + "/../bench/run-fleet", root + "/f", "--no-read-back", "--interval", "0.5", *sys.argv[2:]], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
rows = collections.defaultdict(list); cpu = collections.defaultdict(list); step = -1; tail = []
for line in run.stderr:
    tail.append(line)
    m = re.search(r"s  measure .*p50 +([\d.]+) ms, p99 +([\d.]+)", line)
    if not m: continue
    name = variants[step // 3 % len(variants)][0]
    if step >= 0 and step % 3: rows[name].append((float(m[1]), float(m[2])))
    if step % 3 == 2:
        if step > 0: d = usage() - before; cpu[name].append(d[1:] / d[0])
        select(variants[(step + 1) // 3 % len(variants)][1]); before = usage()
    step += 1
out = run.stdout.read(); run.wait()
if run.returncode: print("".join(tail[-6:])[-600:])
print(re.sub(r"_saved_write_p99|_p99|MB/s=\d+ |dropped=0 |^\S+ \S+ ", "", out).strip())
for l in tail:
    if re.match(r"  (write|flush) ", l): print(" ".join(l.split()[i] for i in (0, 3, 5)), end="; ")
print()
for name, r in rows.items():
    print(name, len(r), "%.2f/%.2f" % tuple(np.median(r, axis=0)), "mean%.2f min%.2f" % (np.mean(r, axis=0)[1], np.min(r, axis=0)[1]), "h%.1f w%.1f t%.1f w%.2f" % tuple(np.median(cpu[name], axis=0)) if cpu[name] else "")
def load(pattern):
    a = [np.fromfile(p, np.int64).reshape(-1, 8) for p in glob.glob(f"{xp}/trace.{pattern}")]
    return [x[(x[:, 0] != 0) & (np.abs(x[:, 2:]) < 1e10).all(1)] for x in a]
def q(x): return "/".join("%.0f" % (v / 1e3) for v in np.percentile(x, [50, 90, 99]))
if load("shard*"):
    t = np.concatenate(load("shard*")); h = np.concatenate(load("fencevol*")); c = h[h[:, 0] == 2]; h = h[h[:, 0] == 1]
    print("rtt", q(c[:, 2]), "inside", q(c[:, 3]), "transit", q(c[:, 2] - c[:, 3]), "byshard", [int(np.percentile(c[c[:, 4] == s, 3], 99) / 1e3) for s in sorted(set(c[:, 4]))], np.bincount(c[:, 4]))
    for name, x in (("target", t), ("host", h)):
        total = x[:, 3:].sum(1)
        for lo, hi in ((0, 100), (100, 300), (300, 1000), (1000, 1e9)):
            s = x[(total >= lo * 1e3) & (total < hi * 1e3)]
            if len(s): print(name, f">{lo} n={len(s)} {100 * s[:, 3:].sum() / total.sum():.0f}% idle,cqe,timer,submit,out=", *(s[:, 3:].mean(0) / 1e3).astype(int))
    if perf:
        perf[0].wait()
        text = subprocess.run(f"perf script -i {xp}/perf.data -F comm,tid,time,ip,sym --ns", shell=True, capture_output=True, text=True).stdout
        turns = {int(p.rsplit(".")[-1]): (lambda x: x[x[:, 0] == 1])(np.fromfile(p, np.int64).reshape(-1, 8)) for p in glob.glob(f"{xp}/trace.shard*")}
        starts = {k: np.ascontiguousarray(v[:, 1]) for k, v in turns.items()}
        count = collections.defaultdict(collections.Counter)
        for l in text.splitlines():
            m = re.match(r"\s*(\S+)\s+(\d+)\s+([\d.]+):\s+\S+ (.*)", l)
            if not m: continue
            sym = m[4].replace("fencevol::", "").replace("(anonymous namespace)::", "")[-18:]
            if int(m[2]) in turns:
                now = int(float(m[3]) * 1e9); row = turns[int(m[2])][starts[int(m[2])].searchsorted(now) - 1]; total = row[3:].sum()
                if now <= row[1] + total: count["long" if total > 300e3 else "short"][sym] += 1
            elif m[1] == "fencevol": count["host"][sym] += 1
        for name, k in count.items(): print(name, k.total(), " ".join(f"{s}={100 * n / k.total():.0f}" for s, n in k.most_common(int(os.environ.get("XP_TOP", 10)))))
shutil.rmtree(xp)
