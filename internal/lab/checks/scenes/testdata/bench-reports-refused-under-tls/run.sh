#!/usr/bin/env bash
# `bench reports` cannot run under TLS.
# CONTROL=1 makes up only one node.
. "$(dirname "$0")/../lib.sh"

plan 3
issue() { meridian cert issue --role "$1" --name "$2" "${@:3}" >/dev/null || broken "no certificate for $2"; }
meridian cert ca >/dev/null; issue admin ann; issue store made-up --host made-up.invalid
for m in m1 m2 m3; do issue member $m --host "${ip[$m]}"; member $m --certs certs/$m; done
within 30 meridian init --certs certs/ann && within 30 meridian timestamp --certs certs/ann || broken init
stores=6; control && stores=1
meridian-lab bench reports --stores $stores --ranges 600 --certs certs/made-up 2>err && fine "the nodes reported"
grep 'give each node a name of its own' err || broken "$(<err)"
fault "bench reports cannot make up $stores nodes under TLS"
