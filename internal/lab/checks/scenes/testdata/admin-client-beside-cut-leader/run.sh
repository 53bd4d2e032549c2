#!/usr/bin/env bash
# PD's client starts with an admin's certificate, on a host that is cut from the leader alone.
# CONTROL=1 gives it a gateway's.
. "$(dirname "$0")/../lib.sh"

plan 3
issue() { meridian cert issue --role "$1" --name "$2" --out "certs-$2" "${@:3}" >/dev/null || broken "$2's certificate"; }
meridian cert ca >/dev/null || broken authority
issue admin admin
issue gateway gateway
for m in m1 m2 m3; do issue member $m --host "${ip[$m]}"; member $m --certs certs-$m; done
export MERIDIAN_CERTS=$W/certs-admin
within 30 meridian init && within 30 meridian timestamp || broken init
role=admin
control && role=gateway
host gw
on gw timeout 30 prog certs-$role >gw.log 2>&1 || broken "no timestamp before the cut"

sever gw "$(leader)"
within 30 on gw meridian timestamp || broken "Meridian's own client gets no timestamp there"
on gw timeout 20 prog certs-$role >gw.log 2>&1 || fault "no timestamp in 20 s, though the client reaches both followers"
fine "the client got a timestamp"
