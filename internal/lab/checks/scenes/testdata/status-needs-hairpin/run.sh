#!/usr/bin/env bash
# At a leader that cannot reach its own address, `status` takes 30 s and says UNKNOWN.
# CONTROL=1 gives the router hairpin NAT.
. "$(dirname "$0")/../lib.sh"

for h in m1 m2 m3 router; do host $h; done
on router sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,eth0}.send_redirects=0 || broken router
rules="add table ip nat; add chain ip nat before { type nat hook prerouting priority -100; }; add chain ip nat after { type nat hook postrouting priority 100; }"
for i in 1 2 3; do
	rules+="; add rule ip nat before ip daddr 10.8.0.$i dnat to ${ip[m$i]}"
	control || rules+="; add rule ip nat after ip saddr ${ip[m$i]} ip daddr ${ip[m$i]} accept"
done
on router nft "$rules; add rule ip nat after ct status dnat masquerade" || broken nft
for h in here m1 m2 m3; do on $h ip route add 10.8.0.0/24 via "${ip[router]}" || broken routes; done

export MERIDIAN_ADDR=10.8.0.1:2379,10.8.0.2:2379,10.8.0.3:2379
for m in m1 m2 m3; do
	start $m meridian serve --name $m --data $m --listen 0.0.0.0:2379 --peers m1=10.8.0.1:2379,m2=10.8.0.2:2379,m3=10.8.0.3:2379 --insecure
done
within 30 meridian init && within 30 meridian timestamp || broken init
sleep 12

healthy=0 failed=0
for i in 1 2 3; do
	began=$SECONDS
	meridian status --addr 10.8.0.$i:2379 >status 2>&1; rc=$?
	echo "m$i, after $((SECONDS - began)) s, with exit status $rc: $(head -1 status)"
	grep '^!' status
	meridian timestamp --addr 10.8.0.$i:2379 >/dev/null || broken "m$i gives no timestamp"
	if grep -qw HEALTHY status; then ((++healthy)); else ((++failed)); fi
done
((healthy > 0)) || broken "no member calls the cluster HEALTHY"
((failed == 0)) || fault "status fails at a member that serves, while $healthy others call the cluster HEALTHY"
fine "every member says HEALTHY"
