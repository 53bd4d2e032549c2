# Going round a bad link, and moving leadership

**Summary.** A frontend that could not reach the leader served nothing, and a slow leader stayed the
leader for as long as its peers heard it. Now a late quorum check also takes a detour through
another member, and the leader hands over when the frontends' own measurements show that another
member would serve them clearly better. When the leader's link gains 20 ms, the p99 wait from 1 s on
is 0.7 ms instead of 81 ms, but a leader whose link is capped needed [a later
remedy](lagging-leaders.md).

[runs/sick-links.md](runs/sick-links.md) has the measurements. The guard against useless moves [has been replaced](bugs/bouncing-leader.md).

## The problem

Issue 14 measured it on a3ea655: no timestamp at all while the leader was cut off from relays and
gateways, and a p99 of 80 ms for as long as its link was 20 ms slower. Members judged the leader by
its heartbeats, which were fine in both cases.

## Going round a link (`internal/consensus/quorum`)

| design | verdict |
|---|---|
| Tell gateways to leave | Not built. Our client leaves a silent frontend by itself, and a pinned stock client cannot leave. |
| The relay asks a follower as if it were a gateway | Not built. The follower would queue the request and retry it. Two cut-off members that ask each other would each add the other's requests to their own at every retry, without bound. |
| Pass each member's reply back through the helping member | Not built. Several replies under one serial number would reuse an AES-GCM nonce. |
| The helping member makes one whole quorum check and keeps no queue | Chosen. The sender retries, and two hops are the limit. |

There is no failure detector for links. A check that is late takes both ways, and while the detour
wins more than one check in twenty, all checks do. That one rule covers cut, one-way, slow, lossy
and flapping links. A seeded test runs all 729 patterns of links that work, or are cut in one
direction or the other, among three members and a relay. At first one win kept a detour on for
500 ms. With 1% loss, wins by bad luck then added up to 16% to the messages, so a new detour is now
judged after 40 checks.

**A lost poll.** A frontend polls again after four round trips. On a path of 2 ms with 1% loss, in
the seeded test, that gave a p99 of 10.05 ms and 6% more messages. Sending the same check again
after a timeout that is computed like TCP's retransmission timeout, but without its minimum, gave
4.45 ms and 5% more. On one machine it makes no difference (2.7 and 2.5 ms without, 2.6 and 3.1 ms
with), because four round trips are 1 ms there. At first every late check was sent again. The quiet
p99 at peak rose with that commit and the gateway's hedges together, so a frontend now does it only
after it has lost a poll. We did not separate the two causes.

**Flow control, built and removed.** One run on an overloaded machine had a p99 of 438 ms under a
capped leader. We guessed that relays kept its link full after it had handed over, and wrote the
commit "quorum: leave a link that is far behind out of checks that can do without it". On quiet
machines the worst stall of three faults was 87 to 190 ms with it (seven runs) and 95 to 194 ms
without (six runs), and the 438 ms never came back.

## Moving leadership (`internal/consensus/linkmap`)

Each frontend reports the round trips and losses of its links. Reports go to every member, and a
member passes on those whose sender may not reach another. The leader so hears from the very relays
that are cut off from it, and its successor needs no warm-up. The reason for a move travels the same
way. A record in the log would put a commit over the sick link before the handover.

| rule | what happened |
|---|---|
| No moves, only detours | A leader that was cut off from its clients was served well (p99 1.3 ms). A lossy one cost 3.1 ms against 1.3 ms with moves, and a capped one 40 to 48 ms against 1 to 3 ms. |
| 300 ms of evidence for every member alike | In the seeded test, members that all pause twice a second moved 12 to 14 times in 10 minutes. |
| More evidence for a member that has bad moments of its own | 1 to 3 moves in those 10 minutes. Kept. |
| Any frontends with a third of the weight may cause a move | On an overloaded machine one busy follower caused three moves in 5 s. Now it takes two frontends. |
| A pause that doubles after each useless move | Not built: a real fault during the pause would have to wait. The margin grows instead. When whoever leads is 20 ms slow, there are 3 moves in 10 minutes. |

Half of a frontend's weight in that decision comes from its load, and half is the same for all. Load
alone would silence the relays that gateways have left because of the fault. One host's relays weigh
30% at most, so a liar can neither cause a move nor block one. The price is that a single relay
which is cut off from the leader stays on its detour.

## What was missed

[Later work](lagging-leaders.md) mended all of these but the fourth.

- **A capped leader stalls for up to 194 ms, and routes for up to 403 ms.** The bound is 150 ms, and
  a3ea655 stalled for 26 ms. Part of the cause is the failure detector, which probes a late leader
  every millisecond. With probes every 5 ms the stall was 64 to 135 ms, against 87 to 194 ms (six
  runs each).
- **Noisy members cause elections.** Three faults gave 4 to 7 new terms, and 3 or 4 with automatic
  moves switched off. The stall was 51 to 157 ms, against 52 ms on a3ea655.
- **Routes waited 381 ms once under a starved leader.** We do not know why.
- **A leader that only the gateways cannot reach** stays the leader for 8 s or more, since they
  check their connection to a spare frontend only every 6 s. This rule has run only in the seeded
  test.
- **A leader with UDP blocked** is polled over TCP, which was not so much worse that it caused a
  move.
