# A floor from the other members' time

The floors for an old log have been replaced by [the rule of doubt](doubt.md).

A member that was put back with its memory made timestamps go back by the age of the snapshot, in 40 seeds of 40. Now a follower
confirms grants only while it has lately checked the leader's clock against the time that it has kept, and a leader that is behind takes
that time and starts a new term above floors. No timestamp, ID or fence goes back in 135 runs of 27 kinds of rollback.

## The problem

[memory-rolled-back](bugs/memory-rolled-back.md) has the history. The lost commits cannot be saved. But timestamps and IDs are bounded
by the time, and the member that was cut off still knows the time.

## Options

| option | built | result |
|---|---|---|
| Treat a member whose clock has lost time as unverified | no | It saves the commits. But a member that was only suspended beside a dead one needs an operator, and so does one wrong clock. |
| A new leader adopts the latest time that any member tells it | as a trial | A restored follower: 0 seeds of 40. A restored leader: 40 of 40, since it needs no election. Any one fast member moves time. |
| Poll replies carry the time, and support no grant that is over 1 s behind it | no | It changes the reply, which is also the statement that gateways verify under TLS, so relays and gateways would have to negotiate it. And a grant's physical part may rightly stand still for half an hour, in the roll's reserve. |
| **A follower's replies lapse 1 s after it last checked a leader's clock** | yes | It compares group clocks, so the reserve does not matter. Old relays and gateways are protected too. |

The chosen design left one gap: a leader that is put back and running within a second of its forgotten future's last
message, with no election in between. [A variant of the third](bugs/leader-put-back-quickly.md) has closed it.

## One wrong clock

A member's kept time is the lesser of its wall clock and its group clock, which leaves out every jump of over 200 ms. A member that has
restarted keeps none. The leader asks anew, and steps only as far as it must to satisfy a majority. So a member whose clocks both gained a minute is overruled
without an election. It moves time only if the third member is dead too, and that is the very execution of a rollback.

The others get 300 ms to answer, so a group that needs the step resumes about half a second later than it would have.

## Wrong guesses

- The leader's own memory of who has answered it is as old as the snapshot, and its lease seems to hold. Only answers to messages that left after the dispute began may count.
- If the hypervisor sets the wall clock, ordinary steering ends the dispute within a tick, and the old term goes on with its old IDs. Steering now waits.
- A restored follower that won the election opened a term that its forgotten future had used, and left it only 300 ms later: 9 kinds of 27 failed. A term now opens only once no dispute is open.
- The time alone seemed to bound every timestamp. After a recovery they are 10 s ahead of it, and a rollback then still went back. The floor now also lies above
  the log's ceiling, by a tenth of the time that has passed since.
- A floor for timestamps at every election would be simpler, and costs at most 250 ms of lead. But in the roll's reserve it would pass the horizon at every handover, and stop the group.

## What it costs

A poll reply has one more comparison, and each reading of the clock one more load from memory where `/dev/vmclock0` exists. In alternating runs on a busy
machine, a follower's reply took 13.5, 13.3 and 15.8 ns before, and 14.5, 16.3 and 14.1 ns after. The peak load was not run. A member that is cut off from the leader
no longer counts in other frontends' checks, which then take a detour. IDs are long from the first change of leader.

## Not done

The generation counter was tested on a file with the layout of Linux's header, and never on a real device. The Spin models have no clocks, and these rules only add
refusals and higher terms, which the models allow already.
