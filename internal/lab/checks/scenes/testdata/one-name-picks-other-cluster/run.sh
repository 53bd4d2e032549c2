#!/usr/bin/env bash
# Gateways are given one name, with a record for each of three members and a stale one that leads to another cluster.
# CONTROL=1 gives the four addresses in place of the name.
. "$(dirname "$0")/../lib.sh"

plan 3; host other
for m in m1 m2 m3; do member $m; done; PEERS=other=${ip[other]}:2379 member other
within 30 meridian init --addr "${ip[other]}:2379" && within 30 meridian init --timestamps-above "$(date -u -d '+10 min' +%FT%TZ)" &&
	within 30 meridian timestamp || broken init
touch hosts && mount --bind hosts /etc/hosts || broken hosts
seeds=meridian.test:2379; control && seeds=$MERIDIAN_ADDR,${ip[other]}:2379
low=0
for _ in {1..40}; do
	printf '%s meridian.test\n' "${ip[m1]}" "${ip[m2]}" "${ip[m3]}" "${ip[other]}" | shuf >hosts # as a DNS server rotates them
	a=$(meridian timestamp) && b=$(meridian timestamp --addr "$seeds") || broken "no timestamp"
	((b > a)) || { ((++low)); last="$b after $a"; }
done
((low == 0)) && fine "all 40 gateways took their own cluster"
fault "$low of 40 gateways got a timestamp below one that was given before, such as $last"
