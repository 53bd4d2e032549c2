#!/usr/bin/env bash
# In a large fleet, a gateway that reaches only a relay waits seconds for routes.
# CONTROL=1 has 400 idle gateways.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"

ulimit -n 20000 2>/dev/null
for d in m1 m2 m3 s1 s2 s3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 3 3
relay r1; within 30 meridian ready "${ip[r1]}:2390" || broken "r1 is not ready"
idle=7000; control && idle=400
start fleet nice fleet -gateways $idle -rate 0
within 90 grep -q served fleet.log || broken "the fleet has not started"
busy=($(seq -f gw%g 8))
for h in "${busy[@]}"; do start $h fleet -gateways 1 -rate 20 -routes 5; done
sleep 6
for h in "${busy[@]}"; do
	on $h nft "add table ip cut; add chain ip cut out { type filter hook output priority 0; }
		add rule ip cut out ip daddr { ${ip[m1]}, ${ip[m2]}, ${ip[m3]} } drop" || broken nft
done
sleep 22
longest() { for h in "${busy[@]}"; do tail -n 23 $h.log | awk -v field="$1" '$field > most { most = $field } END { print most + 0 }'; done | sort -n | xargs; }
timestamps=$(longest 13) routes=$(longest 23)
echo "each gateway's longest wait, in ms: for a timestamp $timestamps; for a route $routes"
! grep WRONG gw?.log || fault "a wrong answer"
((${timestamps##* } < 1000)) || broken "timestamps are slow too, so this machine may be starved"
for h in "${busy[@]}"; do tail -n 3 $h.log | grep -q 'found [1-9]' || fault "$h still gets no routes"; done
((${routes##* } < 2500)) || fault "a gateway that reaches a relay waited ${routes##* } ms for a route"
fine "routes came within ${routes##* } ms"
