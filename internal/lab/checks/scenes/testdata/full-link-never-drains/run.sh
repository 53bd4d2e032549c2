#!/usr/bin/env bash
# After a freeze of 3 s, a link that is 80% used stays full.
# CONTROL=1 leaves the fault out. It wants three free cores.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"
: "${GATEWAYS:=1500} ${RATE:=4500} ${PACKETS:=9000} ${QUEUE:=4000} ${FAULT:=freeze} ${AFTER:=60}"

for d in m1 m2 m3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done # No slow disk is involved.
cluster 3 0
start gw fleet -gateways "$GATEWAYS" -rate "$RATE"
within 60 grep -q served gw.log || broken "the fleet has not started"
limit() { # limit PACKETS: a second, on all that the gateways send
	on gw tc qdisc replace dev eth0 root handle 1: tbf rate $(($1 * 1600))bps mpu 1600 burst 100k limit 1m &&
		on gw tc qdisc replace dev eth0 parent 1:1 handle 2: pfifo limit "$QUEUE" || broken tc
}
link() { on gw tc -s -j qdisc show dev eth0 | jq -r '.[0] | "\(.packets + .drops) \(.qlen)"'; }
watch() { # watch NAME SECONDS: sets `median` to the median wait of a typical second
	local before offered queued m pauses=
	read -r before queued < <(link); sleep "$2"; read -r offered queued < <(link)
	typical() { tail -n "$2" gw.log | awk -v field="$1" '{ print $field }' | sort -n | sed -n "$((($2 + 1) / 2))p"; }
	median=$(typical 9 "$2")
	for m in m1 m2 m3; do pauses+=" $(curl -s "${ip[$m]}:2379/metrics" | awk '/^meridian_frontend_interval_seconds/ { print int($2 * 1000) }')"; done
	echo "$1: median $median ms, p99 $(typical 11 "$2") ms; the gateways send $(((offered - before) / $2)) packets a second, and $queued are queued; pauses:$pauses ms"
	! grep -m 3 WRONG gw.log || fault "a wrong answer"
}
sleep 5; limit "$PACKETS"; sleep 2
watch before 5
((median < 20)) || broken "the load is not served well without a fault"
if control; then
	sleep 4
elif [[ $FAULT == freeze ]]; then
	signal STOP m1 m2 m3; sleep 3; signal CONT m1 m2 m3
else
	limit 2000; sleep 4; limit "$PACKETS"
fi
for ((t = 10; t <= AFTER; t += 10)); do
	watch "$t s after" 10
	((t < 20 || median >= 20)) || break
done
((t > 30)) || fine "timestamps are quick again"
meridian status | grep -E '^(!|[A-Z]+:)'
signal STOP gw; sleep .7; signal CONT gw; sleep 5; watch "after the gateways have been held still for 0.7 s" 5
fault "timestamps were still slow $((t - 10)) s after the fault had ended"
