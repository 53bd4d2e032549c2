#!/usr/bin/env bash
# Starts one machine's part of a trial cluster, in the background. Logs, process IDs and results go
# to the current directory. The same line serves for a restart.
#
#   machine.sh member   SELF MEMBERS DIR
#   machine.sh init     SELF MEMBERS
#   machine.sh relay    SELF MEMBERS
#   machine.sh stores   SELF MEMBERS DIR NODES/RACKS/RANGES INDEX...
#   machine.sh load     SELF MEMBERS LOAD-MACHINES GATEWAYS RATE START-AT DURATION [FLAG...]
#   machine.sh gateways SELF MEMBERS LOAD-MACHINES GATEWAYS RATE START-AT DURATION [FLAG...]
#
# SELF is this machine's host name. MEMBERS and LOAD-MACHINES are host names, separated by commas.
# Storage node INDEX stands in rack INDEX mod RACKS, so give a machine indexes that are RACKS apart.
# `load` runs gateways, which pass their timestamps to LOAD-MACHINES so that order can be checked.
# `gateways` does the same, and also starts a relay beside them.
#
# ZONE and RACK say where the machine stands. To spread replicas over three zones, give 3 as RACKS,
# and each zone the indexes with one remainder. For 2+2+1, give NODES/5/RANGES/5, and each near zone
# two remainders. RANGE_BYTES and COPY_BYTES_PER_S go to storage nodes.
#
# With MERIDIAN_CERTS set to this machine's certificate directory, everything uses mutual TLS.
# Each storage node needs a name of its own, so node INDEX uses its subdirectory storeINDEX, if that
# exists. Only INSECURE=1 does without TLS, and anyone on the network can then change the cluster.
set -euo pipefail

# The other two programs are expected beside this one.
readonly meridian=${MERIDIAN:-meridian}
readonly member_port=2379 relay_port=2390 pass_port=7700 first_store_port=10000

usage() {
	sed -n 's/^#   /usage: /p' "$0" >&2
	exit 2
}

# each HOSTS FORM rewrites every host in a list, with & standing for the host.
each() { sed "s/[^,]\+/$2/g" <<<"$1"; }

# start NAME COMMAND... runs a command in the background, with its files named after NAME.
start() {
	local name=$1
	shift
	"$@" >>"$name.out" 2>>"$name.log" &
	echo $! >"$name.pid"
}

start_server() {
	if [[ -n ${MERIDIAN_CERTS:-} ]]; then
		start "$@"
	elif [[ ${INSECURE:-} == 1 ]]; then
		start "$@" --insecure
	else
		echo "machine.sh: set MERIDIAN_CERTS to this machine's certificate directory, or set" \
			"INSECURE=1 to let anyone on the network change the cluster" >&2
		exit 2
	fi
}

member() {
	(($# == 1)) || usage
	start_server member "$meridian" serve --name "$self" --data "$1/member" ${ZONE:+--zone "$ZONE"} \
		--listen "0.0.0.0:$member_port" --peers "$(each "$members" "&=&:$member_port")"
}

# init founds the cluster. Run it once, on any one machine, for members that have never run before.
init() { "$meridian" init; }

relay() {
	start_server relay "$meridian" relay ${ZONE:+--zone "$ZONE"} \
		--listen "0.0.0.0:$relay_port" --advertise "$self:$relay_port"
}

stores() {
	(($# >= 3)) || usage
	local dir=$1 layout=$2 index port certs
	for index in "${@:3}"; do
		port=$((first_store_port + index))
		certs=${MERIDIAN_CERTS:-}
		if [[ -n $certs && -d $certs/store$index ]]; then
			certs+=/store$index
		fi
		MERIDIAN_CERTS=$certs start_server "store$index" "$meridian-store" --data "$dir/store$index" \
			--listen "0.0.0.0:$port" --advertise "$self:$port" \
			--labels "host=$self${ZONE:+,zone=$ZONE}${RACK:+,rack=$RACK}" \
			--range-bytes "${RANGE_BYTES:-96000000}" \
			--layout "$index/$layout" --copy-bytes-per-s "${COPY_BYTES_PER_S:-100000000}"
	done
}

load() {
	(($# >= 5)) || usage
	start gateways "$meridian-lab" bench timestamps ${ZONE:+--zone "$ZONE"} \
		--gateways "$2" --rate "$3" --start-at "$4" --duration "$5" --save "$self.ticks" \
		--pass-on "0.0.0.0:$pass_port" --pass-to "$(each "$1" "&:$pass_port")" "${@:6}"
}

gateways() {
	relay
	load "$@"
}

(($# >= 3)) || usage
readonly role=$1 self=$2 members=$3
MERIDIAN_ADDR=$(each "$members" "&:$member_port")
export MERIDIAN_ADDR
case $role in
member | init | relay | stores | load | gateways) "$role" "${@:4}" ;;
*) usage ;;
esac
