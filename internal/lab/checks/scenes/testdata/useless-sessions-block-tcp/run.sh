#!/usr/bin/env bash
# Where UDP passes an Open and little more, the client never falls back on TCP.
# CONTROL=1 has the proxy keep its ports, and the firewall drop all UDP. PLAIN=1 leaves TLS out: the first gateway then
# gets a few timestamps, with waits of seconds.
. "$(dirname "$0")/../lib.sh"

plan 3; host proxied; host filtered
if [[ -z ${PLAIN:-} ]]; then
	meridian cert ca >/dev/null && meridian cert issue --role admin --name ann >/dev/null || broken certificates
	export MERIDIAN_CERTS=certs/ann
	for m in m1 m2 m3; do
		meridian cert issue --role member --name $m --host "${ip[$m]},${ip[here]}" >/dev/null || broken certificates
		member $m --certs certs/$m
	done
else for m in m1 m2 m3; do member $m; done; fi
within 30 meridian init && within 30 meridian timestamp || broken init

sever proxied m1 m2 m3
packets=2; if control; then packets=0; fi
prog proxy "${ip[here]}:2379" "${ip[m1]}:2379" $(control && echo sticky) &
on filtered nft "add table ip fw; add chain ip fw out { type filter hook output priority 0; }; add rule ip fw out udp dport 2379 ct original packets > $packets drop" || broken nft
sleep 1

# TCP works for both.
ONLY_TCP=1 MERIDIAN_ADDR=${ip[here]}:2379 on proxied prog gateway 3 | grep -q '^[1-9]' && ONLY_TCP=1 on filtered prog gateway 3 | grep -q '^[1-9]' || broken "no TCP"

MERIDIAN_ADDR=${ip[here]}:2379 start proxied prog gateway 30
start filtered prog gateway 30
wait "${pid[proxied]}" "${pid[filtered]}"
stalled=
for g in proxied filtered; do
	read -r count longest <$g.log
	echo "$g: $count timestamps in 30 s, and the longest wait was $longest ms"
	[[ $count =~ ^[0-9]+$ ]] && ((count >= 100 && longest < 5000)) || stalled+=" $g"
done
[[ -z $stalled ]] || fault "these gateways got next to no timestamps, though TCP reaches healthy members:$stalled"
fine "both gateways were served"
