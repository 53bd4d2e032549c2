# A fresh reading of the manual of 0.3.0

A model that had written none of it followed the manual from the amd64 release archive of a1b41092, on real processes on one machine. It read no source or journal before it had run the first steps and its gateway. The machine was overloaded, with a load average of 400 to 600 on 32 cores.

It met no wrong answer. Two commands failed as the manual gave them, two outputs misled, and several steps were missing. All are mended. Nobody has followed the mended pages afresh.

## What was followed

All but the first and last rows ran under TLS. Addresses and directories were changed to fit one machine, and questions were answered with `--yes`.

| page | what was run | result |
|---|---|---|
| README | `dev --stores 0`, `timestamp`, the dashboard's page | As written. |
| operating | The secured cluster with a relay and four nodes, most everyday commands, a drain, restarts, settings, the HTTP API as an observer, a purge, a change of authority | As written. |
| agent | The gateway below, and the example in Rust | As written. |
| sites | 2+2+1 with six nodes, maintenance, and the loss and return of a zone beside transactions | One command failed. |
| moving in | `init` with all three flags, and with a floor too far ahead | As written. |
| garbage collection | Each command, and the holds of gateways | As written. |
| recovery | `backup`, a wiped member, `member replace` of a dead one, `recover` from one survivor, `restore` from a backup that lacked a member and a rule, `resume --deletions` | As written. |
| recovery | Three keepers, a reboot from which one member does not return, and a move of all addresses | It served by itself after 35 s. Steps were missing. |
| recovery | `range recover` of 104 spans after the loss of two nodes of four | Healthy 40 s after two empty nodes had started. |
| Go client | Timestamps, a router, `DialNode`, a transaction and the fakes, from another module | One fact was missing. |
| threat model | `cert revoke --wait`, interrupted after 90 s | The revoked gateway and agent got nothing more. |
| writing a node | The example in a module of its own, and `conform` | 14 duties kept. |

## A gateway from the documents

Two programs shared one agent for 55 s. One was in Java, with four threads on the shipped client, and took timestamps, routes and a hold. The other was in Python, and spoke the protocol from `docs/agent.md` alone. Both worked at the first try.

They got 221,399 timestamps and 9,267 routes, with no error. No timestamp was repeated, and each was above all that either program had received before the call. After both restarts of the agent, `meridian gc` still showed the hold. This is one run:

| event | longest wait for a timestamp | longest wait for a route |
|---|---|---|
| None | 11 ms | 6 ms |
| The leader is killed. | 14 ms | 44 ms |
| The leader is frozen for 5 s. | 15 ms | 104 ms |
| The agent gets SIGTERM, and is started again. | 58 ms | 6 ms |
| The agent is killed, and is started again. | 73 ms | 11 ms |

## Finds

| kind | find |
|---|---|
| product | [`status` seemed to promise what it meant to deny](../bugs/promise-reads-as-kept.md). |
| product | [The released agent's version was "(devel)"](../bugs/agent-has-no-version.md). |
| false | `rule set --require` is refused without `--replicas`. |
| false | `meridian cert show` needs a directory. |
| missing | How to use the archive. The walk-through began with `make build`. |
| missing | A new member needs a certificate, and moved members need certificates for their new hosts. |
| missing | The keeper's example had neither `--addr` nor `--certs`. The page on zones left the agent out. |
| missing | Without storage nodes, a lookup through the agent waits until its deadline. |
| missing | `cert revoke --wait` takes 5 minutes. |
| unexplained | "Cleared" in `meridian gc`, and a term of 13 digits after a recovery. |
| unclear | What the agent's `GetStore` does. |

These were seen and left:

- `meridian ready` names an `http://` URL in an error, though it dials with TLS.
- Before `init`, `status` calls the links between running members SILENT.
- The agent's `--help` gives a route 35 bytes, and the manual 38.

## What the shortening had lost

The manual was compared with that of 47c6e0f9, except for the pages on architecture, simulators and performance. Most cuts had moved to `--help` or a `doc.go`. These had not, and are back:

- The agent keeps P1.
- A key without a value reads as nil. The reader had guessed at an `ErrNotFound`.
- After a mistaken `init`, the storage nodes' directories must be kept.
- Keys that an interrupted `range recover` has stopped wait for its next run.
- A move by hand removes the named replica even if another is away.
- Exit code 3 can mean a busy leader.
- A node can have three notaries in a larger cluster too, which matters to the promises.
- A stolen `store` certificate can fill a node's slots for incoming copies.
- After `init --cluster-id`, a node without the extensions is not checked.
- A frozen zone once stopped writes for 15 s.

## Not followed

- The upgrade, raw keys, the simulators, AF_XDP, PD's clients and tools, and the agent's `--pd-listen`.
- Everything in `deploy/`, which was only read. No alert was made to fire, so the runbooks were only read, with some of their commands.
- A cutover from a real oracle, disks that were put back, `--disk-lost` and `--off-by`, and the collection of old versions itself.
- `mvn`, and `pip install`, which could not fetch its build tools. The Python client took one timestamp from its source directory.
- The dashboard in a browser, and every figure of speed.
