#!/usr/bin/env bash
# Timely renewals of gateways' certificates make `status` DEGRADED.
# CONTROL=1 renews the certificates before the gateways start.
. "$(dirname "$0")/../lib.sh"
tool sign "$HERE/../sign"

plan 3
sign ca isca=1 cn=root until=87600h && sign certs/ann ca=ca ou=admin cn=ann || broken certificates
export MERIDIAN_CERTS=certs/ann
for m in m1 m2 m3; do
	sign certs/$m ca=ca ou=member cn=$m host=${ip[$m]} || broken certificates
	member $m --certs certs/$m
done
within 30 meridian init && within 30 meridian timestamp || broken init

# Six gateways have certificates of 100 s, which fall due after 15 to 30 s. All are renewed after about 5 s, for a year.
gateways=(g1 g2 g3 g4 g5 g6)
renew() { for g in "${gateways[@]}"; do sign certs/$g ca=ca ou=gateway cn=$g || broken renewal; done; }
began=$SECONDS
for i in "${!gateways[@]}"; do
	sign certs/${gateways[i]} ca=ca ou=gateway cn=${gateways[i]} from=-$((60 - 3 * i))s until=$((40 + 3 * i))s || broken certificates
done
control && renew
for g in "${gateways[@]}"; do start $g meridian agent --socket "$W/$g.sock" --certs certs/$g --name $g; done
listed() { [[ $(meridian gateway list --json | jq '.gateways | length') == 6 ]]; }
within 8 listed || broken "the gateways are not listed"
sleep 3
control || renew
((SECONDS - began < 14)) || broken "too slow"

looks=0 false=0
while ((SECONDS - began < 36)); do
	said=$(meridian status --json | jq -r '.verdict as $v | .warnings[]? | select(.code == "certificate-expiring") | $v + ": " + .text')
	((++looks))
	[[ -z $said ]] || { ((++false)); echo "$said" >>said; }
	sleep .3
done
((false)) || fine "no warning in $looks looks"
uniq said
meridian cert show certs/g1 | head -n 3
fault "$false of $looks looks at status warned of certificates that had been renewed for a year, at least 2 s before they fell due"
