#!/usr/bin/env bash
# A fourth small relay makes the fleet leave its idle members, and wait 20 times as long.
# CONTROL=1 leaves the fourth relay out.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"
. "$HERE/../cgroups.sh"

small_relay() {
	relay $1; within 30 meridian ready "${ip[$1]}:2390" || broken "$1 is not ready"
	confine $1; quota $1 1000 20000
}
# typical NAME: the median, over the last 11 s, of one of the fleet's figures
typical() { tail -n 11 gw.log | awk -v name="$1" '{ for (i = 2; i < NF; i += 2) if ($i == name) print $(i + 1) }' | sort -n | sed -n 6p; }
show() { echo "$1: median $(typical p50) ms, p99 $(typical p99) ms, $(typical at-members) gateways at members"; }

for d in m1 m2 m3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 3 0
for r in r1 r2 r3; do small_relay $r; done
start gw fleet -gateways 520 -rate 3000
within 60 grep -q served gw.log || broken "the fleet has not started"
sleep 18
show "three relays"; before=$(typical p50)
((before <= 3)) || broken "the fleet is slow before the fourth relay"
control || small_relay r4
sleep 25
show "25 s later"
! grep WRONG gw.log || fault "a wrong answer"
(($(typical p50) <= before + 4)) || fault "one more relay has raised the median wait from $before to $(typical p50) ms"
fine "the fleet is as quick as before"
