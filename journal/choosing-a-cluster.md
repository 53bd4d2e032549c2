# Choosing a cluster

A process knows its cluster only by a list of addresses, and another cluster may have taken one. [The seeds vote](bugs/router-cluster.md),
but a cluster with a minority of the votes was taken as soon as the other seeds had "failed", or a second had passed. Four callers
reported failures, and any would do: [a bounce](bugs/rejected-udp-picks-other-cluster.md), [a name's wrong address](bugs/second-address-picks-other-cluster.md),
or a try from before the seed was up. And [the second](bugs/dropped-udp-picks-other-cluster.md) could pass before TCP was tried.

Now callers report no failures. If a second passes without a majority, the choice itself asks each silent seed over TCP, and gives
it two seconds. That connection waits for no ticket, backoff or spread. A voter that gives up meanwhile decides nothing.

## The options

| option | what it leaves or costs |
|---|---|
| Report a failure only once TCP has failed too | The second still passes on a far path. Under TLS, a link that lacks a ticket never connects. |
| Count the second from each link's first connection | A link's spread and backoff then decide the wait. A failure may be older than the first vote. Each of four callers needs the logic. |
| Always demand most of the addresses | It is the only rule that is never wrong. But a gateway that reaches one member could not start, which breaks P8. |
| The same, but count the addresses that the answering cluster lists as its own | It keeps P8 where addresses are not translated. But after `meridian recover` the survivor lists only itself. No gateway, relay, new node or command could then start with its usual addresses, `member add` included. Nor could one with two balancers, of which one is dead. |
| **Ask the silent seeds** | See below. |

The third and fourth were only argued.

## What remains

A process [takes another cluster](bugs/lone-address-picks-other-cluster.md) if that answers at one of its addresses, and its own answers at none for 3 s, or refuses at all
of them after 1 s. What it then sees is just what it would see of its own cluster after a recovery, so no rule in the client can
tell them apart. That needs the cluster's ID in the process's settings, or a cluster that remembers its former addresses. Separate
certificate authorities rule it out today.

## The cost

| half or more of the addresses | a start took | and takes |
|---|---|---|
| answer | no longer than they do | the same |
| refuse connections | no longer than the first answer | 1 s |
| are silent | 1 s | 3 s |

The times are simulated. Each `meridian` command is such a start. A process that has no majority after a second makes one more
connection to each silent seed. Nothing changes on the path of a timestamp.

## The judge

`TestTheChoiceDependsOnlyOnWhoIsAtTheSeeds` runs real links in simulated time. It draws up to six seeds, of two clusters or of
none, which come up late, answer slowly, or have links that fail or wait without connecting. The choice must follow from who
is there. The old code fails it at once.
