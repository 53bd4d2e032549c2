#!/usr/bin/env bash
# A fleet that restarts or is cut off counts two or three times, and is rationed for that.
# CONTROL=1 leaves the restarts out.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"

for d in m1 m2 m3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 3 0
for r in r1 r2 r3 r4; do relay $r; within 30 meridian ready "${ip[$r]}:2390" || broken "$r is not ready"; done
count() { local m; for m in m1 m2 m3; do prog "${ip[$m]}:2379"; done | sort -n | tail -n 1; }
started() { within 30 grep -q served fleet.log && sleep 2 || broken "the fleet has not started"; }
start fleet fleet -gateways 300 -rate 600; started
before=$(count); ((before >= 250 && before < 400)) || broken "300 gateways are counted as $before before any fault"
if control; then
	:
elif [[ ${FAULT:-} == cut ]]; then
	sever fleet m1 m2 m3; sleep 10; heal
else
	for i in 1 2; do crash fleet; : >fleet.log; start fleet; started; done
fi
sleep 40
after=$(count); ((after > 0)) || broken "no count"
signal STOP r1 r2 r3 r4; sleep 4
echo "the longest waits in the seconds after the relays froze, in ms: $(tail -n 4 fleet.log | awk '{ print $13 }' | xargs)"
! grep WRONG fleet.log || fault "a wrong answer"
((after < 400)) || fault "300 gateways are counted as $after, 40 s after the fault"
fine "300 gateways are counted as $after"
