#!/usr/bin/env bash
# Two groups give timestamps, though every flag was true and every clock is right.
# The members are lost. The first restore uses a backup from before the keepers, at a site that is cut from them, and serves without a
# roll. That site loses power. The second restore, elsewhere, uses a newer backup that has the roll. It hears all keepers, and asks
# only for --switched-off. The first site's power returns before its link does.
# With ONE=1 the first group reaches one keeper, under TLS. That is fixed, and the scene must pass.
# CONTROL=1 lets the first group reach all keepers.
. "$(dirname "$0")/../lib.sh"
for h in m1 m2 m3 k1 k2 k3 n1 n2 n3 gw; do host $h; done
tls() { :; }
if [[ -n ${ONE:-} ]]; then
	meridian cert ca >/dev/null || broken "cert init"
	issue() { meridian cert issue --role "$1" --name "$2" "${@:3}" >/dev/null || broken "cert $2"; }
	for h in m1 m2 m3 n1 n2 n3; do issue member $h --host "${ip[$h]}"; done
	for h in k1 k2 k3; do issue store $h --host "${ip[$h]}"; done
	issue admin op; export MERIDIAN_CERTS=$W/certs/op
	tls() { echo --certs "$W/certs/$1"; }
fi
keeper() { start "$1" meridian keeper --data "$1" --listen "${ip[$1]}:2389" $(plain) $(tls $1) --labels "zone=$1"; }
areKept() { local k; for k in k1 k2 k3; do meridian ready "${ip[$k]}:2389" || return; done; }
plan 3; for m in m1 m2 m3; do member $m $(tls $m); done
within 30 meridian init && within 30 meridian timestamp || broken init
first_site=$MERIDIAN_ADDR
meridian backup early >/dev/null || broken backup
for k in k1 k2 k3; do keeper $k; done
within 30 areKept || broken keepers
sleep 8
meridian backup later >/dev/null || broken backup

poweroff m1 m2 m3 && rm -r m1 m2 m3
control || for m in m1 m2 m3; do sever $m k2 k3; [[ -n ${ONE:-} ]] || sever $m k1; done
meridian restore early --name m1 --data m1 --switched-off m1,m2,m3 --disk-lost m1,m2,m3,later-members \
	--off-by "$(date -u -d '+2 sec' '+%F %T UTC')" --yes >plan1 2>&1 || broken "the first restore: $(cat plan1)"
start m1; start m2; start m3
within 60 meridian timestamp || broken "no timestamps after the first restore"
! control || within 30 areKept || broken "the keepers are not let in"
[[ -z ${ONE:-} ]] || within 30 meridian ready "${ip[k1]}:2389" || broken "k1 is not let in"
sleep 10
meridian status | grep -E '^([A-Z]+:|!)' | cut -c1-200

poweroff m1 m2 m3
for h in m1 m2 m3 gw; do sever $h n1 n2 n3 k1 k2 k3 here; done
PEERS=n1=${ip[n1]}:2379,n2=${ip[n2]}:2379,n3=${ip[n3]}:2379 second_site=${ip[n1]}:2379,${ip[n2]}:2379,${ip[n3]}:2379
meridian restore later --name n1 --data n1 --peers "$PEERS" --switched-off m1,m2,m3 --yes >plan2 2>&1
case $? in 0) ;; 4) fine "the second restore is refused: $(tail -n 1 plan2 | cut -c1-200)" ;; *) broken "the second restore: $(cat plan2)" ;; esac
cut -c1-250 plan2
for n in n1 n2 n3; do member $n $(tls $n); done
old() { on gw meridian timestamp --addr "$first_site" --timeout 3s; }
new() { meridian timestamp --addr "$second_site"; }
within 60 new || broken "no timestamps after the second restore"
start m1; start m2; start m3
within 40 old || fine "the old group gives no timestamp"
back=0
for i in {1..10}; do a=$(new) && b=$(old) && c=$(new) || broken "no timestamp"; ((b <= a || c <= b)) && ((++back)); sleep .5; done
echo "the new group, the old one, and the new one: $a $b $c"
fault "both groups serve, and in $back of 10 rounds a later request got a lower timestamp"
