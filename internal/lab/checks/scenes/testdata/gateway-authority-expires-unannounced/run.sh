#!/usr/bin/env bash
# `status` never warns of the gateways' expiring intermediate authority.
# CONTROL=1 lets the gateway's own certificate end then, under a sound authority.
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

ending=(from=-8760h until=45s) authority=() own=()
if control; then own=("${ending[@]}"); else authority=("${ending[@]}"); fi
expiry=$((SECONDS + 45))
sign gateways ca=ca isca=1 cn=gateways "${authority[@]}" && sign certs/g1 ca=gateways ou=gateway cn=g1 "${own[@]}" || broken certificates
start g1 meridian agent --socket "$W/g1.sock" --certs certs/g1 --name g1
served() { PYTHONDONTWRITEBYTECODE=1 timeout 5 python3 - "$W/g1.sock" <<'PY'
import socket, sys
s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); f = s.makefile("rb")
s.sendall(bytes.fromhex("4d52464c 1200 02 01" + "00" * 16 + "1600 02 07" + "00" * 8 + "0100000000000000 01000000"))
while (kind := f.read(int.from_bytes(f.read(2), "little"))[1]) != 8: assert kind != 11
PY
}
listed() { meridian gateway list | grep -q '^g1 '; }
within 10 served && within 10 listed || broken "the gateway does not work"

warns() { meridian status --json | jq -e 'any(.warnings[]?; .code == "certificate-expiring")'; }
within $((expiry - SECONDS - 8)) warns && fine "status warns: $(meridian status | grep 'expires soon')"
meridian status | head -n 1
sleep $((expiry - SECONDS + 3))
served 2>/dev/null || echo "After the expiry, the gateway gets no timestamp."
meridian status | head -n 1
fault "8 s before the gateways' authority expired, status had not warned of it"
