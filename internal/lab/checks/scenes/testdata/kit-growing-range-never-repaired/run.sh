#!/usr/bin/env bash
# With `nodekit`, a range that grows during its copy is never repaired.
# CONTROL=1 leaves the writes out.
. "$(dirname "$0")/../lib.sh"
tool example-engine ./examples/engine

engine() { host $1; start $1 example-engine -data $1 -listen "${ip[$1]}:20160" -labels rack=$1 -fill 8000000; }
range() { meridian range list --json | jq -er ".[0] | $1"; }
hostOf() { local s at; at=$(meridian node list --json | jq -r ".[] | select(.id == $1) | .addr"); for s in s{1..4}; do [[ $at == "${ip[$s]}":* ]] && echo $s; done; }

cluster 3 0
meridian settings set merge_bytes=0 repair_wait=4s rack_wait=4s >/dev/null || broken settings
for s in s1 s2 s3; do engine $s; done
within 60 range '.replicas | length == 3' && within 30 healthy || broken "never HEALTHY"
meridian settings set target.bytes_per_s=100kB >/dev/null || broken "the budget"
engine s4; within 30 eval 'meridian status | grep -q "^Storage  *4 nodes"' || broken "s4 has not joined"
leads=$(hostOf "$(range .leader)") dead=$(range '.leader as $l | [.replicas[].node | select(. != $l)][0]')
crash "$(hostOf $dead)"

head -c 140000 /dev/zero >value; : >written
control || for ((n = 0; ; n++)); do
	curl -sf -m 10 -X PUT --data-binary @value -o /dev/null "http://${ip[$leads]}:20160/kv/$n?ts=$(meridian timestamp)" && echo >>written
	sleep 1.6
done &
began=$SECONDS
repaired() { range "[.replicas[] | select(.node != $dead and .learner != true)] | length == 3"; }
while ((SECONDS < began + ${PATIENCE:-150})); do
	within 10 repaired && fine "repaired after $((SECONDS - began)) s, and $(wc -l <written) writes"
done
control || (($(wc -l <written) >= 20)) || broken "too few writes have succeeded"
meridian range list; meridian moves | cut -c1-150
fault "after $((SECONDS - began)) s, the range still has two replicas"
