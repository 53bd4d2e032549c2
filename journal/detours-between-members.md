# Detours between members: one cut link keeps nobody from a vote

Voters ride out a cut link, but regrouping, founding, admission, catching up and dismissal each needed one given link. A third member now passes such messages on, by one hop.
After a power cut beside a cut link, timestamps were back in 1 s. Before, that took 39 s with storage nodes, and never happened without.

## Options

Only the last was built. The others were judged by reading.

| option | verdict |
|---|---|
| Let any member that hears all the others propose a regrouping. | It fails if that member has not rebooted, since nobody can ask it to resign. It does nothing for a founding. |
| Hand the lead to a voter that hears the member which waits. | It costs an election, and fights with a preferred leader. It fails if the member in the middle is the one that has rebooted. |
| Let a follower tell a removed member to stop. | A follower's list may be old, which is why only a leader does that. |
| Pass every message on, so that no cut link ever shows. | A follower would name a leader that it cannot call, and its callers would be sent there. |
| **Pass messages on while one of the three lacks a vote, or the one in the middle lacks a leader.** | One rule covers all the cases, and no protocol changes. |

## What the rule had to allow for

- **A link may be cut one way.** So each end says whether it hears the other directly, and both use the detour if either does not.
- **A removed member does not know that it is.** So the member in the middle decides, and offers its help in its own messages. A release that knows no detours offers none.
- **The shell drops copies by their serials, and takes a closed connection for a crash of its last sender.** So a message travels inside one of the member that passes it on.

## Safety and cost

To the protocols a detour is a late copy of a message, which the Spin models already allow. The member in the middle sends only to a member's address, so a copy on another machine is still not heard.
It checks the sender's certificate by the revocations that it knows, which may be fewer than the recipient knows. But a thief whom it accepts could already end the generation through it.

A group in which all vote sends nothing more. While one member lacks a vote, headers carry up to six more IDs. Each message costs a look at the list of members, on the member's loop, which no timestamp passes through.
