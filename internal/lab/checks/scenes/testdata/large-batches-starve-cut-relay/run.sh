#!/usr/bin/env bash
# At a relay that is cut from the leader, one identity's large batches stall another's timestamps.
# CONTROL=1 cuts nothing. ALONE=1 cuts the link without the large batches, which passes too.
. "$(dirname "$0")/../lib.sh"

plan 3; host r1; host large; host small
issue() { meridian cert issue "$@" >/dev/null || broken certificates; }
meridian cert ca >/dev/null; issue --role admin --name ann; issue --role gateway --name large; issue --role gateway --name small
export MERIDIAN_CERTS=certs/ann
for m in m1 m2 m3; do issue --role member --name $m --host "${ip[$m]}"; member $m --certs certs/$m; done
within 30 meridian init && within 30 meridian timestamp || broken init
issue --role relay --name r1 --host "${ip[r1]}"; relay r1 --certs certs/r1
within 30 meridian ready "${ip[r1]}:2390" || broken relay

sever large m1 m2 m3; sever small m1 m2 m3
MERIDIAN_ADDR=${ip[r1]}:2390 MERIDIAN_CERTS=certs/small start small prog 1 1
[[ -n ${ALONE:-} ]] || MERIDIAN_ADDR=${ip[r1]}:2390 MERIDIAN_CERTS=certs/large start large prog 200 262143
median() { # of the waits that end in the next SECONDS, or that time if there is none
	local from=$(($(wc -l <small.log) + 1)); sleep "$1"
	tail -n +$from small.log | sort -n | awk -v all="$1" '{ w[NR] = $1 } END { print NR ? w[int((NR + 1) / 2)] : 1000 * all }'
}
sleep 10
before=$(median 5)
((before < 100)) || broken "a single timestamp took $before ms before the cut"

for round in {1..8}; do
	cut_off=$(leader)
	control || sever r1 "$cut_off"
	sleep 5
	early=$(median 5)
	echo "round $round: the median wait for a single timestamp was $before ms before any cut, and is $early ms"
	if ((early >= 500)); then
		late=$(median 20)
		((late < 500)) || fault "for 25 s, another identity's large batches made each single timestamp take $late ms, at a relay that reaches a majority"
	fi
	on r1 nft delete table ip cut 2>/dev/null; on "$cut_off" nft flush chain ip cut in 2>/dev/null
	sever large "$cut_off"; sever small "$cut_off"
	sleep 5
done
fine "single timestamps stayed quick"
