# Choosing a cluster

A process knows its cluster only by a list of addresses, and another cluster may have taken one. [The seeds vote](bugs/router-cluster.md),
but a cluster with a minority of the votes was taken as soon as the other seeds had "failed", or a second had passed. Four callers
reported failures, and any would do: [a bounce](bugs/rejected-udp-picks-other-cluster.md), [a name's wrong address](bugs/second-address-picks-other-cluster.md),
or a try from before the seed was up. And [the second](bugs/dropped-udp-picks-other-cluster.md) could pass before TCP was tried.

Now failures and silence count for nothing. A cluster is chosen if most of the addresses answer with its ID. After a second without
that, an uncontested cluster is asked which addresses are its own, and silent seeds among them count for it. Names are compared
after resolving them.

## The options

| option | what it leaves or costs |
|---|---|
| Report a failure only once TCP has failed too | The second still passes on a far path. Under TLS, a link that lacks a ticket never connects. |
| Ask the silent seeds anew over TCP, and give them 2 s | It was built first, and mended the three bugs. But a deadline still decided: [a gateway whose cluster was down](bugs/lone-address-picks-other-cluster.md) took the stranger. |
| Always demand answers from most addresses | A gateway that reaches one member could not start, which breaks P8. |
| Also count the present members and relays | After `meridian recover` the survivor lists only itself, so no gateway or command could start with its usual addresses. Nor could one with two relays, of which one is dead. |
| **Also count the former ones** | See below. |

We guessed at first that a recovered cluster cannot be told from a stranger without a new format. But a member's `--peers` outlasts a
recovery, and a frontend can remember who has left its roster. It names those, and a relay its `--addr`, in the Welcome of a caller
that asks. Every kind of caller asks in that one way. A server of 0.3.0 names only its roster.

## The cost

A process no longer starts if half or more of its addresses are silent and not named. Its error says so. That is the case for:

- balancers and translated addresses, such as two balancers of which one is dead;
- addresses that never were the cluster's, such as that of a thief's relay which is in no roster;
- a retired member or a dead relay that is in neither `--peers` nor `--addr`, once the answering server has restarted;
- any former address, if the server runs 0.3.0 or the caller is an observer, which may not use the fast lane.

Where they are named, a start takes a second and one more connection. It took no time if they refused connections. Each `meridian`
command is such a start. A node or keeper with a cluster on its disk needs no vote. A gateway with a state directory still does,
since that directory may be old or copied. Nothing changes on the path of a timestamp.

## What remains

A cluster is believed about its addresses. If another cluster once had most of a gateway's addresses, still names them, and alone
answers, it is taken. And under TLS members [break a tie with relays](bugs/stranger-member-outvotes-relays.md), so that a stolen relay cannot make one. A gateway that
is given only one relay of its own and another cluster's member, of the same authority, therefore takes that one.

A vote also [names the founding](bugs/gateway-takes-other-founding.md), since two clusters can have one ID. If a server of 0.3.0
votes before the choice, the process goes by the ID alone until it restarts.

Package nodekit has a shorter form of the rule for a node's first join, since it cannot import the client. It counts only the
present members, and does not resolve their names.

## The judge

`TestTheChoiceDependsOnlyOnWhoIsAtTheSeeds` runs real links in simulated time. It draws up to six seeds, of two clusters or of
none, which come up late, answer slowly, or have links that fail or wait without connecting. A cluster may be chosen only if it
has most of them, and must be if enough are heard. The old code failed its first form at once.
