# read-error-halts-replica: under TLS, a passing read error halts a replica until its node is restarted

**Status:** fixed.

**How it showed.** On real processes with TLS, a follower's reads of its tables failed with `EIO` for 2 s, and meanwhile it applied a raw
deletion. The node ran on, but that replica took no further part in its range. The log blamed a stolen certificate.

- With three storage nodes the replica was never repaired, since no other node could take it. `meridian explain` advised adding one.
- If that deletion was the range's last write, the replica was not replaced even with a node to spare. `status` said "degraded", and
  `meridian explain` said "nothing needs to move".

When another of the range's nodes was then killed, the range stopped, although two sound disks had it. A restart of the first node mended
that at once, and `status` does not advise it. No write was lost, and no answer was wrong. Without TLS the node exits, and is whole
once it has been started again.

**Found by** a tester.

**Cause.** `mvcc.Apply` returned the same kind of error for an entry that is bad and for a disk that cannot be read. `node.apply` passed
both to `failReplica`, which under TLS takes them for a peer's lie, and halts the replica until the next start.

The replica had acknowledged the entry before it halted. So if no write follows, its leader finds nobody behind and quiesces, and never
reports the replica as down. That still holds for a replica that is halted for a real lie, whose range the liar can ruin in any case.

**Fix.** Pebble's errors are marked as `mvcc.ErrUnreadable`, and stop the node, as every other failed read in its loop does. Errors of decoding
still halt only the replica.

**Cost.** Under TLS, such an error now stops the whole node until it is started again, as it does without TLS.

**Tests.** `TestAReadErrorUnderTLSDoesNotHaltAReplica` in `internal/store`. `TestAReadErrorWithoutTLSStopsTheNode` is its control.

**Second reader.** In both first cases on real processes, the node now exited and was whole after its restart, and the range outlived the second kill.
The test fails without the fix. In a trial that was not kept, each read of a table was failed in turn, under eleven kinds of write and under scans.
All 20,194 failures came back marked: none was swallowed, or became a panic. But a read from a snapshot could swallow one
([read-error-empty-value](read-error-empty-value.md)). By reading, a failed read of the kept log or in a change of a range already stops the node.
No way was found for a peer to make Pebble fail: a copy brings only keys and values, from which the node builds its own tables. That was not tried
with a stolen certificate. A table that stays unreadable stops the node again at each start, as it does without TLS.
