# One meaning for each word

*Turn* had six meanings, *lease* five and *epoch* two, and *ticket* and *linger* had each gained more. A search for one mechanism found the others.
Each word now keeps the meaning that the manual or the wire gives it, and the rest have new names. Stored keys, messages, flags and metrics are unchanged.
Older entries of this journal use the old words.

| word | it keeps | what else it meant | now |
|---|---|---|---|
| epoch | a range's version | the timestamp lease's number | ballot |
| turn | a waiter's place in a queue, as at a hot key or in a large fleet | one pass of an event loop | iteration |
| | | a place in a semaphore | permit |
| | | the lease's number without its era | ballot |
| | | the gap between two candidates | stagger |
| | | a counter | tick, cursor or round |
| lease | the timestamp lease, and a node's serving lease | a leader's 500 ms after hearing a majority | mandate |
| | | a node's right to pins | delegation |
| | | how long a roll lets a group serve | validity |
| | | the permission to copy | grant |
| ticket | the secret that opens a session | a condition on the notaries' answers | milestone |
| | | a place in a turnstile's round | token |
| linger | the wait that fills a batch | a stopping member's last duties | stays to help |
| | | the time before a connection closes | grace, or drain time |

*Edition* had one meaning already.

**Lease still has two meanings,** and the timestamp lease is no lease, since no clock ends it. Both names are in the manual of 0.2.0, so they stay.
The help of the metric `member_leads` also still says lease for mandate.

*Ballot* was in use for a rebuild's number, and for a kept Raft vote. The first is a proposal number of Paxos too, so it stays, and the second is now a vote.
*View*, from Viewstamped Replication, was the rival, but the code uses it for snapshots of state. *Barrier* was the first choice for a notary's ticket, and is taken by the guards of format level 1.
