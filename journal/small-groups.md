# When one or two voters may regroup, and when a silent third loses its vote

A lone voter's copy, or founders on old disks, could lead a second group, while two ordinary double faults left a group of three waiting for an
operator. Now fewer than three voters regroup only with a verified disk or a third member, and the time of a demotion depends on how the member
left. Both bugs are closed and both faults are survived, but the second only after a clean stop: the rule that was planned for it loses commits.

## The problem

[only-voter-copied](bugs/only-voter-copied.md) and [short-peers-again](bugs/short-peers-again.md) were the wrong answers. The two outages were
measured on real processes without storage nodes. Neither gave a timestamp in 30 s, and PD served in both.

| | fault | now |
|---|---|---|
| A | A member is rebooted cleanly 3 s after another's death. | serves |
| B | A member's process is stopped for 15 s, a second member dies, and the first returns. | serves |
| B' | The same, but the first was killed. | waits for the second, or for a recovery |

## Three rules were planned

**1. On SIGTERM, demote a silent voter before leaving.** Built. The silent one must have been unheard by both for 1 s, so that a supervisor's
restart is not caught by it.

**2. A verified voter of two may regroup with the demoted member, if that is verified too.** Refuted, first on paper and then by Spin
(`group/with-demoted`, 1,356 states). With voters b and c, let c regroup with a while b is cut off, and commit. Put c's disk back, and reboot it.
b is still a verified voter of two, so it regroups with c, and the commit is lost to one old disk. The argument for the rule had been that a
verified voter of two holds every commit, which the rule itself makes false. Either regrouping is safe without the other
(`group/only-with-demoted`), and nothing tells b which of the two worlds it is in.

So a demotion is a bet on the next fault, and only its timing is free.

| when a silent member is demoted | a crash and reboot beside it | B | B' |
|---|---|---|---|
| After 10 s, as before | serves | waits | waits |
| Only when another member gets SIGTERM | waits | serves | serves |
| **After 10 s, but after 5 minutes if it said that it was stopping** | serves, but waits in those 5 minutes | serves | waits |

The last was chosen. A member that was stopped on purpose usually comes back, and then ends the wait by itself. A dead one does not, and a reboot
beside a dead member must be no worse than before. A clean reboot beside a stopped member is no worse either, since SIGTERM demotes one that
stopped over 10 s ago. Rule 1 has the mirror cost: if the dead member returns while the stopped one stays away, those two wait.

**3. Fewer than three voters never regroup by themselves, unless one has a verified disk. The fifth vote waits until the earlier voters have stored
the growth.** Built, with three changes.

- Two voters may also regroup together with their demoted third. Otherwise a power cut would need an operator although all three had come back.
- A verified voter must resign before it regroups, so its process remembers under which ID it was verified, and says so in its evidence.
  A member of release 0.1.1 does not, and is judged as that release would judge it.
- The model found that the fifth member itself must have stored the list, if it is a demoted founder (`group/from-two`, at depth 51). The code
  waits for that anyway, but the model had said that safety must not depend on it.

## What could not be deleted

The plan was to delete `peerlist.go`, and with it the restarts that growth needs. Two old tests failed at once. In both, the third founder is cut
off, is *removed*, and never hears of that or of the growth. Two old disks and that member are a power cut of the first group. It counts as a
third damaged member, so this is beyond the assumptions, but release 0.1.1 survived it. So the wait for a longer `--peers` stays for lists of
three or more that have lost a member, and for all lists until an upgrade is finalized. A group that only grows needs no restart.

The call to one's own address, the lone voter's 300 ms of listening and `outrankFormerRival` are gone. `isRival` stays, for a founder that is put back with its memory.

## Runs

- Fresh seeds from 5,000,000, before the last change to the floor: 12,000 storms, 3,000 hard storms, 600 with clean stops and 3,600 harsh ones, with no violation.
  1,528 of the storms ended in a wait for an operator. A seventh of all storms are groups of one. Of 1,800 further storms of three or five, 8 waited.
- All eight mixes of this build and release 0.1.1 among three real members, once each: clean stops, reboots and pauses beside a dead member, and a power cut. Each
  served again, and in order. Growth beside 0.1.1 ran only at format level 1 of this build.
- Spin: every quick line of `group`, and of the long ones `from-two`, `short-peers-of-two`, `five-from-one`, `five-changing`, `four-late` and `regrowing-late`.

## What is left

A machine that a member has moved away from keeps its marker, and so passes for verified. Together with an old disk of the only other voter of its
time, it can regroup. That is two damaged members, which only a group that has since grown to five must survive, so the promises exclude it. A
directory that `meridian restore` has written, and that is started on two machines, is two restores.

## Ten mutants that were masked

The new rules made up for ten missing old ones, whose tests then passed. Each scenario was changed so that it gets past the new rule, mostly by
leaving one voter verified. [replaced-tests](replaced-tests.md#small-groups) lists them.
