# second-init-sends-time-back: `init` in place of `restore` gave timestamps again

**Status:** fixed while any keeper or storage node of the first cluster calls. Otherwise open.

**Found by** a model, as [a limit of an earlier fix](init-takes-over-meridian-nodes.md), and shown on real processes by an independent check of 917675b2, by a model.

**How it showed.** A cluster had moved in with a floor that was 10 minutes ahead. Its members lost their disks, and the operator repeated the first `init`. Timestamps began at the floor again,
under the same cluster ID, while the old keepers ran and were refused.

**Cause.** `init` asked only the members, which knew nothing.

**Fix.** A node that has a fence names its cluster whenever it looks for a leader, which it does at least every 3 s. An empty member remembers that for 4 s, and meanwhile refuses to found a
cluster with that ID. It founds none until it has listened for as long.

| option | why not |
|---|---|
| Stop timestamps once such a node registers | Some have been given by then, and one stolen certificate could stop any cluster that has moved in. |
| Refuse any ID that a caller names | The nodes of the old coordinator name it too, when they are pointed at the members early. |
| Go by the members' rollback markers | A rehearsal leaves the same ones, and a reboot leaves none. |
| Wait until the callers stop | An `init` that was left running would succeed at their first silence. |
| A flag that overrides the refusal | Such nodes could never join the new cluster, so stopping them loses nothing. |

**Cost.** `init --cluster-id` takes until the members have run for 4 s. A stolen `store` certificate can hold up that one command, whose refusal names the caller's address.

**What stays open, and why.** The nodes may all be off, or cut off from the member that founds, or run 0.3.0, or speak only PD's protocol. Empty members that hear nobody then hold just the bytes of a first
cutover, or of one after a rehearsal, and get the same command. To refuse the one is to refuse the other. Timestamps go back only if the old ones were ahead of the wall clocks, since the new ones begin
at the later of those and the floor. `status` says so as soon as an old node registers.

**Tests.** `TestInitRefusesTheIDOfAClusterWhoseKeeperCalls` and `TestInitTakesNoReferenceNodeThatAnotherFoundingHasServed` run the real programs.
`TestAnIDIsFreeOnlyAfterAWhileWithoutItsOrphans` has two mutants. `TestASecondInitWhileAllNodesAreOffKeepsTheOrder` is marked as expected to fail.
