#!/usr/bin/env bash
# A gateway under TLS is cut from all members, but not from a relay. CONTROL=1 leaves it one member.
. "$(dirname "$0")/../lib.sh"

plan 3
issue() { meridian cert issue --role "$1" --name "$2" --out "certs-$2" "${@:3}" >/dev/null || broken "$2's certificate"; }
meridian cert ca >/dev/null || broken authority
issue admin admin
issue gateway gateway
for m in m1 m2 m3; do issue member $m --host "${ip[$m]}"; member $m --certs certs-$m; done
export MERIDIAN_CERTS=$W/certs-admin
within 30 meridian init && within 30 meridian timestamp || broken init
host r1; issue relay r1 --host "${ip[r1]}"; relay r1 --certs certs-r1
host s1; issue store s1 --host "${ip[s1]}"; node s1 --certs certs-s1
within 60 meridian ready "${ip[s1]}:20160" && within 30 meridian ready "${ip[r1]}:2390" || broken "not ready"

start gw prog certs-gateway
within 60 grep -q ready gw.log || broken "no route before the cut"
if control; then sever gw m1 m2; else sever gw m1 m2 m3; fi
: >cut
within 200 grep -q longest gw.log || fault "the lookups have not ended"
ms=$(awk '/longest/ { print $2 }' gw.log)
((ms < 6000)) || fault "a lookup waited for $ms ms"
fine "the longest lookup took $ms ms"
