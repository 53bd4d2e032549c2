# Breaking the fixes of the clients and the agent

An independent check of the fixes named below, by a model. Each find has an entry that says whether it has been fixed since.

All runs used the unchanged programs, as separate processes, on three cores of a crowded machine.

## Finds, worst first

| bug | what goes wrong | runs that show it | at 917675b2 |
|---|---|---|---|
| [gevent-fork-repeats-timestamps](../bugs/gevent-fork-repeats-timestamps.md) | Calls under way at a fork return the same timestamps in parent and child | 2 of 2 | yes |
| [uwsgi-idle-worker-keeps-hold](../bugs/uwsgi-idle-worker-keeps-hold.md) | An idle uWSGI worker never sends a release, which stops all collection | 2 of 2 | no |
| [agent-scans-starve-amid-splits](../bugs/agent-scans-starve-amid-splits.md) | Long scans at PD's port never end while their span splits | 2 of 2 | no |
| [rust-child-hangs-after-fork](../bugs/rust-child-hangs-after-fork.md) | A forked child hangs for good on an inherited read lock | 2 of 2 with busy threads | no such lock |
| [gevent-pool-thread-strands-client](../bugs/gevent-pool-thread-strands-client.md) | After a restart of the agent, one call from gevent's pool makes the others time out | 2 of 2 | no |
| [python-thread-not-restarted-after-main](../bugs/python-thread-not-restarted-after-main.md) | Under Python 3.12.1, a restart of the agent ends the client | 2 of 2 | no |
| [long-name-revocation-falsely-confirmed](../bugs/long-name-revocation-falsely-confirmed.md) | Old servers confirm a long name's revocation, and serve it on | 2 of 2 | refused such names |
| [child-keeps-dead-parents-hold](../bugs/child-keeps-dead-parents-hold.md) | A child keeps its dead parent's hold. journal/one-owner.md admits it, and the manual does not. | once in Rust, once in Python | not comparable |
| [pd-port-ignores-sockets-directory](../bugs/pd-port-ignores-sockets-directory.md) | The port admits a user whom the socket's directory shuts out | 2 of 2 | admitted all |

Each has a control that passes.

## What was run for each fix

- **Clients (53528851).** Beside the finds, a load of 80 s under TLS: Python 3.9 to 3.13 with raising signal handlers, multiprocessing,
  asyncio with cancellations, and gevent; the released Python client; and Java. It had 26 faults: kills, pauses and cuts of members,
  and kills, pauses and restarts of agents. Each restart drew the old or the new release at random. Of 199,491 calls none failed,
  repeated a timestamp or was out of order, and the longest took 1.04 s. java-client-dies-of-an-error passes.
- **The agent's regions (10a72802).** Scans of 200 and 700 regions amid splits had no hole. agent-gives-no-region-amid-splits and
  agent-gives-own-region-as-previous pass. No new test had merges.
- **PD's port (ef2f0c5a).** 15 cases: owner, group, stranger, IPv6, mapped addresses, `localhost`, another loopback address, and a user
  that had been refused 14 times. Only the directory and a deleted socket surprised. A user with any process in the group is admitted,
  as designed.
- **stockclient (039f7ac0).** 600 callers through a loss of the majority, its return, a freeze, and `Close` in that outage. At most 20,649
  goroutines, full service within 2 to 4 s of the return, no wrong timestamp, and one goroutine left after `Close`.
- **Revocation (e0a6714a).** Names of 100, 120, 121, 250 and 300 bytes are shut out by new members, also on open sessions. A name of
  2,000 bytes was never served. admin-revoked-by-file-recovers passes.
- **Saved tickets (219f0b3a).** The load above shared state directories between old and new agents, amid old and new members.
  stolen-state-amid-upgrade passes.
- **The example engine, holds, client/read.go.** Only read, and their known scripts run once. All three pass.

Not tried: Python's finalizers, and its shortages of files or memory; daemons that close all descriptors; the released Rust and Java
clients; Rust 1.63; relays with bound tickets; a socket from systemd.

## Leads

- Seen once: if the socket's file is deleted, PD's port refuses everyone, even root. The manual's example is under /tmp.
- Read: PD's port ignores ACLs, and needs sock_diag, which a sandboxed kernel may lack.
- Read: under `monkey.patch_all(select=False)`, the Python session is a greenlet in a real `select`, which would block the whole process.
- Read: under gevent, a hold is not sent until its greenlet yields, so a long read in a C driver would be unprotected.
- Read: a Python Future from before a fork never completes in the child, or has the parent's timestamp. Rust refuses both.
- Read: under Python 3.12.1, a call in an `atexit` handler fails if the session's thread has ended.
- Read: gateways of 917675b2 do not obey the digest of a member's, relay's or store's long name, even once all servers are new.
