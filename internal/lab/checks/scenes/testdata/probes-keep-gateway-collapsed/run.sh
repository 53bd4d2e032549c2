#!/usr/bin/env bash
# After an outage of 30 s, a gateway at 40% of its capacity never recovers while its load lasts.
# CONTROL=1 leaves the outage out.
. "$(dirname "$0")/../lib.sh"

for d in m1 m2 m3 s1 s2 s3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 3 3
meridian range spread --start a000000 --end a999999 --parts 30 >/dev/null || broken spread
start gateway env GOMAXPROCS=1 prog
keeps_up() { [[ $(tail -n 2 gateway.log | grep -c '^keeps up') == 2 ]]; }
within 45 keeps_up || broken "the gateway did not keep up before the outage: $(tail -n 1 gateway.log)"

if ! control; then
	crash m1 m2
	sleep 30
	start m1; start m2
fi
within 30 meridian timestamp || broken "the members did not return"
echo "--- the outage is over" >>gateway.log
within 90 keeps_up && { cat gateway.log; fine "the gateway keeps up again"; }
cat gateway.log
meridian status | head -n 1
began=$(date +%s%N)
kv put other gateway || broken "the cluster itself does not serve"
echo "another gateway has started and committed in $((($(date +%s%N) - began) / 1000000)) ms"
fault "90 s after the outage, the gateway still does not keep up with 40% of what it could do before"
