#!/usr/bin/env bash
# After a rollback to 0.2.0, a rule with `--spread host` stops all repair.
# OLD is a folder with the programs of release 0.2.0. CONTROL=1 gives each node a host label.
. "$(dirname "$0")/../lib.sh"
NEW=$(dirname "$(command -v meridian)")
restart() { # restart FOLDER HOST...
	local h port
	for h in "${@:2}"; do
		stop $h; PATH=$1:$PATH start $h; [[ $h == m* ]] && port=2379 || port=20160
		within 90 meridian ready "${ip[$h]}:$port" || broken "$h is not ready"
	done
}
PATH=$OLD:$PATH cluster 3 0
for s in s1 s2 s3 s4; do PATH=$OLD:$PATH node $s --labels rack=$s$(control && echo ,host=$s); done
within 90 healthy && within 30 kv put a 1 || broken "never HEALTHY"
meridian settings set repair_wait=10s >/dev/null || broken settings

restart "$NEW" m1 m2 m3 s1 s2 s3 s4
within 30 healthy || broken "not HEALTHY after the upgrade"
meridian rule set default --replicas 3 --spread host; rc=$?
((rc == 4)) && ! control && fine "the rule is refused before finalizing"
((rc == 0)) || broken rule
restart "$OLD" s1 s2 s3 s4 m1 m2 m3
PATH=$OLD:$PATH

replicasOn() { meridian node list --json | jq -er --arg a "${ip[$1]}:20160" '.[] | select(.addr == $a) | .totals.replicas // .replicas // 0'; }
sleep 5
for dead in s1 s2; do (($(replicasOn $dead) > 0)) && break; done
(($(replicasOn $dead) > 0)) || broken "neither s1 nor s2 has a replica"
poweroff $dead
isRepaired() { [[ $(replicasOn $dead) == 0 ]]; }
within 70 isRepaired && fine "the dead node's replica was replaced"
meridian status | grep -E '^(DEG|HEA|!)' | cut -c1-200
fault "70 s after a node's death, with repair_wait at 10 s and a spare node, its replica is not replaced"
