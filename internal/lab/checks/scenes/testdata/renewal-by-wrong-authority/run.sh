#!/usr/bin/env bash
# The members are renewed with the --ca of another cluster. CONTROL=1 gives their own.
. "$(dirname "$0")/../lib.sh"
plan 3
issue() { meridian cert issue --role "$1" --name "$2" ${3:+--host "$3"} "${@:4}" >/dev/null; }
meridian cert ca >/dev/null && issue admin ann || broken certificates
export MERIDIAN_CERTS=certs/ann
for m in m1 m2 m3; do issue member $m "${ip[$m]}"; member $m --certs certs/$m; done
within 30 meridian init && within 30 meridian timestamp || broken init
own=$(dirname "$(find certs -name ca.key)")
mkdir staging && (cd staging && meridian cert ca >/dev/null) || broken "the second authority"
ca=staging/$own; ! control || ca=$own
for m in m1 m2 m3; do
	issue member $m "${ip[$m]}" --ca "$ca" --out certs/$m </dev/null || { control && broken renewal; fine "the renewal was refused"; }
done
for i in 1 2 3; do sleep 5; timeout 15 meridian timestamp; rc=$?; done
grep -h 'the .*certificate' m?.log | grep -e reloaded -e keeping | cut -c1-200
((rc == 0)) && fine "new clients get timestamps"
fault "nothing asked or warned, every member took the wrong files, and no new client gets a timestamp"
