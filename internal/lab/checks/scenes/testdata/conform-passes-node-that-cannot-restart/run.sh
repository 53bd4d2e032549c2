#!/usr/bin/env bash
# `conform` exits 0 for a node that can never be restarted.
# CONTROL=1 lets the node start beside its old lock file. The script makes only two checks, to save time: a whole run
# ends the same way.
. "$(dirname "$0")/../lib.sh"
tool example-engine ./examples/engine

cat >my-node <<NODE
#!/bin/sh
[ -z "${CONTROL:-}" ] && [ -e "\$MERIDIAN_NODE_DIR/LOCK" ] && { echo "the directory is locked"; exit 1; }
touch "\$MERIDIAN_NODE_DIR/LOCK"; exec example-engine
NODE
chmod +x my-node
MERIDIAN_BOOT_DIR=$W/boot meridian-lab conform --only serving,restart --dir trial -- ./my-node >said 2>&1
code=$?
grep -E '^(kept|broken|unchecked|[0-9]+ kept| +the cluster did not)' said | cut -c1-160
grep -q '^kept  *place' said || broken "the nodes did not get a range"
if control; then ((code == 0)) && grep -q '^kept  *restart' said && fine "a good node passes"; broken "a good node does not pass"; fi
((code == 1)) && fine "the node fails the test"
fault "conform exits with $code for a node that cannot be restarted"
