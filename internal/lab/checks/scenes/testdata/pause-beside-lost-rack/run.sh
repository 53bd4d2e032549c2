#!/usr/bin/env bash
# Rack a has one member of three, and two storage nodes of four. It loses power, and another member pauses for 3 s.
# CONTROL=1 leaves out the pause. CUT=1 plays a power cut of all racks instead, from which s1 and s2 do not return.
. "$(dirname "$0")/../lib.sh"
cluster 3 0
node s1 --labels rack=a; node s2 --labels rack=a; node s3 --labels rack=b; node s4 --labels rack=c
spares_a_rack() { meridian status | grep -q 'can still lose.*rack'; }
within 90 spares_a_rack && sleep 12 && kv put a 1 || broken "no rack can be lost"
meridian status | head -n 2
lost=$(for s in s1 s2; do curl -s "http://${ip[$s]}:20160/api/memory" | jq -r .node; done)

if [[ -n ${CUT:-} ]]; then
	poweroff m1 m2 m3 s1 s2 s3 s4; for h in m1 m2 m3 s3 s4; do start $h; done
else
	poweroff m1 s1 s2
	control || { signal STOP m2; sleep 3; signal CONT m2; }
fi
began=$SECONDS; sleep 2
if within 60 meridian timestamp --timeout 1s; then
	echo "Timestamps flow after $((SECONDS - began)) s."
	within 40 kv put a 2 && echo "A write succeeds after $((SECONDS - began)) s."
	fine "no operator is needed for timestamps"
fi
meridian status | head -n 5
meridian node remove $lost --yes; echo "node remove exits $?"
within 20 meridian timestamp --timeout 1s && echo "That ends the outage." || echo "That does not end the outage."
fault "no timestamp for a minute, although two members, half of the keepers and two replicas of three run"
