# Fuzzing

All 38 fuzzers ran at f369e76, for 30 s each with 2 workers: 10 million inputs, and none that failed. `make fuzz` reported a failure all
the same: `FuzzDecodeBackup` ended with "context deadline exceeded" just as its 30 s ran out, and saved no input. Another fuzzer had done so once, and we take it
for a race in Go's own deadline. Limited by count instead, it passed 400,000 inputs.

Earlier, the 32 that there were ran at bd252a0, for 15 s each with 2 workers, on a shared machine with a load average of 40 to 80:
4,378,216 inputs, and no failure. That is a short search, and says little about the slower ones.

    make fuzz FUZZTIME=15s

| package | inputs for each fuzzer |
|---|---|
| `admin` | SettingsCanBeSetToWhatIsShown 29,654; RulesAndSearches 23,878; KeysSurviveBeingPrinted 25,634 |
| `atlas` | Decode 235,254 |
| `bypass` | Conn 61,319 |
| `client` | ParseRoute 51,339 |
| `coordinator` | Log 106,454 |
| `door` | Vouch 134,690 |
| `fastlane` | Replays 642,053; Roster 692,862; Connection 700,499; Datagram 775,417 |
| `lab/load` | SavedRun 16,396; Courier 1,958 |
| `lab/placesim` | Parse 18,189 |
| `leadership` | AStrangersMessage 68,821 |
| `pdext` | Report 23,268 |
| `placement/mirror` | PullAndItsAnswer 47,236; ReadPages 98,672 |
| `port` | GarbageCostsOnlyItsConnection 4,742 |
| `recovery` | DecodeBackup 57,005; SurveyAnswers 44,919 |
| `store` | Message 8,959; Proposal 6,929; ShapeAndManifest 26,466; Chunk 45,798; Between 45,242 |
| `store/link` | Connection 68,669 |
| `store/mvcc` | Apply 19,239; StoredRecords 45,642; Read 13,980 |
| `trust` | Parse 237,033 |

**What an earlier pass found**, in under a second: a door took a vouch that names one voter several times for a majority
on its own. No member sends one. It is refused now (7b83374), and `FuzzVouch` has such a vouch as a seed.

That pass also spent the time of `FuzzSavedRun` on 4 inputs, and passed. By default Go may shrink one input for a minute:
hence `-fuzzminimizetime`, and read the counts.

**Added, since they had none:** datagrams (`FuzzDatagram`), both sides of a pull of routes (`FuzzPullAndItsAnswer`), the
answers to a recovery's survey (`FuzzSurveyAnswers`), and a storage node's reads (`FuzzRead`).

**Added later**, where a library does the decoding but our code must cope with the result: PD's calls (`FuzzCalls`), placement's
records (`FuzzRecords`), a member's connection (`FuzzPeerConnection`), a storage node's commands, merge offers, identity and log
(`FuzzCommandAndOffer`, `FuzzDisk`), and the answers that members and the command line read (`FuzzAnswers`).

A seed of `FuzzRecords` found a panic: a member that led before keeps its view, and could then lead with a log that lacks one of
the view's nodes, as after a recovery. It now forgets that node. Stored rules are now checked too, since a list without the
default rule would have crashed the planner.

**Left out on purpose:** the meaning of a well-formed Raft message from a known peer. etcd's Raft panics on one that no correct
peer could send, and the promises assume that nodes do not lie.

`FuzzBetween` once ended with "context deadline exceeded" as its time ran out, and no failing input. That looks like Go's own
deadline, and not a finding; `make fuzz` does not hide it.
