#!/usr/bin/env bash
# PD's client starts on a host that reaches all members, but not the only relay.
# CONTROL=1 cuts no link.
. "$(dirname "$0")/../lib.sh"

plan 3
for m in m1 m2 m3; do member $m --trust-relays; done
within 30 meridian init && within 30 meridian timestamp || broken init
relay r1 --trust-relays
within 30 meridian ready "${ip[r1]}:2390" || broken relay
sleep 5
host gw
control || sever gw r1
addrs=${ip[m1]}:2379,${ip[m2]}:2379,${ip[m3]}:2379
on gw meridian timestamp --addr "$addrs" >/dev/null || broken "Meridian's own client gets no timestamp there"

# A relay that looks slow for a moment gets no client, so several are started in turn.
for ((i = 0; i < 10; i++)); do
	on gw timeout 20 prog "$addrs" >gw.log 2>&1
	grep -q 'RESULT: a timestamp' gw.log || fault "no timestamp in 20 s, though the client reaches every member"
	sleep 1
done
fine "every client got a timestamp"
