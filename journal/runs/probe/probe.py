#!/usr/bin/env python3
"""probe.py LAB SERVER_CORES SECONDS PERF_SECONDS FLAGS...: runs 'bench all' from a build with the
probe. It watches the first SECONDS of the steady state, and profiles the PERF_SECONDS after them."""
import collections, glob, os, re, shutil, struct, subprocess, sys, tempfile, time

lab, cores, seconds, perf_seconds = sys.argv[1], *map(int, sys.argv[2:5])
d = tempfile.mkdtemp(dir="/dev/shm")
env = dict(os.environ, PROBE_DIR=d, GODEBUG="gctrace=1")
run = subprocess.Popen([lab, "bench", "all", *sys.argv[5:]], env=env, stderr=subprocess.DEVNULL,
                       stdout=open(d + "/out", "w"))
mine = sorted(os.sched_getaffinity(0))
servers = mine[:cores]
os.sched_setaffinity(0, [mine[cores]])
while not os.path.exists(d + "/moments") and run.poll() is None:
    time.sleep(0.1)
time.sleep(2)
pids = sorted(int(f.split("-")[-1]) for f in glob.glob(d + "/samples-*"))
pids = [p for p in pids if os.path.exists(f"/proc/{p}")]
logs = [open(f"/proc/{p}/fd/2") for p in pids]

def jiffies():
    rows = [l.split() for l in open("/proc/stat") if re.match(r"cpu\d", l)]
    return [list(map(int, rows[c][1:9])) for c in servers]

def threads(p):
    return {t: list(map(int, open(t).read().split())) for t in glob.glob(f"/proc/{p}/task/*/schedstat")}

def written(p):
    return int(re.search(r"\nwrite_bytes: (\d+)", open(f"/proc/{p}/io").read())[1])

began, before, stolen = time.time(), [(threads(p), written(p)) for p in pids], []
first = last = jiffies()
while time.time() < began + seconds:
    time.sleep(0.1)
    now = jiffies()
    stolen.append((time.time(), 10 * max(a[7] - b[7] for a, b in zip(now, last))))
    last = now
ended = time.time()
out = []
total = [sum(a[i] - b[i] for a, b in zip(last, first)) for i in range(8)]
out.append("server cores, %: " + " ".join(f"{n} {100*t/sum(total):.1f}" for n, t in
           zip("user nice system idle iowait irq softirq steal".split(), total)))
for p, (old, wrote) in zip(pids, before):
    new = threads(p)
    ran, queued = (sum(v[i] - old.get(t, [0, 0])[i] for t, v in new.items()) / 1e9 / seconds for i in (0, 1))
    out.append(f"member: ran {ran:.2f} cores, queued {queued:.2f}, wrote {(written(p)-wrote)/seconds/1e3:.0f} kB/s")
if perf_seconds:
    workers = subprocess.getoutput(f"pgrep -P {run.pid} -f 'bench worker'").split()
    subprocess.run(f"perf record -q -a -g -e cpu-clock -F 149 -o {d}/perf -- sleep {perf_seconds}", shell=True)
collections_ = []
for member, (p, log) in enumerate(zip(pids, logs)):
    born = struct.unpack("q", open(f"{d}/samples-{p}", "rb").read(8))[0] / 1e6
    for m in re.finditer(r"gc \d+ @([\d.]+)s \d+%: ([\d.]+)\+([\d.]+)\+([\d.]+) ms", log.read()):
        at, a, b, c = map(float, m.groups())
        if began <= born + at <= ended:
            collections_.append((born + at, born + at + (a + b + c) / 1e3, "abcde"[member], max(a, c)))
run.wait()
os.sched_setaffinity(0, mine)
print(open(d + "/out").read() + "\n".join(out))

rows = []
for member, p in enumerate(pids):
    for r in struct.iter_unpack("qiiii", open(f"{d}/samples-{p}", "rb").read()):
        if r[0] == 0 or r[0] > ended * 1e6:
            break
        if r[0] >= began * 1e6:
            rows.append(r + (member,))
moments = [list(map(float, l.split())) for l in open(d + "/moments")]
moments = [m for m in moments if began <= m[0] / 1e3 <= ended - 0.1]
def collecting(a, b): return "".join(c[2] for c in collections_ if c[0] < b and c[1] > a)
def steal(a, b): return max([s for t, s in stolen if a < t < b + 0.1], default=0)
disturbed = {int(m[0] / 1e3) + k for m in moments if m[2] > 100 for k in (-1, 0, 1)}
calm = [r for r in rows if r[0] // 10**6 not in disturbed]
print(f"outside spells ({100*len(calm)//len(rows)}% of samples), ms: p50 p90 p99 last")
for i, name in enumerate(["in socket", "held for poll", "quorum check", "until sent"], 1):
    v = sorted(r[i] for r in calm) or [0]
    print(name, *(v[int(q * (len(v) - 1))] / 1e3 for q in (.5, .9, .99, 1)), f"mean {sum(v)/len(v)/1e3:.2f}")
for name in "abcde"[:len(pids)]:
    print("collections", name, *(f"{c[0]-began:.1f}s:{1e3*(c[1]-c[0]):.0f}/{c[3]:.0f}" for c in collections_ if c[2] == name))
groups = collections.defaultdict(list)
for m in moments:
    t = m[0] / 1e3
    groups["gc" if collecting(t, t + .1) else "no gc", "steal" if steal(t, t + .1) >= 20 else "no steal"].append(m)
for k, g in sorted(groups.items()):
    print(*k, len(g), "moments: median p99", sorted(m[1] for m in g)[len(g) // 2], "over 100 ms", sum(m[2] > 100 for m in g))
spells = []
for m in moments:
    if m[2] > 100:
        if not spells or m[0] > spells[-1][-1][0] + 300:
            spells.append([])
        spells[-1].append(m)
print(len(spells), "spells over 100 ms")
for s in sorted(spells, key=lambda s: -max(m[2] for m in s))[:8]:
    a, b = s[0][0] / 1e3 - s[0][2] / 1e3, s[-1][0] / 1e3 + .1
    inside = [r for r in rows if a * 1e6 <= r[0] <= b * 1e6]
    most = lambda i: "/".join(str(max([r[i] for r in inside if r[5] == k], default=0) // 1000) for k in range(len(pids)))
    print(f"at {a-began:.1f} for {b-a:.1f}s max {max(m[2] for m in s):.0f} gc '{collecting(a-.1, a+.2)}' steal {steal(a-.1, a+.2)}",
          f"genlag {max(m[5] for m in s):.0f} extras {100*sum(m[4] for m in s)/sum(m[3] for m in s):.0f}% socket {most(1)} check {most(3)}")

KINDS = [("idle", r"default_idle|pv_native_safe_halt|do_idle"), ("collector", r"gcBgMark|gcAssist|bgsweep|bgscav|gcDrain"),
         ("disk", r"ext4|fsync|pebble"), ("udp send", r"sys_sendmmsg|sys_sendto"), ("udp receive", r"sys_recvmmsg|sys_recvfrom"),
         ("loop waits", r"udp\.\(\*Waiter"), ("loop cipher", r"(?s)gcm.*loop\)\.run"), ("loop", r"frontend\.\(\*loop\)\.run"),
         ("tcp send", r"tcp_sendmsg"), ("tcp receive", r"tcp_recvmsg"), ("epoll", r"epoll_p?wait"),
         ("go scheduler", r"runtime\.(schedule|findRunnable|futex|sysmon|mcall|wakep)"),
         ("placement and grpc", r"placement|grpc|pdext"), ("client and generator", r"worker\)\.run"),
         ("connections and lookups", r"fastlane|frontend\.|client\.")]
if perf_seconds:
    shares = {"members": collections.Counter(), "workers": collections.Counter()}
    text = subprocess.run(f"perf script -i {d}/perf -F pid,cpu,ip,sym --no-inline", shell=True, capture_output=True, text=True).stdout
    for stack in text.split("\n\n"):
        m = re.match(r"\s*(-?\d+)\s+\[(\d+)\]", stack)
        who = m and ("members" if int(m[2]) in servers else "workers" if m[1] in workers else None)
        if who:
            shares[who][next((k for k, r in KINDS if re.search(r, stack)), "other")] += 1
    for who, c in shares.items():
        print(who, "%:", ", ".join(f"{k} {100*n/c.total():.1f}" for k, n in c.most_common()))
shutil.rmtree(d)
