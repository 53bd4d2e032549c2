#!/usr/bin/env bash
# Starved members' own messages use up their processors, and they keep no leader.
# CONTROL=1 gives each member 30 ms in every 100.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"
. "$HERE/../cgroups.sh"

limit() { local m; for m in "${members[@]}"; do quota $m "$1" 100000; done; }

members=(m1 m2 m3 m4 m5)
for d in "${members[@]}"; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 5 0
start gw fleet -gateways 1 -rate 20
within 20 grep -q 'served [1-9]' gw.log || broken "no timestamps"
sleep 3
for m in "${members[@]}"; do confine $m; done
packets() { on m1 awk '/eth0/ { print $11 }' /proc/net/dev; }
before=$(packets) seen=$(wc -l <gw.log)
if control; then limit 30000; else limit 2000; fi
sleep 40
echo "m1 has sent $((($(packets) - before) / 40)) packets a second, and has seen $(grep -c 'no leader' m1.log) losses of a leader"
limit 200000
flows() { tail -n 1 gw.log | grep -q ' open [0-2] '; }
sleep 2; within 30 flows || fault "timestamps have not returned 30 s after the quota's end"
! grep WRONG gw.log || fault "a wrong answer"
longest=$(tail -n +"$seen" gw.log | awk '$13 > most { most = $13 } END { print most + 0 }')
((longest < 5000)) || fault "a timestamp took $longest ms"
fine "the longest wait was $longest ms"
