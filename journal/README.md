# The journal

One file for each key decision: the problem, the options with their numbers, what failed, and what we guessed wrongly.
The baseline that later work is measured against is commit **3eba114**. Start with [results.md](results.md), which has every
figure that was asked for, met or missed.

| time | |
|---|---|
| [ceiling](ceiling.md) | Why a failover jumps time by at most 3 s, and why the median of wall clocks is not enough |
| [lease-and-witnesses](lease-and-witnesses.md) | The door counts the witnesses, which makes them nearly free |
| [rejoining](rejoining.md) | Old and empty disks: a mark and a barrier, instead of incarnation vectors |
| [failure-detection](failure-detection.md) | Fixed against adaptive timeouts, and where a killed leader's 88 ms went |
| [fast-lane](fast-lane.md) | Datagrams, loops, one request in flight, and retries that fed an overload |
| [busy-loops](busy-loops.md) | Why the slowest loop set the p99: steering, helping and spinning |
| [stock-client](stock-client.md) | Taking PD's timestamp stream around grpc-go |
| [recovery](recovery.md) | Backup, restore and changing members, with no guessed number |

| place | |
|---|---|
| [what-the-log-holds](what-the-log-holds.md) | Why routes are mirrored, and not in the log |
| [the-view](the-view.md) | 640,000 ranges without pointers, and the flood |
| [epochs-and-fencing](epochs-and-fencing.md) | The storage node as the last line of defence |
| [sleeping-ranges](sleeping-ranges.md) | Idle ranges that cost no messages |
| [storage-node-old-disks](storage-node-old-disks.md) | A node with an old disk becomes a new node |
| [replacing-a-dead-voter](replacing-a-dead-voter.md) | Three safe steps that were not safe together |
| [keys-and-versions](keys-and-versions.md) | Raw and transactional keys in one range |
| [freshness-gate](freshness-gate.md) | What a new leader may act on |
| [budgets](budgets.md) · [balancing](balancing.md) · [copysets](copysets.md) | Repair that leaves room, balance that settles, and the chance of loss |

| for people | |
|---|---|
| [status](status.md) · [dashboard](dashboard.md) | Answering "is my data safe?" without slowing a timestamp |
| [settings](settings.md) | Which settings there are and why, and why the tree did not shrink |
| [one-port-and-roles](one-port-and-roles.md) | Who may do what |

| evidence | |
|---|---|
| [measurements](measurements.md) · [load](load.md) | The peak and the stalls on one machine, and why the generator can be believed |
| [full-size](full-size.md) | Everything at once, on real machines |
| [torture](torture.md) · [fuzzing](fuzzing.md) | Real processes under faults, and decoders under noise |
| [independent-check](independent-check.md) · [of the baseline](independent-check-baseline.md) | From the documents alone |
| [replaced-tests](replaced-tests.md) | Every fault test that was changed, and a second opinion on each |
