#!/usr/bin/env bash
# With `nodekit`, a leader that is cut from the members keeps its ranges from repair.
# CONTROL=1 cuts the range's other follower off from the members, in place of its leader.
. "$(dirname "$0")/../lib.sh"
tool example-engine ./examples/engine

range() { meridian range list --json | jq -er ".[0] | $1"; }
hostOf() { local s at; at=$(meridian node list --json | jq -r ".[] | select(.id == $1) | .addr"); for s in s{1..5}; do [[ $at == "${ip[$s]}":* ]] && echo $s; done; }
write() { local s; for s in s{1..5}; do curl -sf -m 2 -X PUT -d 1 "http://${ip[$s]}:20160/kv/ann?ts=$(meridian timestamp)" && return; done; }

cluster 3 0
meridian settings set merge_bytes=0 repair_wait=4s rack_wait=4s >/dev/null || broken settings
for s in s{1..5}; do host $s; start $s example-engine -data $s -listen "${ip[$s]}:20160" -labels rack=$s; done
within 60 range '.replicas | length == 3' && within 30 healthy && sleep 5 && within 30 healthy || broken "never HEALTHY"
cut=$(range .leader)
read -r dead other < <(range '.leader as $l | [.replicas[].node | select(. != $l)] | join(" ")')
control && cut=$other

sever "$(hostOf $cut)" m1 m2 m3
sleep 20
crash "$(hostOf $dead)"
within 10 write || broken "the range has no majority"
repaired() { range "[.replicas[] | select(.node != $dead and .learner != true)] | length >= 3"; }
within 60 repaired && fine "the dead replica is replaced"
meridian node remove $dead --yes 2>&1 | tail -n 2 | cut -c1-200
within 20 repaired && fine "the dead replica is replaced, after node remove"
within 10 write || broken "the range has lost its majority"
meridian status | grep -E '^(UNKNOWN|DEGRADED|IMPAIRED|Moving|!)' | cut -c1-200
fault "the range takes writes with two replicas, and after 20 times repair_wait no repair has begun"
