#!/usr/bin/env bash
# Gateways leave the members before they have a session with any relay.
# CONTROL=1 starts three such relays.
. "$(dirname "$0")/../lib.sh"
tool fleet "$HERE/../fleet"

relays=(r1 r2 r3 r4); control && relays=(r1 r2 r3)
plan 3; for h in "${relays[@]}"; do host $h; done
for d in m1 m2 m3; do mkdir $d && mount -t tmpfs -o size=1g tmpfs $d || broken tmpfs; done
issue() { local h; for h in "${@:2}"; do meridian cert issue --role "$1" --name $h ${ip[$h]:+--host ${ip[$h]}}; done; }
{ meridian cert ca; issue admin ann; issue gateway gw; issue member m1 m2 m3; issue relay "${relays[@]}"; } >/dev/null 2>&1
export MERIDIAN_CERTS=certs/ann
for h in m1 m2 m3; do member $h --certs certs/$h; done
within 30 meridian init && within 30 meridian timestamp || broken init
start fleet nice -n 19 fleet -gateways 1000 -rate 0 -certs certs/gw -gap 4ms
within 90 grep -q served fleet.log || broken "the fleet has not started"
start gw fleet -gateways 10 -rate 200 -certs certs/gw
sleep 6
longest() { tail -n "$1" gw.log | awk '{ print $13 }' | xargs; }
echo "the longest wait in each second before, in ms: $(longest 4)"
for r in "${relays[@]}"; do
	on $r nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in tcp flags == syn drop" || broken nft
	relay $r --certs certs/$r
done
sleep 3; heal; sleep 7
echo "and since the relays' start: $(longest 10)"
! grep WRONG gw.log || fault "a wrong answer"
(($(tail -n 14 gw.log | head -n 3 | awk '$13 > most { most = $13 } END { print most + 0 }') < 60)) || broken "timestamps were slow before the relays"
slow=$(tail -n 10 gw.log | awk '$13 > 110 { n++ } END { print n + 0 }')
((slow < 2)) || fault "in $slow seconds, requests waited for over 110 ms, beside three healthy members"
fine "the relays' start held no timestamps up"
