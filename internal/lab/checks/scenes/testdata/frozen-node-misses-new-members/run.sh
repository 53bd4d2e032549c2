#!/usr/bin/env bash
# One storage node is frozen while the three members are replaced. CONTROL=1 does not freeze it.
. "$(dirname "$0")/../lib.sh"
cluster 3 4
control || signal STOP s4
for i in 1 2 3; do
	n=m$((i + 3)); host $n; PEERS+=,$n=${ip[$n]}:2379 MERIDIAN_ADDR+=,${ip[$n]}:2379
	within 30 meridian member add $n=${ip[$n]}:2379 || broken add
	member $n; within 30 meridian ready ${ip[$n]}:2379 || broken $n
done
for m in m1 m2 m3; do within 90 meridian member remove $m --yes || broken remove; done
sleep 5; crash m1 m2 m3
up() { meridian node list --json | jq -e --arg a "${ip[s4]}:20160" '.[] | select(.addr == $a) | .state == "up"'; }
silent() { meridian node list --json | jq -e --arg a "${ip[s4]}:20160" '.[] | select(.addr == $a) | .state != "up"' | grep -q true; }
control || within 60 silent || broken "the frozen node counts as up"
signal CONT s4
within 45 up && fine "the node has found the new members"
tail -n 5 s4.log; meridian status | sed '/^MEMBER/,$d'
fault "the running node has not found the new members in 45 s, though its peers know them"
