#!/usr/bin/env bash
# An idle gateway reaches only relays. Those with which it has sessions are cut from the members, and the others are sound.
# Its hold must still reach the leader. CONTROL=1 cuts no relay.
. "$(dirname "$0")/../lib.sh"
cluster 3 0
relays=(r1 r2 r3 r4 r5 r6)
for r in "${relays[@]}"; do relay $r; done
for r in "${relays[@]}"; do within 30 meridian ready "${ip[$r]}:2390" || broken relay; done
host g; sever g m1 m2 m3
start g prog $(for r in "${relays[@]}"; do echo "${ip[$r]}:2390"; done)
within 30 grep -q began g.log || broken "no timestamp"

sleep 8 # The gateway closes the sessions that it does not need.
on g nft "add table ip seen; add chain ip seen out { type filter hook output priority 0; }" || broken nft
for r in "${relays[@]}"; do on g nft "add rule ip seen out ip daddr ${ip[$r]} udp dport 2390 counter comment $r"; done
sleep 8
used=$(on g nft list table ip seen | grep -v 'packets 0 ' | grep -o 'r[1-6]"' | tr -d '"' | xargs)
(($(wc -w <<<"$used") <= 4)) || broken "it uses too many relays"
control || for r in $used; do sever "$r" m1 m2 m3; done
touch cut

held() { meridian gc --json | jq -e '.holds != []'; }
within 60 held || fault "the hold has not reached the leader, though sound relays are in reach"
fine "the leader knows of the hold"
