# One owner for each connection

The agent's clients gave wrong timestamps after a fork, and ended for good after a signal, a finalizer, or a moment without files or
heap. Seven bugs had one cause: any thread of any process could change a session, and nothing rebuilt one that had been left half
changed. Now Python's callers only append to an inbox, and in all three clients the calls that wait outlast any connection.

## What must hold

| what happens | Python | Rust | Java |
|---|---|---|---|
| A fork | The child has no thread that could use the connection. | Each use compares the process's ID. | It cannot happen. |
| An exception on a caller's thread | The caller's only step is atomic. | It cannot happen. | An `Error` in a write ends the connection. |
| An exception on the session's thread | It begins again from the calls that wait. | A waker's panic is caught. | As in Python |
| No thread can start | That call fails, and the next tries again. | The same | The constructor throws. |

## The options for Python

| option | why not |
|---|---|
| More `try` blocks round the callers' work | CPython runs a handler just after a call returns, so between `acquire` and `try`. |
| Compare the process's ID, and keep the rest | It mends the forks alone. |
| A thread that writes, and one that reads | Each answer would pass through a second queue. Under gevent that queue is written in Python, and can be interrupted. |
| **One thread, woken by a pipe** | It costs a wakeup for each call, and three more descriptors. |

Three parts of the standard library turned out to be unsafe on a thread that can be interrupted:

- `Thread.start` waits for an Event, whose lock the new thread needs too. The client uses `_thread.start_new_thread`, and a second
  thread that starts by mistake ends at once.
- Each method of a `Future` can leave its lock taken. Blocking calls no longer use one. For the others, the session's thread probes
  the lock, and leaves a busy one to a thread of its own. That needs the private `_condition`. A thread for every batch of answers
  would need no such name, but would add a thread's start to each call from asyncio.
- Closing the pipe with the session would let a caller write to a descriptor whose number had been reused. So the last reference
  closes it.

Rust's callers still write. No exception can interrupt them, and the standard library cannot wait for a socket and a pipe at once, so
an inbox would need a second thread.

## The judge

`TestClientsOutlastMishaps` raises at every line of each kind of call, and then at every line of the session's thread. All ten of its
mishaps fail on the clients of 917675b2. It caught one fault of the new client: the probe of a Future's lock had two statements, and
an exception between them kept the lock. Its own first version hung, because it raised inside an Event of the test.

An independent check then found five faults that it had missed: [an idle uWSGI worker](bugs/uwsgi-idle-worker-keeps-hold.md), an idle
thread that [ended](bugs/python-thread-not-restarted-after-main.md) [too soon](bugs/gevent-pool-thread-strands-client.md),
[answers at a fork under gevent](bugs/gevent-fork-repeats-timestamps.md), and [a read lock at a fork](bugs/rust-child-hangs-after-fork.md).

## The cost

Old and new ran in turn, three times, with three members and the agent on the same three cores. Other work kept the machine's load
above 100, so only a large difference could show. The figures are the lowest and highest median wait, in ms.

| client | threads, calls a second | 917675b2 | now |
|---|---|---|---|
| Python | 4, 500 | 0.77 to 1.04 | 0.78 to 1.04 |
| Python | 64, 10,000 | 11.4 to 13.1 | 9.5 to 10.8 |
| Rust | 4, 500 | 0.68 to 0.70 | 0.64 to 0.78 |
| Rust | 64, 10,000 | 1.1 to 1.9 | 1.4 to 2.1 |
| Java | 4, 500 | 0.74 to 1.45 | 0.91 to 1.19 |
| Java | 64, 10,000 | 3.1 to 3.2 | 1.9 to 3.9 |

128 asyncio tasks got 12,100 to 18,600 timestamps a second before, and 13,000 to 16,700 now.

## What is left

- An exception between `hold()` and the `with` that takes it leaves that hold in place until the client is closed, as with any of
  Python's context managers. Ending a hold that is dropped would risk a snapshot instead.
- A Rust program that is process 1, and forks a child into a new PID namespace without `exec`, has the same ID in both.
