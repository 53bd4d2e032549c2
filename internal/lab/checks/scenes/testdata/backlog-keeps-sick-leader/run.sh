#!/usr/bin/env bash
# A starved leader stays while lookups wait for it.
# CONTROL=1 leaves the lookups out.
. "$(dirname "$0")/../lib.sh"

cluster 3 3
lookups=(--ranges 100000 --route-rate 7000); control && lookups=()
start gw meridian-lab bench timestamps --gateways 450 --rate 7000 --duration 5m "${lookups[@]}"
flows() { (($(grep -c violations gw.log) > 5)); }
within 40 flows || broken "no load"
sick=$(leader); [[ $sick == m? ]] || broken "no leader"
seen=$(wc -l <"$sick.log")

mkfifo never; exec 3<>never
while :; do signal STOP "$sick"; read -rt .040 -u 3; signal CONT "$sick"; read -rt .010 -u 3; done &
began=$SECONDS
since() { tail -n +$((seen + 1)) "$sick.log"; }
left() { since | grep 'new leader' | grep -qv "leader=$sick"; }
if within 45 left; then
	since | grep 'handing leadership over' || broken "$sick lost an election, so this machine paused it for too long"
	fine "$sick handed over after $((SECONDS - began)) s"
fi
meridian status | grep -A1 '^!'
meridian status | grep -q "member $sick or its network is sick" || broken "status does not call $sick sick"
fault "$sick still leads after 45 s, though status calls it sick"
