# A seeded simulator for whole storage nodes

**Summary.** The storage node lost acknowledged writes through bugs in its handshakes and its
joining, which are made of goroutines and sockets, and its one random test could neither damage a
disk nor be replayed. We now run whole nodes, unchanged, on a Go runtime that is edited at build
time to repeat itself for a seed, and we check their identity rules in Spin. The simulator finds the
old bugs in seconds, and with the model it found eight more, all of which are mended.

## The problem

`TestRandomFaults` deals ten faults in about 23 s of real time. It never loses, puts back or clones
a disk, and its seed fixes the faults but not the run. Three safeguards could be edited out with
every test still passing. A hung node and its clone lost writes in trials from outside, and so did
a rolled-back node that was given its old vote by a copy.

## The options

| option | what it would run | outcome |
|---|---|---|
| An event loop around `node`, as the group's simulator has around its core | the event loop, Raft, Pebble | Not built. Links, joining, sessions and copies would be test doubles, and both known bugs involved those. |
| `testing/synctest` alone | everything, in simulated time | Not enough. The runtime draws at random for `select`, maps and `math/rand`, and preempts by the real clock. |
| synctest on an edited runtime | everything, repeatably | Chosen. The shipped code needed one change: `Config.Port` became an interface. |

The edits are in `internal/lab/sim/seeded`, and reach the compiler through `-overlay`, as mutants
do. Each must match exactly once, so a new release of Go fails the build and names the line. The
price is a second compilation of every dependency, which took 4.3 minutes of CPU.

Each seed gets a process of its own. One stream of random numbers feeds every draw, so a map that
some library makes only on first use would otherwise shift all later draws in one run and not in the
next. A process also makes a crash simple: the dead node's goroutines stay blocked, and nothing is
wound down.

## On the old rules

These runs used the storage node of a3ea655, with an earlier form of the simulator.

| damage to disks | seeds | failed | of those, a client saw a lost write |
|---|---|---|---|
| a hung node is cloned | about 56, stopped at the 20th failure | 20 | 11 |
| a disk is put back to before it had a replica | 200 | 15 | 4 |
| none | 200 | 9 | 0 |

It also lost writes by moving a node to another machine and back with its old disk. The first two
rows are kept as mutants of today's code, which clients alone must catch.

## What was found

| by | the bug | the remedy |
|---|---|---|
| simulator | A node lost power and moved to a new address. Its peers wrote into the dead connection, which nothing resets. This explains the failures with no damage to disks, in the last row above. | A new address or incarnation ends the outgoing connection. |
| simulator | An old list of nodes overwrote a moved peer's address. The peer was heard, so no new list was fetched, and it was never dialled again. | The address in the hello stands for as long as that connection is heard. |
| simulator | A merge's frozen source quiesced, its target left the node, and the source was kept for good. | The periodic sweep for leftover replicas also looks at frozen ones that are quiescent. |
| simulator | Pebble creates a manifest and the marker that names it, and then syncs the directory once. A power cut that kept only the marker left a database that never opened. | `orderedFS` syncs in between. |
| simulator | A replica with an unverified disk asked the other voters how long their logs were, to learn what it may have forgotten. It asked a voter that had left, and whose node now had a learner with uncommitted entries. It then refused its vote to every voter for good. | Such a learner answers with what it has applied. |
| model | A superseded process was given, by a copy, a voter that its successor also had. | A replica that is created after a start with an unverified disk waits for its peers too. |
| model | Of five voters, one that has not fenced the old process is enough: it leads, and followers never learn whose acknowledgements it counts. | All voters must verify the disk. |
| model | The same, for a young replica that the old process got from a split. | All voters must verify the disk in that case too. |

One more was suspected from the design, and both tools reproduce it when `logrecovery.go` is edited
out: two old disks of five, a leader's and a follower's, lose a write.

## What failed, and wrong guesses

- **Random clients do not meet short states.** We edited out the rule that a new leader serves only
  once it has applied its predecessors' entries. Then 100 seeds saw no stale read, because the state
  lasts one round trip. Clients now read a new leader when it syncs, and one fault cuts a leader's
  power as it answers. It is then caught within ten seeds. Likewise, a disk is now put back while
  one replica lags and the nodes that could expose the disk are away, which chance would seldom
  arrange.
- **One safeguard at a time often does no harm.** 100 seeds each did not notice a fenced process
  being admitted, or being heard, nor an old rollback marker or clean shutdown being trusted: other
  rules stood behind each. Those have directed tests, as have the copy that forgets a vote and the
  sweep of a source that a merge still waits for. The model, which leaves out those second lines of
  defence, fails without each of the first four.
- **Nothing is preempted, and gRPC relies on it.** One of its retry loops spins until another
  goroutine has run. With the collector off, two seeds grew until they were killed. A goroutine that
  only reads the clock now sleeps, and each process has limits on memory and CPU.
- **We first took a node with no replicas for repaired.** Nobody talks to it, so its old disk is
  exposed late, and the next fault then made two damaged disks at once.
- **The model had 16 million states for two starts and a restore.** Clearing what only a later start
  would read, once the last start is used, left 261,338.

## Results on the new rules

The overwritten address failed one seed of 2,500. After that was mended, the learner with
uncommitted entries failed one seed of 4,000, and no other did. Each of those seeds passes with its
remedy. A seed took 0.57 s of CPU on a busy machine, and no run of 100,000 has been made yet, so
rarer bugs are likely.

One relative of the last bug is suspected, and no seed has shown it. If the longest log that a
replica hears of is that of a removed voter which has not yet been destroyed, a vote could be
withheld for good. That would stop a range, and give no wrong answer.

The bounds of the model are in [spec/storage.md](../spec/storage.md).

## The first long search

**Seed 1093 of 7d11437: a node gave up its ID, though its peers had verified its disk.** The fault
was in the simulator's fake coordinator. No client got a wrong answer.

1. Node 2 hung at write 17 of incarnation 1.1. A copy of its disk took over as incarnation 1.2.
2. The coordinator was restored, and forgot that grant. It went on hearing the copy's stamps.
3. The original woke, and reported write 18 before a peer told it that it was fenced. The fake
   coordinator put that stamp in the place of the copy's.
4. The copy later restarted, was shown that stamp, and set its disk aside.

The real coordinator never replaces a stamp with one from an earlier incarnation, but that rule was
written in package `placement`, and the fake lacked it. It is now in `Stamp.Updated`, which both
call. With that rule alone added to 7d11437, the seed's trace is the same up to step 4, and the seed
passes. `TestOriginalWakesAfterARestoreHasForgottenItsCopy` has the history.

**A narrower case remains in the real system.** If the restored coordinator hears the original
before it has any stamp from the copy, it keeps the original's, and the copy sets its disk aside.
The node then counts as one lost disk. The second case of that test shows it. We could have the copy
ignore stamps of earlier incarnations once its peers have verified it. We did not, because the same
stamp is the only evidence of a rollback when the peer that relied on the write has been given up,
or when a range has one replica. The simulator's judge does not excuse this case, so a seed that
reaches it fails.

**Seed 200470 of 097879f: the process crashed inside the Go runtime.** The fault was in our edits to
that runtime, which put a goroutine to sleep once it has read the clock 1,000 times in a row. The
runtime itself reads the clock for each timer that it fires, on a stack that cannot sleep. Here
1,000 requests waited for the ban check, and their timers were due at the same instant. The edit now
leaves the runtime's own reads alone. The seed's trace is the same up to the crash, and the seed
passes. `TestManyTimersAreDueTogether` has the case.

**Seed 28610 of 7d11437: a range was never repaired.** This was a bug in the storage node. No client
got a wrong answer. Node 24 was down while range 149 was merged away, and the nodes of that range's
other two replicas then lost their disks, one after the other, and were removed. The sweep destroys
a merged replica only on the word of a partner, and none was left. So node 24 kept the replica, and
refused every copy of those keys, although it was the only node that could take one.

Trusting the routes alone would have been simpler, but a replica with no partner left may be the
last that has its data. It now asks the nodes of the ranges that have its keys, and is destroyed
once two nodes of each confirm the route (`store/successors.go`). Under TLS they must have different
certificates, unless that is the asking node's own. That takes two new kinds of
message, which an older node ignores. A successor with fewer than two other replicas cannot confirm,
so the replica then stays, as before. With this remedy added to 7d11437, the seed passes.
`TestMergedReplicaWithNoPartnerLeftIsSweptOnItsSuccessorsWord` has the case.

These are the runs so far. The first was still going when this was written.

| commit | first seed | seeds run | damage to disks | seeds that failed |
|---|---|---|---|---|
| 7d11437 | 1 | about 39,000 | all kinds | 1093 and 28610 |
| 097879f | 200001 | 7,000 | all kinds | 200470 |
| 097879f | 300001 | 4,000 | clones only | none |
| 8bb397e | 400001 | 7,000 | all kinds | none |
| 7e2a520, with all three remedies | 500001 | 3,000 | all kinds | none |

No seed showed a lost write or a wrong answer. The one bug in the node took 28,610 seeds to appear,
so the last row is too short to rule out others as rare.

## Seeds that did not repeat

On overloaded machines, a few seeds have not repeated their digests. The cause is not found. These tries were at 25aa22c0, at a load of about 100 on 32 cores.

| guess | try | outcome |
|---|---|---|
| A timer of the real clock fires in a slow run. | 12 runs of seed 1, stopped again and again, so that each took over 60 s. | All agreed. Outside the bubble, a dump showed only the main goroutine and the runtime's own. |
| A full pipe parks the goroutine that prints the trace. | The reader of a trace of 200 kB waited for 8 s. | It agreed. |
| Some order depends on addresses, which further threads would shift. | 24 seeds, with and without 100 kB more of environment. | All agreed. |
| Earlier runs leave files behind. | Seed 1, in a `TMPDIR` that it had used before. | **It differed from the fourth line.** `os.MkdirTemp` draws its names from the seed, and draws again if one is taken. |

So a seeded binary that is run by hand needs a new `TMPDIR` each time. That does not explain the failure of `TestSimulatorRepeatsItself`, which gives each run one.
