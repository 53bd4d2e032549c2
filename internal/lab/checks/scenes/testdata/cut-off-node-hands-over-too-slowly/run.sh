#!/usr/bin/env bash
# A node with 8,000 leaders that is cut from the members stops half of them for up to 35 s.
# CONTROL=1 makes the same cut with 1,000 ranges led there. Release 0.2.0 has the bug too.
. "$(dirname "$0")/../lib.sh"
ranges=$(control && echo 3000 || echo 24000)
cluster 3 0
for i in 1 2 3; do node s$i --layout $((i - 1))/3/3/$ranges; done
within 120 healthy && within 30 kv put k00000001 first || broken "never HEALTHY"
sleep 5
sever s1 m1 m2 m3
prog "$ranges" 80 | tee reads
read -r early late < <(awk '{if ($2 < 15) early += $4; else late += $4} END {print early + 0, late + 0}' reads)
[[ -s reads ]] && ((early == 0)) || broken "reads failed before any handover"
((late < 10)) || fault "$late reads had no answer within 5 s, since the cut-off node still led their ranges when its lease ended"
fine "the cut-off node handed its ranges over in time"
