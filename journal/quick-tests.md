# Tests in minutes

**Summary.** Continuous integration took 33 minutes on 32 cores, most of it spent waiting for real
timeouts, for one build for each mutant, and for stages that ran in turn. Scripted tests now run in
simulated time, the mutants of a test share a build, and one scheduler runs every test, longest
first. On an idle machine the models and `make test` took 4 min 12 s together, and `make faults` 9 min 8 s, in one run each.

## The problem

Every change to a protocol paid for the whole run several times. The 33 minutes are for 1f55ea1.

- About 350 tests start real processes. `go test -p 4` queued whole packages behind the two largest.
- Torture, the heavy tests and those of known bugs each had a stage of their own, eight at a time.
- About 215 mutants had a build each, at 11 CPU-seconds for the storage node's.
- The storage node's 231 scripted tests waited for elections and leases on the real clock, and
  depended on the machine's load.

All figures below come from one machine with 32 cores, on which other builds and tests ran at the
same time. Each is from a single run.

## Scripted tests in simulated time

| option | outcome |
|---|---|
| A dispatcher with a table of tests, each in `synctest.Test` | Built as a prototype. 179 of 231 passed, since that bubble forbids subtests. It needed a list, and its first version took a panic for a pass. |
| `newCluster` starts the child process by itself | Not built. No test would change, but `testing` can end a test early only as failed or skipped, so 200 passes would read as skips. |
| A test's body becomes a closure | Not built. It indents 200 tests while they are being edited. |
| **The edited runtime puts all of `main` in a bubble, and a test begins with `seeded.Replayed`** | Chosen. Subtests work, `go test -run` works as before, and `testing` itself says whether the body returned. |

| | storage node | placement |
|---|---|---|
| tests that were tried | 228 | 77 |
| tests that moved | 212 | 76 |
| seeds on which all of those passed | 25 | 25 |
| mutants that no longer died | 0 | 0 |

Ten seeds of the storage node's 212 tests take 47 s on six cores. Placement's tests had waited for
only 76 s in all, so their gain is that they repeat. One of them stays real, because it uses Go's
default HTTP client.

Fourteen tests of the storage node ran out of their 2 GiB, because the seeded runtime collects no
garbage, and one measures time slices. They stay real. So do two that passed: one that is about the
cost of a search, and one whose siblings had run out of memory. `TestRandomFaults` was not tried,
since its worth is a new seed in each run. Collecting garbage only near the limit was weighed and dropped: the collector preempts,
and `simnet` takes no locks.

**What this costs.** A moved test sees three fixed schedules in each run, where it saw one new
schedule before. Its goroutines are never preempted, and its writes never wait for a socket's buffer.
`make race` runs the same tests on real threads and sockets, but it is not part of CI.

## One build for many mutants

| option | outcome |
|---|---|
| Write each mutant with its own switch, as 88 of the group's are | Not built. Every declaration would change, and an edit that deletes a statement is awkward to switch. |
| Put the edited body inside an `if` in the original function | Not built. In the inner block, `:=` shadows a named result that it would otherwise assign. |
| **Add a renamed copy of each edited function, and call it if the environment names the mutant** | Chosen. A mutant is declared as before. |

The mutants are known only once their test runs, so the first call of `Caught` runs that test again
to list them. A build is therefore shared by one top-level test, and not by a whole package, as was
planned: the storage node had six such tests. An edit of a constant, a type or a signature keeps its
own build, and so do the mutants of whole programs, which torture uses.

The storage node's 147 mutants now take 365 CPU-seconds, with their runs. At 11 CPU-seconds each,
their builds alone would take about 1,600.

## Two targets, and one scheduler

| option | outcome |
|---|---|
| `go test -short`, with a skip in `labtest` | Not built. It gives the quick target, but not its complement, and it does not schedule across packages. |
| Build tags | Not built. Files mix the two kinds, and share helpers. |
| **Read each test's kind from the calls in its source** | Chosen. A test that is misjudged still runs, in the other target. |

Each test has its own process, and is admitted by the cores that it used last time, times 1.5.
Simulators run beside the others under `SCHED_IDLE`, so they take only idle time. The 15 tests that
judge latency or forbid any error run last, with at least four cores each. Pinning them to cores of
their own was weighed, but they would still share the disk, and their turn takes only a minute.

This is one run of all 1,651 tests, at 6299860:

| kind | tests | seconds, summed | CPU-seconds |
|---|---|---|---|
| unit | 943 | 1,033 | 541 |
| simulators | 240 | 2,568 | 2,559 |
| mutants | 20 | 423 | 431 |
| real processes | 355 | 6,288 | 4,017 |
| heavy | 45 | 2,109 | 1,539 |
| known bugs | 29 | 367 | 90 |
| quiet | 15 | 259 | 961 |

The rows count the tests as they were classed a few commits later, so they do not add up to 1,651.

**A wrong guess.** That run had no recorded times, and took 923 s. We had guessed that a heavy test
keeps four cores busy, so only five ran at once, for the first six minutes. They average 0.7 cores.

Replaying that run's times through the scheduler's rules predicts about 400 s, of which 58 s are the
quiet tests. That is a calculation, and not a run.

The quick target, without the linters, took 374 s on six cores. On two it took 1,077 s, of which 154 s
were the build, and 6 of its 1,226 tests failed. That run came amid changes to the protocols. One
failure was a stale status in this journal, one came on all of 100 seeds, and four were tests that
waited for a node's notaries. One of those four failed on four cores too.

## One schedule in CI

By bb75378 the tests had grown, and `.ci/run` took 1,161 s on 32 cores. It ran its stages in turn.
Replaying that run's times through the scheduler's rules gives these figures, which are calculations.

| schedule | seconds |
|---|---|
| `faults` alone, which really took 816 s with its build | 807 |
| `all`, in place of `faults` and the 150 s of `quick` | 834 |
| `all`, with recorded times for the tests that had none or had doubled | 809 |

So CI now runs `all`, and runs Spin and the linters at idle priority beside the browser's test. What is left
is set by the cores that real processes are given, and by the longest quiet test. More would crowd them.

Seven simulations that each take a minute of processor time or more, and 790 s together, moved to `faults`. CI runs them as before, and `make test` is that much shorter on two cores.

## What is still open

- One test waits five minutes for a real limit to lapse, so `make faults` cannot be much shorter.
- While another program fills the cores, the simulators hardly advance, and may meet their timeout.
- The recorded times age. That slows a run or crowds it, and `-record` renews them.
