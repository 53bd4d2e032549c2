#!/usr/bin/env bash
# With `nodekit`, a link that is cut during a copy stalls the repair for over 10 minutes.
# CONTROL=1 leaves the cut out.
. "$(dirname "$0")/../lib.sh"
tool example-engine ./examples/engine

engine() { host $1; start $1 example-engine -data $1 -listen "${ip[$1]}:20160" -labels rack=$1 -fill 2000000; }
range() { meridian range list --json | jq -er ".[0] | $1"; }
hostOf() { local s at; at=$(meridian node list --json | jq -r ".[] | select(.id == $1) | .addr"); for s in s{1..4}; do [[ $at == "${ip[$s]}":* ]] && echo $s; done; :; }

cluster 3 0
meridian settings set merge_bytes=0 repair_wait=4s rack_wait=4s >/dev/null || broken settings
for s in s1 s2 s3; do engine $s; done
within 60 range '.replicas | length == 3' && within 30 healthy || broken "never HEALTHY"
meridian pause >/dev/null || broken pause
engine s4
within 30 eval 'meridian status | grep -q "^Storage  *4 nodes"' || broken "s4 has not joined"
leads=$(hostOf "$(range .leader)") dead=$(range '.leader as $l | [.replicas[].node | select(. != $l)][0]')
control || drop $leads s4 quota over 500 kbytes
crash "$(hostOf $dead)"
sleep 5 && meridian resume >/dev/null || broken resume
control || { within 20 range 'any(.replicas[]; .learner)' && sleep 3 && drop s4 $leads; } || broken "no copy has begun"

began=$SECONDS
repaired() { range "[.replicas[] | select(.node != $dead and .learner != true)] | length == 3"; }
within ${PATIENCE:-150} repaired && fine "repaired after $((SECONDS - began)) s"
meridian moves | cut -c1-150; meridian status | grep -E '^(DEGRADED|HEALTHY|!)' | cut -c1-150
range 'any(.replicas[]; .learner)' >/dev/null || broken "no copy has begun"
fault "after $((SECONDS - began)) s, the planner still waits for that copy"
