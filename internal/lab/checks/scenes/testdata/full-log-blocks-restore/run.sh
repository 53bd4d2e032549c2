#!/usr/bin/env bash
# The members and one storage node are lost. The log of a second node is on a full file system. CONTROL=1 leaves room there.
. "$(dirname "$0")/../lib.sh"
plan 3
issue() { meridian cert issue --role "$1" --name "$2" ${3:+--host "$3"} "${@:4}" >/dev/null; }
meridian cert ca >/dev/null && issue admin ann || broken certificates
export MERIDIAN_CERTS=certs/ann
for m in m1 m2 m3; do issue member $m "${ip[$m]}"; member $m --certs certs/$m; done
within 30 meridian init && within 30 meridian timestamp || broken init
mkdir logs && mount -t tmpfs -o size=1m tmpfs logs && ln -s logs/s2 s2.log || broken mount
for s in s1 s2 s3; do host $s; issue store $s "${ip[$s]}"; node $s --certs certs/$s --labels rack=$s; done
within 90 healthy && meridian backup saved >/dev/null || broken "never HEALTHY"
sleep 6
control || yes '' >>logs/s2 2>/dev/null
sleep 3; meridian status | head -2
dead=$(meridian node list --json | jq --arg a "${ip[s3]}:20160" '.[] | select(.addr == $a) | .id')
poweroff m1 m2 m3 s3 && rm -r m1 m2 m3
timeout 90 meridian restore saved --name m1 --data m1 --switched-off m1,m2,m3,$dead --yes >said 2>&1; rc=$?
cat said; echo "exit $rc"
alive s1 && alive s2 || broken "a node has ended"
((rc == 0)) && fine "the backup was restored"
grep -q 'cannot be audited' said && fine "the refusal names the log"
fault "restore is refused though two keepers of three run, and does not name the log"
