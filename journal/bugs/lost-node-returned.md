# lost-node-returned: an old disk did not wait for a lost node that had been taken back

**Status:** fixed.

**How it showed.** In a test. A storage node started on an old disk while the only node that could expose
it was listed as lost. That node was taken back, and was down again when the third node started. The old
disk and the third node elected a leader, which read the value from before an acknowledged write.

**Found by** a second reader.

**Cause.** A running node added to its set of nodes that are gone, and never took one out
(`diskState.gone`). So it never again waited for that node to verify its disk or to show its log. It also
went on counting that node as lost when it decided whether to hear unknown senders.

**Fix.** The set follows the coordinator's list, except that a banned node stays in it. The list is
fetched every 5 s while it has a lost node that has not been removed (`internal/store/session.go`).

For those 5 s, or while it is cut off from the coordinator, a node still takes the other for lost. What an
old disk does until then counts as two bad disks, which P4 does not cover in a range of three.

**Cost.** All nodes fetch the list during a repair, and not only those that share a range with the lost
node. If a node returns, and dies before it has verified a disk, it must be given up again.

**Tests.** `TestAnOldDiskWaitsForALostNodeThatWasTakenBack`,
`TestARunningNodeLearnsThatALostPeerWasTakenBack` and `TestABannedNodeStaysGoneWhateverTheListSays` in
`internal/store`. Their coordinator is a fake one, and keeps no stamps.

**Second reader.** On real processes, a node was displaced by an empty one, both its peers rebooted, and it was
then taken back. The range served before and after that, and also once a peer was killed. The old disk's own case
was run only in its test.
