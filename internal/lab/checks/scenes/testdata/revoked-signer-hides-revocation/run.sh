#!/usr/bin/env bash
# As in restore-overwrites-later-roll, but the lost members' certificates are revoked, and the new members have new ones.
# CONTROL=1 does not revoke the lost members' certificates.
. "$(dirname "$0")/../lib.sh"
plan 3
issue() { meridian cert issue --role "$1" --name "$2" ${3:+--host "$3"} >/dev/null || broken certificates; }
meridian cert ca >/dev/null; issue admin ann; issue admin bob
export MERIDIAN_CERTS=certs/ann
for m in m1 m2 m3; do issue member $m "${ip[$m]}"; member $m --certs certs/$m; done
within 30 meridian init || broken init
for s in s1 s2 s3; do host $s; issue store $s "${ip[$s]}"; node $s --certs certs/$s --labels rack=$s; done
within 90 healthy && sleep 8 && meridian backup saved >/dev/null || broken "never HEALTHY"
meridian cert revoke certs/bob --yes >/dev/null || broken revoke
sleep 6
poweroff m1 m2 m3 s1 s2 s3 && rm -r m1 m2 m3
for m in m1 m2 m3; do mv certs/$m lost-$m; issue member $m "${ip[$m]}"; done
restore() { meridian restore saved --name m1 --data m1 --yes "$@" >plan 2>&1; }
restore; restore $(grep -o -- '--switched-off [m0-9,]*' plan) || broken restore
grep -i revo plan
start m1; start m2; start m3; sleep 5
if ! control; then
	for m in m1 m2 m3; do timeout 3 meridian cert revoke lost-$m --yes; done # Each is in force, and waits for the keepers.
fi
start s1; start s2; start s3
within 60 meridian timestamp && within 60 meridian ready "${ip[s1]}:20160" || broken "no service after the restore"
sleep 8; meridian status | sed '/^MEMBER/,$d'
meridian pause --certs certs/bob 2>/dev/null || fine "the certificate stays revoked"
fault "the revoked admin has paused the restored cluster, although every keeper had stored the revocation, and is back"
