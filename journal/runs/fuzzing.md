# Fuzzing

Every decoder of bytes from outside has a fuzzer. This is the record of their runs on the previous
version, with the names of packages as they then were. `atlas` is now `rangemap`, and `door` is
`frontend`.

All 38 fuzzers ran at f369e76, for 30 s each with 2 workers. They tried 10 million inputs, and none
failed. `make fuzz` reported a failure all the same: `FuzzDecodeBackup` ended with "context deadline
exceeded" just as its 30 s ran out, and saved no input. Another fuzzer had done so once, and we take
it for a race in Go's own deadline. When it was limited by a count instead, it passed 400,000
inputs.

Earlier, the 32 fuzzers that then existed ran at bd252a0, for 15 s each with 2 workers, on a shared
machine with a load average of 40 to 80. They tried 4,378,216 inputs, with no failure. That is a
short search, and says little about the slower ones.

    make fuzz FUZZTIME=15s

| package | each fuzzer, and the inputs that it tried at bd252a0 |
|---|---|
| `admin` | SettingsCanBeSetToWhatIsShown 29,654; RulesAndSearches 23,878; KeysSurviveBeingPrinted 25,634 |
| `atlas` | Decode 235,254 |
| `bypass` | Conn 61,319 |
| `client` | ParseRoute 51,339 |
| `member` | Log 106,454 |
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

**An earlier pass found a bug** in under a second. If a leader's poll reply listed one voter several
times, a frontend took that reply alone for a majority. No member sends such a reply. It is now
refused (7b83374), and the fuzzer of poll replies (then `FuzzVouch`) has one as a seed.

That pass also spent the time of `FuzzSavedRun` on 4 inputs, and passed. By default Go may spend a
minute on minimising one input. That is why `make fuzz` sets `-fuzzminimizetime`, and why you should
read the counts that it prints.

**We added fuzzers for decoders that had none:** datagrams (`FuzzDatagram`), both sides of a pull of
routes (`FuzzPullAndItsAnswer`), the answers to a recovery's survey (`FuzzSurveyAnswers`), and a
storage node's reads (`FuzzRead`).

**We later added more,** where a library does the decoding but our code must cope with the result:
PD's calls (`FuzzCalls`), placement's records (`FuzzRecords`), a member's connection
(`FuzzPeerConnection`), a storage node's commands, merge offers, identity and log
(`FuzzCommandAndOffer`, `FuzzDisk`), and the answers that members and the command line read
(`FuzzAnswers`).

A seed of `FuzzRecords` found a panic: a member that has led before keeps its range map. It could
then lead again with a log that lacks one of the map's nodes, as happens after a recovery. It now
forgets that node. Stored rules are now checked too, since a list without the default rule would
have crashed the planner.

**Left out on purpose:** the meaning of a well-formed Raft message from a known peer. etcd's Raft
panics on one that no correct peer could send, and the promises then assumed that nodes do not lie.
[A later review](independent-review.md) changed that for storage nodes.

`FuzzBetween` once ended with "context deadline exceeded" as its time ran out, and no failing input.
That looks like Go's own deadline, and not a finding; `make fuzz` does not hide it.
