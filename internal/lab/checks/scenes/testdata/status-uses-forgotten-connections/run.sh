#!/usr/bin/env bash
# After a firewall forgets the members' connections, `status` calls them silent.
# CONTROL=1 has the firewall forget nothing.
. "$(dirname "$0")/../lib.sh"

cluster 3 0
ask_each() { for m in m1 m2 m3; do meridian status --addr "${ip[$m]}:2379"; done; }
within 20 healthy && ask_each >/dev/null || broken "not HEALTHY" # The members keep the connections that this opens.
control || for from in m1 m2 m3; do
	ports=$(on $from ss -Htn state established '( sport != :2379 )' | awk '{sub(/.*:/, "", $3); print $3}' | paste -sd,)
	for to in m1 m2 m3; do [[ $to == "$from" ]] || { drop $from $to tcp sport "{$ports}"; drop $to $from tcp dport "{$ports}"; }; done
done
sleep 20
ask_each >status.txt 2>&1
for m in m1 m2 m3; do within 5 meridian ready "${ip[$m]}:2379" || broken "$m is not ready"; done
grep "^! no answer from" status.txt && fault "status calls running members silent, 20 s after the event"
fine "status hears every member"
