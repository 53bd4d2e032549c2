#!/usr/bin/env bash
# Starts one machine's part of a cluster under load, in the background. It is for trials on a closed network, and
# uses no TLS. Logs, process IDs and results go to the current directory. The same line serves for a restart.
#
#   machine.sh member   SELF MEMBERS DIR
#   machine.sh stores   SELF MEMBERS DIR NODES/RACKS/RANGES INDEX...
#   machine.sh gateways SELF MEMBERS GATEWAY-MACHINES GATEWAYS RATE START-AT DURATION
#
# SELF is this machine's host name. MEMBERS and GATEWAY-MACHINES are host names, separated by commas.
# Storage node INDEX stands in rack INDEX mod RACKS, so give a machine indexes that are RACKS apart.
set -euo pipefail

readonly meridian=${MERIDIAN:-meridian}
readonly member_port=2379 relay_port=2390 pass_port=7700 first_store_port=10000

usage() {
	sed -n 's/^#   /usage: /p' "$0" >&2
	exit 2
}

# each HOSTS FORM rewrites every host in a list, with & standing for the host.
each() { sed "s/[^,]\+/$2/g" <<<"$1"; }

start() {
	local name=$1
	shift
	"$meridian" "$@" >>"$name.out" 2>>"$name.log" &
	echo $! >"$name.pid"
}

member() {
	(($# == 1)) || usage
	start member serve --name "$self" --data "$1/member" --listen "0.0.0.0:$member_port" --insecure \
		--peers "$(each "$members" "&=&:$member_port")"
}

stores() {
	(($# >= 3)) || usage
	local dir=$1 layout=$2 index port
	for index in "${@:3}"; do
		port=$((first_store_port + index))
		start "store$index" store --data "$dir/store$index" --listen "0.0.0.0:$port" --advertise "$self:$port" --insecure \
			--layout "$index/$layout" --labels "host=$self" --copy-bytes-per-s "${COPY_BYTES_PER_S:-100000000}"
	done
}

gateways() {
	(($# == 5)) || usage
	start relay relay --listen "0.0.0.0:$relay_port" --advertise "$self:$relay_port" --insecure
	start gateways bench timestamps --gateways "$2" --rate "$3" --start-at "$4" --duration "$5" \
		--pass-on "0.0.0.0:$pass_port" --pass-to "$(each "$1" "&:$pass_port")" --save "$self.ticks"
}

(($# >= 3)) || usage
readonly role=$1 self=$2 members=$3
MERIDIAN_ADDR=$(each "$members" "&:$member_port")
export MERIDIAN_ADDR
case $role in
member | stores | gateways) "$role" "${@:4}" ;;
*) usage ;;
esac
