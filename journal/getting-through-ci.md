# Getting the suite through CI

**Summary.** CI refused the work since a3ea655 three times, each time for another test, and three of
nine local runs had failed too. We repeated the whole suite two at a time, repeated single tests on
crowded cores, and traced each failure to its cause before changing anything. Seven causes were
defects in Meridian, one was a bug in PD's client, and the rest were in the tests and their harness.

[flaky-tests.md](flaky-tests.md) has the search before this one. The second opinions on the changed
tests are in [replaced-tests.md](replaced-tests.md#second-opinions-on-the-changes-since-6d9b616).

## Each failure

A rate is failed runs out of all runs. *Jitter* means temporary random sleeps of up to 100 ms in the
code under test, and *pauses* means SIGSTOP for up to 1.5 s. Where a failure was too rare to count,
the rate is that of a new test which forces its timing.

| what failed | cause | where the fault was | before | after |
|---|---|---|---|---|
| `TestAStockClientReturnsToARestartedRelay…`, in CI | [A member named a relay that the client could not dial yet.](#the-stock-client-and-the-restarted-relay) | Meridian | 9 of 200 | 0 of 200 |
| `TestRandomFaults` | [A quiesced replica missed its removal.](#the-replica-that-stayed) | Meridian | 1 of 200 | 0 of 720 |
| Seeds 7104 and 8551 of the placement simulator | [Two ways past a copy budget.](#two-copy-budgets) | Meridian | 2 of 2 | 0 of 2 |
| Torture under `-race` reported a data race | A queued reservation of IDs read a variable that its caller overwrote on giving up. No ID could repeat. | Meridian | 23 of 25, forced | 0 of 25 |
| Storage tests of a3ea655: "another process listens on…" | A child holds a copy of a closed socket until its exec. A rollback marker's lock had the same fault. | Meridian | 1 of 1, forced | 0 of 25 |
| Torture reported a timestamp of 0 | [PD's client reuses a cancelled request.](#the-timestamp-of-0) | PD's client | 3 of 3, forced | 0 of 25 |
| `TestOldDiskFromBeforeTheGroupGrew` | It copied a running member's directory, and a file was renamed meanwhile. It now suspends the member. | test | 1 of 15 suites | 0 of 25 |
| `TestADigestConfirmsOnlyWhatIsUnchanged…` | It assumed that the next leader had a change which only some majority had. | test | 63 of 508, jitter | 0 of 645 |
| `TestMemberThatLostItsRoutes…` | A member that was cut off read an old answer after the cut had healed. | test | 6 of 60, jitter | 0 of 143 |
| `TestASplitNeedsASecondReplica…` | The test's storage node answered after its session had closed. | test | 3 of 60, jitter | 0 of 143 |
| A panic in the tests of `placement` | The test's group was asked for its leader before it had one. | test | 1 of 154, pauses | 0 of 146 |
| The mutant of `TestARangeThatStillReports…` survived | The test waited on the wall clock, and the members on one that skips stalls. | test | 3 of 77 | 0 of 194 |
| The mutant of `TestEpochNeverGoesBack…` survived | The new leader caught up before the lookup began. | test | 5 of 162 | 0 of 467 |
| Torture's memory limit under `-race` | It counted the detector's memory, which was two thirds of the growth. Such builds now count Go's heap. | test | 8 of 8 | 0 of 25 |

`make test` also lacked `-count=1`, so a local run could replay an old pass. The two earlier refusals
had been mended already: [the leak of unread answers](flaky-tests.md#the-defects), and the mutant that
`TestFrozenSourceIsSwept` missed. Neither recurred.

### Under far heavier crowding

Six more suites ran two at a time. From the third on, the independent check and a stress run shared
the machine, at a load average of up to 1,018 on 32 cores. Three suites failed, in seven tests, and the
check had a finding too. Where the log did not settle the cause, we inferred it, and then forced it to
get the same message.

| what failed | cause | where the fault was | before | after |
|---|---|---|---|---|
| The independent check: `status` said "unavailable" while timestamps were served | A sample fell into a stopping leader's handover, and was not repeated, because that member was not counted as a voter. Inferred. | Meridian | 1 of 1, forced | 0 of 25 |
| `TestEveryMemberIsReplacedUnderLoad` | During an election, a command could choose a removed member, and give up on its word. Inferred, and starvation alone is possible too. | Meridian | 9 of 20, forced | 0 of 20 |
| `TestRouterOutlivesAllTheMembers…` | It killed a voter before the new member had been admitted. | test | 4 of 4, forced | 0 of 4 |
| `TestRolledBackNodeIsGivenItsOldVoteByACopy` | An election gave the lead to the one node that could not send the copy. Inferred. | test | 12 of 12, forced | 0 of 12 |
| Torture's run with clones, for liveness | It read 24 ranges in turn within one deadline of 5 s, and each read took 200 ms. Inferred. | test | 2 of 11, on one core | 0 of 12 |
| `TestAWipedMemberThatListsOnlyItself…` | One request for a status took over 1 s. | test | 1 of 15 suites | 0 of 25 |
| `TestOneGatewayStarvesAllOthers` and `TestOneRelayCannotUseUpTheTimestamps` | They assert a median wait under 100 ms, and got 143 and 441 ms on the starved machine. | test | 1 of 15 suites | [replaced later](judging-greed.md) |

## The stock client and the restarted relay

We recorded every answer of `GetMembers`, every stream and every error of the real client. The five
failures that we read all went the same way. The times are from one of them.

| time, s | event |
|---|---|
| 0.17 | The relay is killed, and the client's next dial fails, so it backs off from that address. |
| 0.21 | The relay is started again. |
| 0.31 | A member names the relay. The test takes the client to be back. |
| 0.69 | The client cannot dial the relay, asks again, and is sent to the leader. Its stream opens there. |
| 1.33 | The test freezes the leader. |
| 4.33 | The client's deadline of 3 s ends the call, with "context canceled". |

So the client was moved a second time, and the fault was Meridian's. A frontend under 4 s old should
not be named to a running client, but that rule had two holes. It was dropped when every frontend was
that young, as in a test's new cluster. And a client counted as new at any member that it had not yet
asked for the leader, however long it had run, so the second hole was open in old clusters too.

A frontend now qualifies if it is 4 s old, or was running before the client started. If none does, the
client stays where it has asked. The test is unchanged. The premature return happened in 26 of 200
runs before, and in none after. In those 200 runs no call failed once the relay had answered. The
move back itself cost a batch in 62 of them, which a server cannot prevent.

**Wrong guesses.** The fix before this one removed an exception in `destinations`, on the evidence of
a log alone. That was the path for clients that have a stream, and this client had none. Our first fix
here dated a client from the arrival of its first call. The second reader showed that a fleet which
waits in that call while its cluster starts was then kept from every relay, so it is now dated from
the answer. No test in the suite covers that, since the scene depends on timing.

## The replica that stayed

A leader announces a removal once. A quiesced follower that lost the message, on a link that failed
one way for too short a time to count as dead, was never looked at again. A deposed leader could stay
in the same way. Followers already list their ranges to their leaders' nodes each second, and a node
now answers with the entries that are wrong. The sweep looks up a leader that no majority has listed
for 10 s. Neither destroys anything by itself.

The three scripted tests failed 10 times of 10 before. They are the better evidence, since 720 clean
random runs would happen by luck about 3% of the time. At 6,000 quiesced replicas, handling the lists
and picking orphans went from 0.22 to 0.45 ms of CPU a second, in a microbenchmark. The answer had
no limit at first, so that a false list of 30 MiB made a node allocate 184 MiB. It is now cut at 64 KiB.

## Two copy budgets

In seed 7104 a range grew to 500 MB before its copy began, and the next leader counted that copy as
256 MB. Such a move is now given up, so that the range splits first. In seed 8551 a copy was given
up, its learner could not be removed, and its reservation was released while it ran on. The
reservation now stays while the source reports a copy. 1,500 other seeds pass, which is too few to
show a lower rate than 2 in 10,000.

**What failed.** The first fix kept that reservation without a limit. The second reader showed that
one stalled copy, or one lying source, then stopped other repairs for good. The limit is now 5 minutes,
after which the budget can be exceeded by that copy's share. The fix also made an older bug easy to
hit, by which a range was marked as unsplittable although no split had been tried.

## The timestamp of 0

One of nine crowded torture runs reported that the stock client had got a timestamp of 0. If a call's
context ends just after its request is queued, the client returns the request to its pool while it is
still in the queue. A later call takes its completion for its own. Ending the context at that moment
shows the bug within 30 calls, against a stand-in server too. The second reader found that it can also
return the cancelled call's timestamp: 7 of 40 forced calls were older than another client's.

The lab now abandons a call instead of cancelling it. Every answer that a caller gets is still
checked. [The documents](../docs/pd-compatibility.md#a-bug-in-the-stock-client) warn users.

## Still open

- `TestRolledBackNodeIsGivenItsOldVoteByACopy` never reaches the safeguard in its name, because the
  coordinator exposes the old disk first. A scripted test in `store`
  [now does](regression-tests.md#what-was-mended).
- A command can still fail with "no member leads" if a member without a leader answers at once, and
  every other is always over 300 ms late. The client also knows that answer only by its text.
- `status` samples again for only 0.6 s, so a longer handover can still be called an outage. In a true
  outage that is due to sick disks, it now answers 0.6 s later than before.
- One control of the independent check can plant nothing, if every register is written before it is
  read after the rollback. That happened once, and failed the run. It has
  [since been mended](regression-tests.md#what-was-mended).
- A removed member was still running 23 s after its removal on the starved machine. And by reading, if
  a dead fourth voter is removed and the leader dies before its followers learn of it, the group waits
  for a restart. Neither was reproduced.
- With pauses of 2.5 s and 700 ms of jitter together, 1 of 22 runs of `placement` failed in a test's
  first gRPC call, with "error reading server preface". The dialer's timeout of 3 s is the likely cause.
- With four clusters on two cores, torture's attack with idle connections failed its check of liveness
  in 4 of 8 runs, and the harness's own echo took up to 8 s. Two of five such runs under `-race` failed
  the check of the median wait, which was not diagnosed. `make test` runs that attack only against a
  mutant. On such cores the attack can also be too slow to reach the memory limit.
  [judging-greed.md](judging-greed.md#idle-connections) has what was mended since, and what is left.
- A fleet that starts at the very moment when a cluster without relays elects its first leader can end
  up on one member, because no other serves yet. That was so before these changes too.
