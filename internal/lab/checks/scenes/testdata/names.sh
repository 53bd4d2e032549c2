# For scenes whose hosts go by names in DNS, such as m1.db, and change their addresses.
publish() { local h; for h in "${!ip[@]}"; do echo "$h.db ${ip[$h]}"; done >zone.new; mv zone.new zone; }
serve_names() { # once all other hosts exist
	tool names "$HERE/../names"
	host dns; publish; start dns names "${ip[dns]}:53" zone
	echo "nameserver ${ip[dns]}" >resolv.conf && mount --bind resolv.conf /etc/resolv.conf || broken resolv.conf
}
move() { # move HOST HOST: they exchange their IP addresses, or in the control get unused ones
	local h first=${ip[$1]}; ip[$1]=${ip[$2]} ip[$2]=$first
	if control; then ip[$1]=10.9.0.101 ip[$2]=10.9.0.102; fi
	for h; do ip -n "$h" addr flush dev eth0 && ip -n "$h" addr add "${ip[$h]}/24" dev eth0 || broken addresses; done
	for h in "${!ip[@]}"; do on "$h" ip neigh flush all; done
}
