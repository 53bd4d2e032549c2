#!/usr/bin/env bash
# A rehearsal's member still runs, and has the real cluster's ID. Gateways, commands and new keepers are given its address
# beside those of the three real members, whose timestamps are 10 minutes ahead. CONTROL=1 gives the rehearsal another ID.
. "$(dirname "$0")/../lib.sh"

plan 3; host n1; rehearsal=${ip[n1]}:2379 seeds=$MERIDIAN_ADDR,${ip[n1]}:2379
id=77; ! control || id=78
PEERS=n1=$rehearsal member n1
for m in m1 m2 m3; do member $m; done
meridian init --addr "$rehearsal" --cluster-id $id --timestamps-above "$(date -u +%FT%TZ)" >/dev/null 2>&1 || broken rehearsal
meridian init --cluster-id 77 --timestamps-above "$(date -u -d '+10 min' +%FT%TZ)" >/dev/null 2>&1 || broken init
within 30 meridian timestamp || broken "no timestamps"
for _ in {1..20}; do
	a=$(meridian timestamp) && b=$(meridian timestamp --addr "$seeds") || broken "no timestamp"
	((b > a)) || fault "a gateway got $b after $a"
	[[ $(meridian status --json --addr "$seeds") != *'"n1"'* ]] || fault "a command took the rehearsal"
done
for k in k1 k2 k3; do host $k; start $k meridian keeper --data $k --listen "${ip[$k]}:2389" --insecure --addr "$seeds"; done
nodes_at() { meridian node list --json --addr "$1" | jq length; }
have_joined() { (($(nodes_at "$MERIDIAN_ADDR") + $(nodes_at "$rehearsal") == 3)); }
within 60 have_joined || broken "the keepers have not joined"
[[ $(nodes_at "$rehearsal") != [1-9] ]] || fault "a keeper has joined the rehearsal"
fine "all took the real cluster"
