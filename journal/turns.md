# Turns for transactions that keep losing

Beside a far zone, a transfer [could lose every conflict for a minute](bugs/starved-transfers.md). After two losses it now queues by age, in the memory of its keys' leaders.
No measured transfer then took over 5 tries, where some had taken 74. [Package turn](../client/turn/doc.go) has the rule.

## The options

| option | how far it got | result |
|---|---|---|
| A queue inside each gateway | on paper | Among 10,000 gateways, two rivals are seldom in the same one. |
| A backoff that shrinks with age | on paper | Torture's tellers had no backoff at all, and starved. A slow transaction loses however soon it starts. |
| Pessimistic locks | on paper | They need a write to the log for each key, a detector of deadlocks, and a new kind of record. |
| Advisory queues at the leaders | built | Chosen. They need no format level: a node of 0.1.1 refuses the call, and the client backs off as before. |

Three details came from asking what a queue could break:

- **A place that nobody uses fails nobody.** A prewrite waits behind it, and fails only once its owner shows itself. So a caller that gives up costs others at most 3 s, as its locks would.
- **A transaction waits with no locks,** and before it takes its next start timestamp. A wait inside the prewrite would hold its other keys, and end in a conflict all the same.
- **A loop of `Begin` and `Commit` gets turns too.** Its tries are matched by their keys. Otherwise the failing test would have passed only with other tellers.

Those were not enough. Checks then showed that [callers who give up](bugs/given-up-turns-stop-hot-key.md), [slow tries](bugs/slow-update-blocks-key.md) and
[writers who never queue](bugs/turns-starve-client-go.md) each needed a rule. The figures below are from before those fixes.

Without contention, a commit and a prewrite each pay one atomic load.

## Figures

A scratch program ran tellers on 4 gateways under TLS. Each transfer wrote two accounts, drawn by Zipf's law with the exponent 1.1, and a key of its teller. The offset was 10 for
"mild", as in torture, and 1 for "hot". The builds differed only in `lossesBeforeQueueing`, and alternated on one cluster. Everything shared three cores of a crowded machine.
Every balance was right. The longest wait and the most tries are the worst of all runs.

| setting | queue after | transfers a second, run 1 | run 2 | run 3 | longest wait, s | most tries |
|---|---|---|---|---|---|---|
| 2+2+1 without west, 16 tellers, 100 accounts, mild | never | 15.3 | 13.9 | 15.1 | 10.5 | 14 |
| | 2 losses | 14.5 | 15.7 | 15.5 | 3.4 | 4 |
| The same, hot | never | 6.5 | 5.0 | 5.0 | 20.2 | 27 |
| | 2 losses | 4.6 | 4.9 | 5.3 | 6.0 | 4 |
| One zone, 16 tellers, 100 accounts, mild | never | 164 | 146 | 135 | 1.8 | 14 |
| | 2 losses | 133 | 136 | 140 | 0.6 | 4 |
| | 3 losses | 141 | 139 | 96 | 0.7 | 5 |
| | 4 losses | 110 | 159 | 93 | 0.7 | 7 |
| The same, hot | never | 55 | 65 | 47 | 4.6 | 32 |
| | 2 losses | 87 | 77 | 62 | 0.5 | 4 |
| | 3 losses | 76 | 54 | 66 | 0.5 | 5 |
| | 4 losses | 68 | 52 | 64 | 0.7 | 7 |
| One zone, 256 tellers, 100 accounts, hot | never | 21 | 22 | | 46 | 74 |
| | 2 losses | 54 | 52 | | 5.0 | 4 |
| One zone, 256 tellers, 1,000 accounts, mild | never | 104 | 124 | | 8.4 | 22 |
| | 2 losses | 74 | 102 | | 5.7 | 5 |

The last setting is the price: a fifth to a third fewer transfers. The likely cause is that a transaction which waits for a busy key also holds up its juniors at its idle keys.

Runs lasted 15 s in 2+2+1 and 5 s in one zone, so some waits without a queue ended only because the rivals had stopped. Fairness raises the median on hot keys: from about 0.1 s to 0.2 or 0.3 s
in one zone, and from about 1.4 s to 3.5 s in 2+2+1. Queueing after the first loss was tried once, in 2+2+1. It gave 11.8 transfers a second against 14.5, and a longer worst wait.

In one run of torture with each build, the slowest transfer took 31 s without the queues, and 11 s with them.

## The 13 round trips

With west down in 2+2+1, every majority needs the far zone, and that includes each node's notaries. The calls of one teller were timed. The reasons are from reading.

| step | ms | far round trips | why |
|---|---|---|---|
| start timestamp | 31 | 1 | The members' quorum check. |
| read | 65 | 2 | The range's quorum check, and within it the far replica's round of notaries. |
| prewrite | 103 | 3 | The leader's notaries, the append, and within that the far replica's notaries. |
| commit timestamp | 31 | 1 | As the first. |
| commit of the primary key | 99 | 3 | As the prewrite. |
| commit of the other keys | 99 | 3 | Under TLS the caller [waits for it](bugs/thief-decides-transaction.md). |

A prewrite sometimes took 165 ms, probably to wake its range. None of the 13 is a mere oversight. Seven are the price of the notaries, and the last step guards against a thief.
