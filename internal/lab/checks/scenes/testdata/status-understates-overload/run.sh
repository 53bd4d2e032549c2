#!/usr/bin/env bash
# `status` never reports over 64 ms of overload.
# CONTROL=1 has 180 gateways, whose pause is about 25 ms.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"

mkdir m1 && mount -t tmpfs -o size=1g tmpfs m1 || broken tmpfs
cluster 1 0
gateways=700; control && gateways=180
start gw fleet -gateways $gateways -rate 20000
within 60 grep -q served gw.log || broken "the fleet has not started"
limit() { tc qdisc replace dev v-m1 root handle 1: tbf rate $(($1 * 1600))bps mpu 1600 burst 32k limit 1m && tc qdisc replace dev v-m1 parent 1:1 handle 2: pfifo limit 3000; }
for packets in 20000 16000 13000 11000 9500 8500 7500; do limit $packets || broken tc; sleep 1; done
sleep 4
# Both are read on the member's own host, past the limit.
for ((i = 0; i < 30; i++)); do
	on m1 curl -s "${ip[m1]}:2379/metrics" | awk '/^meridian_frontend_interval_seconds/ { print int($2 * 1000) }' >>demanded
	on m1 meridian status | grep '^!.*ask faster' >>warnings
	sleep .4
done
demanded=$(sort -n demanded | sed -n 25p) said=$(grep -o '[0-9]* ms' warnings | sort -n | tail -n 1 | cut -d' ' -f1)
[[ -n $demanded && -s warnings ]] || broken "the member is not overloaded"
control || ((demanded > 85)) || broken "most pauses are under $demanded ms"
tail -n 1 warnings
grep -qE 'or more|at least|over [0-9]' warnings && fine "status gives a lower bound"
((${said:-0} * 4 >= demanded * 3)) || fault "a fifth of the pauses were $demanded ms or more, and status never said more than about $said ms"
fine "a fifth of the pauses were $demanded ms or more, and status said up to $said ms"
