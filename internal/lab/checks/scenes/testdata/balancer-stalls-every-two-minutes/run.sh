#!/usr/bin/env bash
# With no fault, a gateway behind a balancer waits 1 to 6 s about every two minutes.
# CONTROL=1 has the balancer send all flows to the same member.
. "$(dirname "$0")/../lib.sh"

balancer=10.9.0.200
plan 3; host behind
meridian cert ca >/dev/null && meridian cert issue --role admin --name ann >/dev/null && meridian cert issue --role gateway --name gw >/dev/null || broken certificates
export MERIDIAN_CERTS=certs/ann
for m in m1 m2 m3; do
	meridian cert issue --role member --name $m --host "${ip[$m]},$balancer" >/dev/null || broken certificates
	member $m --certs certs/$m
done
within 30 meridian init && within 30 meridian timestamp || broken init

choices=3; if control; then choices=1; fi
on behind nft "add table ip lb
	add chain ip lb only { type filter hook output priority -150; }; add rule ip lb only ct original ip daddr != $balancer drop
	add chain ip lb choose { type nat hook output priority -100; }
	add rule ip lb choose ip daddr $balancer dnat to numgen random mod $choices map { 0 : ${ip[m1]}, 1 : ${ip[m2]}, 2 : ${ip[m3]} }" || broken nft

export MERIDIAN_CERTS=certs/gw
MERIDIAN_ADDR=$balancer:2379 start behind prog 20 100ms
start direct prog 5 100ms
within 30 grep -q ready behind.log && within 30 grep -q ready direct.log || broken "no timestamps"
end=$((SECONDS + 165))
start fleet prog 2500 1h
within 100 grep -q ready fleet.log || broken "the fleet did not start"
sleep 5
from=$(date +%T)

# A wait counts unless a direct gateway waited at about that time too, as it does if the machine is crowded.
stalls() {
	awk -v from="$from" 'function at(t, p) { split(t, p, ":"); return 3600 * p[1] + 60 * p[2] + p[3] }
		NF != 3 { next }
		FILENAME == "direct.log" { for (s = at($1) - 3; s <= at($1) + $3 / 1000 + 1; s++) crowded[s] = 1; next }
		$3 > 1000 && (at($1) - at(from) + 86400) % 86400 < 3600 && !(at($1) in crowded)' direct.log behind.log
}
while ((SECONDS < end && $(stalls | wc -l) < 4)); do sleep 1; done
alive behind && alive direct && alive fleet || broken "a gateway has exited"
echo "the time, the gateway, and its wait in ms:"; stalls
(($(stalls | wc -l) < 2)) || fault "gateways behind the balancer waited over 1 s for a timestamp $(stalls | wc -l) times, while direct ones were served at once"
fine "no gateway behind the balancer kept waiting"
