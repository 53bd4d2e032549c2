#!/usr/bin/env bash
# Just after a failover, maintenance is granted beside a dead node, and a range stops.
# CONTROL=1 leaves out the change of leader, and keeps the cut.
. "$(dirname "$0")/../lib.sh"
add() { node "$1" --labels "$2"; within 60 meridian ready "${ip[$1]}:20160" || broken "$1 is not ready"; } # add NODE LABELS
idof() { meridian node list --json | jq --arg a "${ip[$1]}:20160" 'map(select(.addr == $a))[-1].id'; }
shown() { meridian range show --key a --json | jq -ec "$1"; }
lead() { meridian range transfer --key a --to "$(idof "$1")"; shown ".leader == $(idof "$1")"; }

cluster 3 3; add s4 rack=r4; add s5 rack=r5; add s6 rack=r6
within 20 lead s1 && kv put a 1 || broken "s1 does not lead"
second=$(idof s2); sleep 5
shown "[.replicas[].node] | sort == ([$(idof s1), $second, $(idof s3)] | sort)" >/dev/null || broken "the range has moved"
crash s3; sleep 20
meridian maintenance start "$second" --for 30m --no-wait && broken "maintenance was granted before the change of leader"

on s1 nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; };
	add rule ip cut in ip saddr { ${ip[m1]}, ${ip[m2]}, ${ip[m3]} } drop" || broken nft
control || meridian member handover || broken "no handover"
timeout 60 meridian maintenance start "$second" --for 30m & asking=$!
sleep 1.5; on s1 nft delete table ip cut
wait $asking || fine "maintenance is refused, or does not say that it has begun"

stop s2; sleep 2
WAIT=15s kv put a 2 && fine "the range is served during the maintenance"
meridian status | head -1
fault "maintenance was granted though another node of the range was dead, and the range now takes no write"
