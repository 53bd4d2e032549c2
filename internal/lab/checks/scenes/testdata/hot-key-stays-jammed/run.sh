#!/usr/bin/env bash
# One burst all but stops a hot key, and its ordinary load keeps it stopped.
# CONTROL=1 makes the burst 400 in all.
. "$(dirname "$0")/../lib.sh"

for d in m1 m2 m3 s1 s2 s3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 3 3
capacity=$(prog measure) && ((capacity >= 20)) || broken "too slow: ${capacity:-0} payments a second"
rate=$((capacity / 10)) # Each of four gateways takes a tenth.
echo "the account can take $capacity payments a second, and gets $((4 * rate))"
burst=$(control && echo 100 || echo 400)
for g in g1 g2 g3 g4; do start $g env BURST=$burst prog take $rate; done
watch() { # sets committed, failed and waiting
	sleep 10
	read -r committed failed waiting < <(tail -qn 1 g?.log | awk '{ c += $1; f += $2; w += $3 } END { print c, f, w }')
	echo "in 10 s, $((40 * rate)) came, $committed committed, $failed failed; $waiting under way"
}
keeps_up() { ((failed == 0 && committed >= 30 * rate && waiting < 8 * rate)); }
sleep 1; watch; keeps_up || { watch; keeps_up; } || broken "the gateways did not keep up before the burst"

signal USR1 g1 g2 g3 g4
echo "--- $((4 * burst)) more at once"
starved=0
for ((i = 0; i < 15; i++)); do
	watch
	keeps_up && break
	((committed >= 20 * rate)) || starved=$((starved + 10))
done
((starved >= 40)) || fine "the account went on taking payments"
meridian status | head -n 1
keeps_up || echo "it is still jammed 150 s after the burst"
fault "for $starved s, the account took under a fifth of the payments that it can"
