#!/usr/bin/env bash
# One range without a route holds up the agent's lookups of healthy ones.
# CONTROL=1 has the same losses and recovery, but nobody asks the agent for the lost range.
. "$(dirname "$0")/../lib.sh"
export PYTHONPATH=$REPO/clients/python/src PYTHONDONTWRITEBYTECODE=1 MERIDIAN_SOCKET=$W/agent.sock
cluster 3 5
meridian pause >/dev/null && meridian range split --key m >/dev/null || broken split
holders() { meridian range show --key "$1" --json | jq -r '.replicas[].node'; }
used=($(holders z))
lost=($(meridian node list --json | jq -r '.[].id' | grep -vxF "$(holders z)"))
for i in 0 1; do within 30 meridian range move --key z --from "${used[i]}" --to "${lost[i]}" || broken move; done
sleep 6
for s in s1 s2 s3 s4 s5; do
	id=$(meridian node list --json | jq -r ".[] | select(.addr == \"${ip[$s]}:20160\").id")
	[[ $id == "${lost[0]}" || $id == "${lost[1]}" ]] && gone+=" $s"
done
poweroff m2 m3 $gone
export MERIDIAN_ADDR=${ip[m1]}:2379
sleep 2
names=m2,m3,${lost[0]},${lost[1]}
recover() { meridian recover --switched-off "$names" --disk-lost "$names,later-members" --off-by "$(date -u '+%F %T UTC')" --yes >recover.log 2>&1; }
within 60 recover || { cat recover.log; broken recover; }
start g meridian agent --pd-listen 127.0.0.1:2379
locate() { python3 -c "import meridian_client as m; m.Client(timeout=3).locate(b'$1')"; }
within 60 locate a || broken "the healthy range has no route"
locate z 2>/dev/null && broken "the lost range has a route"

other=z; control && other=b
echo "PD's client at the member:"; on g prog $other "$MERIDIAN_ADDR" | grep ANSWER | head -3
echo "PD's client at the agent:"; on g prog $other 127.0.0.1:2379 >pd.log; pd=$?; grep ANSWER pd.log
python3 "$HERE/gateway.py" $other; python=$?
locate a || broken "the healthy range has lost its route"
((pd == 3 || python == 3)) && fault "one range without a route keeps callers of the agent from the route of a healthy one"
((pd == 0 && python == 0)) || broken "a gateway failed"
fine "the healthy range's route was served"
