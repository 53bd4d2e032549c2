# lost-members-serve-again: members that were called lost start again, and two groups give timestamps

**Status:** open. No fix exists that keeps P8.

**Found by** a model, as what was left of [old-members-return](old-members-return.md), and shown on real processes by an independent check of 917675b2, by a model.

**How it shows.** A cluster has no roll. Two of its three members stop, and the operator recovers at the third, and names them in `--disk-lost`. A service manager starts them on their old disks
all the same, while their link to the third is cut. They elect a leader, and both groups give timestamps, out of order. So it is with a roll whose keepers were all ignored or removed.

**Cause.** The two are a majority of their list, and their rollback markers verify their disks. Nothing that they can reach knows of the recovery.

**Why no rule can tell.** Take the history in which the third member has died, and the two restart. P8 has them serve. In both histories they were stopped before anything differed, so they start on
the same disks and markers, and then hear only each other. `TestMembersThatWereCalledLostSeeWhatAMajorityBesideADeadMemberSees` plays both from one seed, and finds the disks equal.

**What was tried.** Without a roll, a marker was made to expire once its member had been stopped for 10 s, which is the least that such a recovery takes. That was built into the simulator's start of a member.

| with markers that expire | result |
|---|---|
| The fault, for five seeds | No promise is broken. |
| Its harmless twin | No timestamps, where P8 demands them. |
| The first 61 other tests of the simulator | One fails: `TestAMemberReturnsBeforeOrDuringTheDemotionOfAFullDisk`. |

By reading, it is no whole fix either. Members that restart within those 10 s, behind the cut, serve on through the recovery. Only "no majority restarts without all members, or an operator" is whole.
That would turn an ordinary fault, which P8 covers, into an outage, to guard against a statement that was false. It was not kept.

| other evidence | why it does not close this |
|---|---|
| The third member, once the link heals | It is used already: its first message ends the old generation. |
| A gateway or storage node that has seen the new generation | It refuses the old one already. If the old members stopped on its word, one stolen certificate could stop any cluster. And none need reach both sides. |
| Keepers | They do close it, since the old group then gets no roll renewed. Three `meridian keeper` processes give any cluster a roll. |

**Test.** `TestMembersThatWereCalledLostDoNotServeAgain` is marked as expected to fail.
