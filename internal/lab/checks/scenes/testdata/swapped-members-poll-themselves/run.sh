#!/usr/bin/env bash
# Two members with names in DNS swap addresses, and DNS is put right 6 s later. Then the third member is lost.
# CONTROL=1 gives the two unused addresses, with DNS just as late.
. "$(dirname "$0")/../lib.sh"
. "$HERE/../names.sh"

for h in m1 m2 m3; do host $h; done
serve_names
export MERIDIAN_ADDR=m1.db:2379,m2.db:2379,m3.db:2379
for m in m1 m2 m3; do
	start $m meridian serve --name $m --data $m --listen 0.0.0.0:2379 --peers m1=m1.db:2379,m2=m2.db:2379,m3=m3.db:2379 --insecure
done
within 30 meridian init && within 30 meridian timestamp && within 60 healthy || broken init

crash m1 m2; move m1 m2
start m1; start m2; sleep 6; publish
within 60 healthy || broken "not HEALTHY after the move"
sleep 15 # A process follows a change in DNS within 5 s.
healthy && meridian timestamp >/dev/null || broken "the cluster is not well before the loss"

crash m3
within 30 meridian timestamp --timeout 3s && fine "two members give timestamps"
alive m1 && alive m2 || broken "a member has exited"
meridian status 2>&1 | grep -v 'to do' | head -8
fault "status said HEALTHY, and two of three members now give no timestamps"
