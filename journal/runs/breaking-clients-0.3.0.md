# Breaking the clients of 0.3.0

An independent check of 917675b2, by a model. Each find has an entry that says whether it has been fixed since.

Two finds. Each loses old versions that were promised to stay. Neither gives a wrong answer or loses a current value.

| find | promise | runs |
|---|---|---|
| [idle-hold-stays-at-cut-relays](../bugs/idle-hold-stays-at-cut-relays.md) | G1 | 5 of 5 show it, and 2 controls pass |
| [gc-resumes-at-once](../bugs/gc-resumes-at-once.md) | G7 | 3 of 3 show it, and 2 controls pass |

## What ran and held

All used the unchanged programs as separate processes, with three members, on three cores of a crowded machine. So the loads were light,
and nothing here measures time. "Faults" are kills, pauses, cuts and handovers at random. No checker was tried against a planted fault.

| scene | counts | result |
|---|---|---|
| Transactions against a model, with odd keys of 0 to 8 KiB, scans both ways, own writes, `Lock`, old snapshots, short deadlines, `StatusOf`, splits, merges, a lifetime of 10 s, and faults. Two runs without TLS and one with. One run added abandoned commits, requests up to 40 s late, and `DB.GC`. | 500 s, 5,550 commits, 61 undetermined, 12,962 reads checked, 300 splits or merges, and 165,000 timestamps and as many routes | Nothing wrong |
| `stockclient` with five sets of PD's options, given members, a relay or the agent, with cancelled calls and faults | 100 s, 109,786 timestamps, 14,000 regions | No repeat, none back, no wrong region |
| The Java, Python (forked) and Rust clients at one agent, under TLS, with short timeouts, interrupts, 6 restarts of the agent, and faults | 90 s, 41,475 calls | The same |
| Opening and closing Go clients, Routers and DBs in use, under TLS and faults, with the race detector in the gateway | 318 rounds | No race, hang or leak |
| Starts from damaged, spliced and old files of routes, with about 900 ranges that split and merge | 500 starts | No crash, hole, wrong bound or old route |
| Malformed frames at the agent | 6,921 sessions | It stayed up |
| The example engine on five nodes, with moves, splits, collection and faults | 150 s, 6,601 writes, 24 ranges | None lost. One move was making no progress at the end, which was not traced. |
| A busy gateway's hold under 14 patterns of cuts, blocked TCP or UDP, and pauses | once each | Kept in 8, lost in 5 where the gateway got no timestamps either, and not readable in 1, which had no leader |

## Leads, all only read

- The example engine finds its replicas with `filepath.Glob` on its directory. With `[` in that path, it should restart with its ID and no
  replicas, and so forget its votes.
- Its Raft messages name no cluster, though two clusters give their first nodes and range the same IDs. It also makes a missed split's
  replica only from a leader's copy, so one more failure can stop that range.
- `nodekit` does not lock its directory, so two processes can run as one node.
- Without the feed, `Router.Forget` leaves no floor. A late answer can then put an older epoch back into the cache, against R1.
- A member's `ScanRegions` drops overlapped regions as the agent does in agent-scan-skips-keys (`appendInOrder`). It would take a split and
  a merge between two pages of 512, and only a caller that asks for no gaps is told.
- `gc hold --for` with under a second may round to 0, which releases the hold. The rounding was not checked.
- The child of a Python fork has none of its parent's holds, so a program that takes one and then becomes a daemon loses it. The README
  says only that the client "survives a fork".
- Not tried: fleets of over 500, `WithEventLoop`, release 0.2.0, recoveries, disk faults, delayed links, very large transactions, and
  older versions of Rust and Python.
