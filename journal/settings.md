# Which settings there are, and the size of the code

**Summary.** PD has over 200 settings, and each is something that an operator can get wrong. We kept
a setting only if a requirement names it, an operator would be stuck without it, or a recorded run
needs it in order to be repeated, and made the others constants. That left 12 cluster settings, and
cut the flags of all commands from 367 to 269.

> **Changed since.** The counts are from this audit. `--lease-only` has since been
> [removed](quorum-check.md#--lease-only-is-removed), and the one program has become three. Line
> count is no longer a goal.

Flags were counted from the `--help` of every command.

| what was counted | before (fea1c5f) | after the audit |
|---|---|---|
| cluster settings | 12 | 12 |
| environment variables | 6 | 4 |
| flags of `serve` | 9 | 9 |
| flags of `relay` | 7 | 7 |
| flags of `store` | 14 | 14 |
| different names of flags | 78 | 77 |
| flags, summed over the 51 commands | 367 | 269 |

## What was removed

- `--log-level` and `--log-format` went from the 48 commands that are not servers. Every command
  offered them, although one such as `meridian status` logs nothing. These are 96 of the 98 flags
  that went.
- `MERIDIAN_LOG_LEVEL` and `MERIDIAN_LOG_FORMAT` were a second way to set the same two things.
- `moves --limit` went. The command lists 15 moves, and `--json` has them all.
- `bench timestamps --one-addr-each` was used by no test, document or recorded run. `bench failover`
  gives each gateway its address by itself.

## Why the rest stay

| setting | why it stays |
|---|---|
| the eight budgets | They are required: bytes a second and bytes in flight, each for a source, a target, a rack and the cluster. |
| `repair_wait`, `rack_wait` | Only the operator knows how long a reboot and the repair of a switch take at the site. The shorter wait for a range at risk is derived from these. |
| `--no-wait` | A drain can take hours, and an operator may want to begin several. |
| `split_bytes`, `merge_bytes` | The second could be derived from the first. But setting it to 0 is how one keeps empty ranges that were split in advance of their data. |
| `--name`, `--data`, `--listen`, `--advertise`, `--peers`, `--addr`, `--labels`, `--certs`, `--insecure` | They say who a process is, and where. |
| `--lease-only` | At the time, [both ways of proving leadership](quorum-check.md) were required. |
| `--capacity-bytes`, `--copy-bytes-per-s` | A range may declare more bytes than it holds, so the real disk cannot say how full the node is. |
| `--layout`, `--range-bytes`, `--filler-bytes` | They create 640,000 ranges at the start, without splitting. They have a heading of their own in the help. |
| `MERIDIAN_TRUST_BOOT_DIR` | The lab keeps each machine's memory in a directory that it erases and puts back itself. See [boot-dir-put-back](bugs/boot-dir-put-back.md). |
| `MERIDIAN_BOOT_DIR` | It names a directory in memory that outlives a process but not a reboot. systemd and Kubernetes each provide one, at different paths. |
| the flags of `dev`, `bench`, `torture` and `sim` | They describe a workload or a layout, and tune nothing. |
| the client's three options | They are TLS, using TCP alone, and staying with the given frontends, which the fault tests need. |

One flag is hidden. With `serve --buttons`, `meridian-lab dev` tells the dashboard which address its
buttons call.

## A wrong guess: that the code could be cut to a day's reading

About 30,600 lines shipped, and I expected to find that thousands of them were duplicates. Go's
`deadcode` tool found nothing unreachable but the client's public router. A search for names that
nothing uses found two methods. Runs of six alike lines were nearly all imports and tables. Removing
what really was repeated saved 45 lines: three accept loops, the conversion of members and nodes to
PD's types, two sleeps, and finding a member.

`cmd/meridian` went from 3,085 lines to 1,004, but those lines only moved to `internal/cli`. The
code gets smaller only by losing features: the storage node was 7,100 lines, and the operator's
tools 5,800. So **the whole is still more than a day's reading**. [The
architecture](../docs/architecture.md) gives an order in which to read the part that holds the
ideas, which was then a third of it.
