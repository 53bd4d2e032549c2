#!/usr/bin/env python3
"""trial.py PLAN COUNT runs the next COUNT lines of PLAN. A line is ROW[+veth|+xdp][+perf] [SWITCH=N ...]."""
import sys,os,json,subprocess,tempfile,statistics as st,time,re,collections
E='--skew 0 --burst 1 '
ROWS={'peak':E+'--gateways 2500 --rate 1.5e6','10k':E+'--gateways 10000 --rate 1.5e6','target':'',
'relays':E+'--gateways 2500 --rate 1.5e6 --relays 2','3c':E+'--gateways 2500 --rate 1.5e6 --server-cores 3',
'off':E+'--gateways 2500 --rate 15000','150k':E+'--gateways 2500 --rate 150000','700k':E+'--gateways 2500 --rate 700000','small':E+'--gateways 500 --rate 300000 --server-cores 2'}
RULES=[('idle','do_idle'),('wake','sock_def_readable'),('deliver','net_rx_action'),('wait','sched_yield|sys_ppoll|Waiter'),('send','sys_sendmmsg|sys_sendto'),('recv','sys_recvmmsg|ReceiveXDP'),('tcp','readSession'),('gc','gcBg'),('crypto','crypto/|/proof\\.'),('loop','\\(\\*loop\\)'),('other','')]
plan=[l.split() for l in open(sys.argv[1]) if l.strip()]
turn=os.environ.get('TURN','../turn'); at=int(open(turn).read()) if os.path.exists(turn) else 0
open(turn,'w').write(str(at+int(sys.argv[2])))
for line in plan[at:at+int(sys.argv[2])]:
    row,*opts=line[0].split('+'); d=tempfile.mkdtemp()
    env=dict(os.environ,TRIAL_LOG=d,**{'TRIAL_'+k:v for k,v in (w.split('=') for w in line[1:] if w[0]!='-')})
    cmd='timeout 50 '+os.environ.get('LAB','bin/meridian-lab')+' bench all --json --ranges 0 --duration 2s '+ROWS[row]+' '+' '.join(w for w in line[1:] if w[0]=='-')
    if 'veth' in opts or 'xdp' in opts: cmd+=' --veth'
    if 'xdp' in opts: cmd+=' --server-flag=--xdp=eth0'
    p=subprocess.Popen(cmd.split(),env=env,stdout=subprocess.PIPE,stderr=subprocess.PIPE,text=True)
    logs=lambda:[[list(map(int,l.split())) for l in open(d+'/'+f)] for f in sorted(os.listdir(d))]
    if 'perf' in opts:
        while p.poll() is None and not any(l[0]>2 for f in logs() for l in f): time.sleep(.2)
        time.sleep(2); subprocess.run(f'perf record -q -B -N -e cpu-clock -F 499 -g -C {os.environ.get("PERF_CORES","0-9")} -o {d}.perf -- sleep 1'.split(),capture_output=True)
    out,err=p.communicate()
    try: j=json.loads(out); j['rows'][0]
    except Exception: print(*line,'FAILED',err[-150:]); continue
    for r in j['rows']:
        print(*(line if r is j["rows"][0] else [r["event"]]),f"| {r['p50_ms']:.2f} {r['p99_ms']:.2f} q{r['quiet_p99_ms']:.1f} w{r['worst_ms']:.0f} {r['messages_per_s']/1e3:.0f}k lag {r['lag_p99_ms']:.1f}+{r['read_lag_p99_ms']:.1f} cpu {sum(s['cores'] for s in r['servers']):.2f} e{r['elections']} v{j['violations']}",*[f"{f['value']:.1f}" for f in r.get('figures',[])],end=' ')
    e=max(i for f in logs() for i,l in enumerate(f) if l[0]>2)-1
    print(*['/'.join(str(int(st.median(c))) for c in zip(*f[e-7:e])) for f in logs()])
    if 'perf' in opts:
        t=subprocess.run(f'perf script -i {d}.perf -F ip,sym'.split(),capture_output=True,text=True).stdout
        ss=[s for s in t.split('\n\n') if s.strip()]
        for c in (collections.Counter(next(n for n,x in RULES if re.search(x,s)) for s in ss),collections.Counter(s.split()[1][-22:] for s in ss)):
            print('  ',*[f'{n} {100*k/len(ss):.1f}' for n,k in c.most_common(11)])
