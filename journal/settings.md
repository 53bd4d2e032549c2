# Settings, and the size of the tree

PD has over 200 settings. The test for each of ours: does a requirement name it, would an operator be stuck without it, or does
a recorded run need it to be repeated? If not, it became a constant. Flags were counted from `--help` of every command.

| | before (fea1c5f) | after the audit |
|---|---|---|
| cluster settings | 12 | 12 |
| environment variables | 6 | 4 |
| flags of `serve`, `relay`, `store` | 9, 7, 14 | 9, 7, 14 |
| different flag names | 78 | 77 |
| flags, summed over the 51 commands | 367 | 269 |

**What went**
- `--log-level` and `--log-format` from the 48 commands that are not servers. They were offered by all, and `meridian status`
  logs nothing. This is 96 of the 98.
- `MERIDIAN_LOG_LEVEL` and `MERIDIAN_LOG_FORMAT`: a second way to say the same.
- `moves --limit`. It lists 15, and `--json` has them all.
- `bench timestamps --one-addr-each`. No test, document or recorded run used it; `bench failover` deals addresses out by itself.

**Why the rest stay**

| | |
|---|---|
| eight budgets | Required: bytes a second and in flight, for a source, a target, a rack and the cluster. |
| `repair_wait`, `rack_wait` | How long a reboot and a switch's repair take is a fact about the site. The wait of a range at risk is derived. |
| `split_bytes`, `merge_bytes` | The second could be derived, but 0 is how one keeps ranges that were split ahead of their data. |
| name, data, listen, advertise, peers, addr, labels, certs, insecure | Who and where a process is. |
| `--lease-only` | Both ways of proving leadership are required ([lease-and-witnesses](lease-and-witnesses.md)). |
| `--capacity-bytes`, `--copy-bytes-per-s` | Sizes are declared, so the disk cannot be asked. |
| `--layout`, `--range-bytes`, `--filler-bytes` | They lay out 640,000 ranges without splitting. They have a heading of their own in the help. |
| `MERIDIAN_BOOT_DIR` | systemd and Kubernetes each give memory that outlives a process a path of their own. |
| flags of `dev`, `bench`, `torture`, `sim` | They describe a workload or a layout, and tune nothing. |
| the client's three options | TLS; TCP alone; and staying with given doors, which the fault tests need. |

One flag is hidden: `serve --buttons`, by which `meridian dev` tells the dashboard where its buttons call.

## A wrong guess: that the tree could be cut to a day's reading
It ships about 30,600 lines, and I expected to find thousands said twice. Go's `deadcode` found nothing unreachable in them
but the client's public router, and a search for names that nothing uses found two methods. Runs of six alike lines were nearly all imports and tables. What was
really repeated came to 45 lines net: three accept loops, PD's words for members and nodes, two sleeps, and finding a member.

`cmd/meridian` went from 3,085 lines to 1,004, but that is a move, to `internal/cli`, and no cut. The tree gets smaller only by
losing features: the storage node is 7,100 lines, and the operator's side 5,800. So **the whole is still more than a day's
reading**. [The architecture](../docs/architecture.md) gives an order for the third of it that holds the ideas.
