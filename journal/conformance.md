# A conformance test for anyone's node

Nothing told the author of a storage node which of Meridian's promises it kept. `meridian-lab conform` runs four copies of any command behind a wiretap, and checks 14 duties in one to two minutes.
The reference node and a new example engine pass, and each check fails on a build of that engine which breaks its duty.

## Options

Only the chosen ones were built.

| question | chosen | rejected, and why |
|---|---|---|
| The other side | A real coordinator, with a proxy in front | A scripted one. It would be quicker, but a node could pass it and fail with the real one, and a restore could only be imitated. |
| How calls reach the proxy | It rewrites the addresses in `GetMembers` | Diverting them as torture does, which needs the lab's own code inside the node. |
| How a refusal is seen | A flawed order to add a learner, and then a valid one. Each has its own replica ID. | Waiting for nothing to happen, which a slow node passes. Or a flawed transfer, which a chance election imitates. |
| How a copy is timed | From the first command at the tap to the first report that the learner has data, against the highest rate granted | Counting bytes on the network, which knows nothing of compression or declared sizes. A slow machine can only make this check pass. |
| Where its data comes from | The node fills its first range itself, or the check is not made | An interface for writes, which every engine would have to build only for the test. |
| How a node is told who it is | Variables, and the same values as words in its arguments | Fixed flags, which nobody's program has. |
| TLS | None | It would be a second thing to get right before the first result. |
| A check that cannot be made | Exit code 0, or 5 with `--strict` | Failing. Searching for locks and listing served ranges are optional. |

## Wrong guesses

- **A restart does not raise a range's term.** The first check of restarts killed every node and waited for a report in a later term. The reference node failed it, since its leader goes on in its old term.
  The check now asks for a transfer.
- **A budget is not the rate.** A copy that was meant to take 4 s took 15 s, because the throttle begins at a quarter. The check goes by the rate in the command.
- **The coordinator's view is too kind for P9.** It also weighs other nodes' words, so the check of served ranges reads the leader's own list at the tap.
- **Fourteen clusters of three members do not fit two busy cores.** An idle member took 4% of one. A run without the failover now has one member, and the mutants run five at a time.

## The example engine

We wanted a few hundred lines, and it has 900, of which 240 face the kit and clients. The rest is what a range needs around etcd's Raft: a file, a transport, copies, splits, and forgetting a removed replica.
It was kept that small by one lock, by rewriting a range's whole file at each change, by sending reads through the log, and by leaving merges out. Two of its rules are easy to miss:

- A replica is made only from a copy, and only if no replica on the node has any of its keys. Otherwise a follower that has yet to apply a split would get the new range twice.
- A removed replica leaves its ID behind. A deposed leader's copy could otherwise bring it back without its votes.

It has no simulator. It is tested by the conformance test, and by one test in which its values outlast every node that first had them.

## What is left

- No key is read or written, so a node that loses data passes.
- A node that skips its quorum check, or keeps its fence only in memory, passes. The first needs a deposed leader that still believes in itself, and the second a tap that lies about the fence in every answer.
- Merges are not tried. `status` and this test can differ, since `status` goes by what a node declares.
