# Members behind a full queue

In [the third run on real machines](runs/whole-target.md), the fleet filled the queues ahead of the members' sockets. Their answers to each other came seconds late, or not at all.
Nearly every wait had been chosen for a network that delivers promptly or is cut, so each gap made them begin something again.

## What the logs and the code showed

| cause | cure |
|---|---|
| A connection was closed after 1 s without an echo, which its peer took for a crash. A new one had 1 s for TCP and TLS. | Attempts overlap, one each second, with 10 s each. The old connection is used meanwhile, and left for the peer to close. |
| Datagrams need a session, which ended after 1.25 s of silence. So both paths failed together. | Members keep it for 5 s, and dial it in the same way. |
| Logs and admissions waited in TCP behind copies of heartbeats. This is inferred from the code. | Copies are left out while the kernel has unsent bytes. |
| A regrouping began again, with new voter IDs, after 300 ms of silence. | It waits 3 s. |
| Most new terms were floors, taken within 0.3 s of a contact's return. | While answers keep coming late, a member waits 3 s before it takes a floor, stands or steps down. |
| The queue of handshakes was full within 1.3 s of a member's start. | Gateways are let in at 50 a second. That doubles in each 100 ms with a leader, and halves in each without. |
| [A recovery came too soon, and the next too late.](bugs/hasty-recovery.md) | |

## Options that were weighed and not built

- **Longer leases and contacts.** The proof against a member that is put back rests on them. So nobody serves while round trips take over 0.5 s, and only [less load](shield.md) helps there.
- **A time limit for dials that doubles.** A mended link would be found only at TCP's next retry.
- **Refusing gateways while there is no leader.** Each refusal brings another attempt. One that waits costs no packets.
- **A port of the members' own.** The queue is ahead of all sockets.

## In the simulator

`fillQueues` gives each member a delay that wanders up to a limit, and spells of up to 90% loss. Each figure is from ten seeds of a minute, and only the changes to `leadership` play a part.
A first design called an answer late after 400 ms. The one that was kept does so after twice the usual round trip and 100 ms.

| limit, ms | members | new terms: before | first design | kept | tenths of a second with an answer, %: before | first design | kept |
|---|---|---|---|---|---|---|---|
| 400 | 3 | 1.1 | 1.5 | 0.4 | 95 | 95 | 98 |
| 400 | 5 | 1.2 | 1.7 | 0.4 | 75 | 75 | 84 |
| 400 | 3, one frozen | 3.5 | 3.2 | 1.5 | 53 | 61 | 82 |
| 1,000 | 3 | 2.3 | 1.5 | 1.0 | 38 | 46 | 44 |
| 1,000 | 5 | 1.6 | 1.7 | 1.5 | 16 | 22 | 21 |
| 1,000 | 3, one frozen | 1.5 | 0.8 | 0.8 | 13 | 28 | 32 |

At 1,000 ms, two rebooted members had a leader after 12.5 s at the median and 41 s at worst, where they took 31.5 and 78 s. At 3,000 ms no design served over 3% of the time.

**The cost** is that a leader which freezes during congestion, or up to 5 s after it, is replaced only after 3 s. Once the queues had drained, the longest wait for an answer was 3.3 s, against 4.2 s.
But it rose in five of the nine scenes, at most from 0.3 to 3.3 s. [At the peak](timestamp-lease.md#at-the-peak), no cost stood out from the noise.

The patience also [kept a leader that alone was slow](bugs/slow-leader-keeps-lead.md), which has been mended.

The waits only put off steps that `spec/group.pml` allows at any time. `spec/recovery.pml` has gained the step of going on without a survivor. Its quick searches pass, and its long ones were not run.
All storms then ran 56,850 fresh seeds (`-first 71000000 -seeds 20000`), in 209 minutes of one core. One seed failed, by [a fault of the simulator](replaced-tests.md#the-hard-storms-look-at-a-frozen-leader).

## On real processes

With round trips of 600 ms and 10% loss, two rebooted members had not rejoined after 2 minutes, and now did so in 7 s (`TestTwoMembersRejoinBehindAFullQueue`, one run each).
On the 151 machines, the members had a leader 0.8 s after two of them returned. That run also had the gateways' cures, and the changes outside `leadership` were not measured one by one.

A local trial with limits on packets showed nothing, since both builds had collapsed before its fault. In one run of it the fleet took 25 s to connect, where the old build took under 20 s.

## Wrong guesses

- The leader seemed to be stepping down. But it kept its term through 10 s without a lease, since late answers still satisfy Raft.
- Leaving copies out also removed the full buffer by which a dead connection was noticed. One that stays behind for 5 s is now replaced.
- Checking again after the survey seemed enough. On real machines the needless survey itself ran for 6 s, just as the members returned.
