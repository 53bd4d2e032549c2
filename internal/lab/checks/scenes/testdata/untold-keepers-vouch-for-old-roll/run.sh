#!/usr/bin/env bash
# Two groups give timestamps, though every flag was true and every clock is right.
# All three keepers are off, and are removed with --switched-off, so the group goes on without a roll. The members' site loses power.
# The keepers' machines start again. A restore elsewhere hears them all, believes their last roll, and asks only for --switched-off.
# The first site's power returns before its link does.
# CONTROL=1 starts the keepers once while the members still run.
. "$(dirname "$0")/../lib.sh"
keeper() { host "$1"; start "$1" meridian keeper --data "$1" --listen "${ip[$1]}:2389" --insecure --labels "zone=$1"; }
areKept() { local k; for k in k1 k2 k3; do meridian ready "${ip[$k]}:2389" || return; done; }
cluster 3 0; first_site=$MERIDIAN_ADDR
for k in k1 k2 k3; do keeper $k; done
within 30 areKept || broken keepers
sleep 8
meridian backup saved >/dev/null || broken backup
ids=$(meridian node list --json | jq -r '[.[].id] | join(",")')
poweroff k1 k2 k3; sleep 12
within 40 meridian node remove ${ids//,/ } --switched-off "$ids" --yes || broken "remove: $(meridian node remove ${ids//,/ } --switched-off "$ids" --yes 2>&1)"
! control || { start k1; start k2; start k3; }
sleep 8
meridian status | grep -E '^([A-Z]+:|!)' | cut -c1-200
poweroff m1 m2 m3 k1 k2 k3
host gw; host n1; host n2; host n3
for h in m1 m2 m3 gw; do sever $h n1 n2 n3 k1 k2 k3 here; done
start k1; start k2; start k3; sleep 2
PEERS=n1=${ip[n1]}:2379,n2=${ip[n2]}:2379,n3=${ip[n3]}:2379 second_site=${ip[n1]}:2379,${ip[n2]}:2379,${ip[n3]}:2379
meridian restore saved --name n1 --data n1 --peers "$PEERS" --switched-off m1,m2,m3 --yes >plan2 2>&1
case $? in 0) ;; 4) fine "the restore is refused: $(tail -n 1 plan2 | cut -c1-200)" ;; *) broken "the restore: $(cat plan2)" ;; esac
cut -c1-250 plan2
for n in n1 n2 n3; do member $n; done
old() { on gw meridian timestamp --addr "$first_site" --timeout 3s; }
new() { meridian timestamp --addr "$second_site"; }
within 60 new || broken "no timestamps after the restore"
start m1; start m2; start m3
within 40 old || fine "the old group gives no timestamp"
back=0
for i in {1..10}; do a=$(new) && b=$(old) && c=$(new) || broken "no timestamp"; ((b <= a || c <= b)) && ((++back)); sleep .5; done
echo "the new group, the old one, and the new one: $a $b $c"
fault "both groups serve, and in $back of 10 rounds a later request got a lower timestamp"
