#!/usr/bin/env bash
# `status` calls all keys served while a split range has no route.
# CONTROL=1 splits without the delay.
. "$(dirname "$0")/../lib.sh"
plan 1
member m1
within 30 meridian init && within 30 meridian timestamp || broken init
meridian settings set admit_unwrapped_pd=true >/dev/null || broken settings # The proxy looks like an unmarked Go caller.
prog "${ip[m1]}:2379" >proxy.log 2>&1 &
for i in 1 2 3; do
	host s$i
	on s$i nft "add table ip via; add chain ip via out { type nat hook output priority -100; };
		add rule ip via out ip daddr ${ip[m1]} tcp dport 2379 dnat to ${ip[here]}:2380" || broken nft
	node s$i --labels rack=r$i
done
is_whole() { meridian status | grep -q "every range has all its replicas"; }
within 25 is_whole && WAIT=8s kv put a 1 || broken "no write: $(WAIT=2s kv put a 1 2>&1)"
sleep 3

control || touch hold
meridian range split --key m --no-wait || broken split
sleep 8 # Evidence may be 5 s old.
for try in 1 2 3; do
	WAIT=3s kv get a >got 2>&1 && fine "the key can be read"
	[[ $(meridian status --json | jq -r .keys) == served ]] || fine "status does not call the keys served"
done
cut -c1-200 got
meridian status | head -4
rm hold
within 20 kv get a || broken "the key stays unreadable without the delay"
fault "status called all keys served, while one could not be read for 17 s"
