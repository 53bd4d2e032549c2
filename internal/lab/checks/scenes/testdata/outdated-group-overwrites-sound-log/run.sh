#!/usr/bin/env bash
# All members' disks are put back to before a hold, so the group stops, and asks for the newest disks. One member gets its own back,
# while the others run. CONTROL=1 leaves that member stopped.
. "$(dirname "$0")/../lib.sh"
cluster 3 3
signal STOP m1 m2 m3; for m in m1 m2 m3; do cp -a $m $m.old; done; signal CONT m1 m2 m3
within 30 meridian timestamp && meridian gc hold nightly "$(meridian timestamp)" --for 6h >/dev/null || broken "gc hold"
sleep 8 # A roll covers the hold.
poweroff m1 m2 m3
for m in m1 m2 m3; do mv $m $m.newest; mv $m.old $m; start $m; done
is_outdated() { meridian status --json | grep -q log-outdated; }
within 60 is_outdated || broken "the group does not notice its loss"

poweroff m1; rm -r m1; mv m1.newest m1
control || { start m1; sleep 10; stop m1; }
stop m2 m3
meridian backup saved --data m1 >/dev/null && rm -r m1 m2 m3 || broken backup
meridian restore saved --name m1 --data m1 --switched-off m1,m2,m3 --yes >plan 2>&1 || broken "restore: $(cat plan)"
start m1; start m2; start m3
within 60 meridian gc && meridian gc >gc.out || broken "no service after the restore"
grep -q nightly gc.out && fine "the sound disk still had the hold"
fault "a group that knew its log to be outdated has overwritten the only disk that had the hold"
