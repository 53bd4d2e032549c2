# A load generator that can be believed

**Summary.** With 500 ordinary clients on each core, the gateways of `bench all` waited for each other, and nearly every row said GENERATOR-BOUND. Each worker now drives the
real client from one epoll set and one heap of timers, and measures its own part of one wait in 64. This is no gain for users, so compare builds only under the same generator.

## The options

| option | verdict |
|---|---|
| A goroutine and a Go timer for each client | Kept as `--client meridian`, since most programs run the client so. It is the default for light loads, and the fault tests use it. |
| Calling `Poll` on every client that awaits an answer | Removed. Each look is a system call, so the sweep grows slower just as more clients wait. |
| One epoll set and one heap of timers, through `client.WithEventLoop` | **Chosen,** as `--client polled`. It is the default from 15,000 requests a second for each core of the machine. |
| A generator that speaks the protocol itself | Not taken. It would leave out the hedges, races and Checks, which are part of what is measured. |

The client had to change a little, since a polled one told its owner neither its socket nor the time of its next retry.

## What the generator's own lag is

A traced request has six stages. Three are the generator's: from when the request was due until it was made, from when its batch was due until that left, and from the kernel's
stamp on the answer until its delivery. *Own lag* is the p99 of their sum, and a row says GENERATOR-BOUND if that is over a fifth of the p99 wait. It is an upper bound in that it
includes the client's own work, and a late request that would have waited for its batch anyway. It leaves out answers that lie unread in a TCP connection, and lookups.
