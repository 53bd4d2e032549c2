#!/usr/bin/env bash
# Two nodes with names in DNS swap addresses, and gateways fail there until they restart.
# CONTROL=1 gives the two nodes unused addresses, with DNS just as late. PROMPT=1 puts DNS right before the nodes start,
# which is a race that a gateway can still lose. TLS=1 shows the same under certificates for *.db.
. "$(dirname "$0")/../lib.sh"
. "$HERE/../names.sh"

security() { # security ROLE NAME
	[[ -n ${TLS:-} ]] || { echo --insecure; return; }
	meridian cert issue --role "$1" --name "$2" --host '*.db' >/dev/null && echo --certs "certs/$2"
}
if [[ -n ${TLS:-} ]]; then
	meridian cert ca >/dev/null && meridian cert issue --role admin --name ann >/dev/null || broken certificates
	export MERIDIAN_CERTS=certs/ann
fi
for h in m1 m2 m3 s1 s2 s3 gateway; do host $h; done
serve_names
export MERIDIAN_ADDR=m1.db:2379,m2.db:2379,m3.db:2379
for m in m1 m2 m3; do
	start $m meridian serve --name $m --data $m --listen 0.0.0.0:2379 --peers m1=m1.db:2379,m2=m2.db:2379,m3=m3.db:2379 $(security member $m)
done
within 30 meridian init && within 30 meridian timestamp || broken init
for s in s1 s2 s3; do start $s meridian-store --data $s --listen 0.0.0.0:20160 --advertise $s.db:20160 --labels rack=$s $(security store $s); done
for s in s1 s2 s3; do within 60 meridian ready $s.db:20160 || broken "$s is not ready"; done
within 90 healthy || broken "never HEALTHY"
meridian range split --key b >/dev/null && meridian range split --key c >/dev/null || broken splits
start gateway prog a b c
for key in a b c; do within 20 grep "^$key " gateway.log || broken "no commit at $key"; done
sleep 5

crash s1 s2; move s1 s2
[[ -z ${PROMPT:-} ]] || publish
start s1; start s2; sleep 8; publish
sleep 25 # Until then the last roll is still good.
faults=
if ! within 15 healthy; then
	meridian status 2>&1 | grep -v 'to do' | head -6
	faults+=" 40 s after DNS was put right, the leader does not reach nodes that run."
	for m in m1 m2 m3; do stop $m; start $m; within 30 meridian ready $m.db:2379; done
	within 60 healthy || broken "the members' restart has not helped"
fi

# Each node is to lead one range, as it would once the leaders have been balanced.
within 30 meridian pause || broken pause
for pair in a=s1 b=s2 c=s3; do
	id=$(meridian node list --json | jq -r --arg at "${pair#*=}.db:20160" '.. | objects | select(.addr == $at) | .id')
	leads() { meridian range transfer --key "${pair%=*}" --to "$id"; [[ $(meridian range show --key "${pair%=*}" --json | jq .leader) == "$id" ]]; }
	within 30 leads || broken "${pair#*=} does not lead ${pair%=*}"
done
sleep 5; since=$(date +%s); sleep 25
stuck=$(for key in a b c; do awk -v key=$key -v since="$since" '$1 == key && $2 >= since {n++} END {if (!n) print key}' gateway.log; done | xargs)
if [[ -n $stuck ]]; then
	meridian status 2>&1 | grep '^!\|^Note'; grep '^error' gateway.log | tail -2
	crash gateway; : >gateway.log; start gateway
	for key in $stuck; do within 20 grep "^$key " gateway.log || broken "a new gateway cannot commit at $key either"; done
	faults+=" Until its restart, the gateway commits nothing at: $stuck."
fi
[[ -z $faults ]] || fault "${faults# }"
fine "the leader and the gateway have found both nodes"
