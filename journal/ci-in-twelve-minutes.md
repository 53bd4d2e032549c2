# Continuous integration in twelve minutes

**Summary.** `.ci/run` took 25 minutes on 32 cores. Much of that was work done more than once: builds of
mutants and of releases, searches for a seed, and an optimizing C compiler for tiny models. Each is now done
once, or cheaply, and nothing runs before the suite but one build. These changes alone do not reach twelve
minutes: the real processes and the quiet tests bound the schedule, and the quiet tests are as long as they were.

**With the scenes in simulated time too, it took 870 s** on 32 idle cores, at 41e23461 in a fresh clone. The ordinary tests ended after 455 s, the simulations after
607 s, and the quiet tests after 820 s. Beside other work, two earlier commits took 1,065 s and 1,849 s.

## The problem

The recorded tests took 20,500 CPU-seconds, and a replay of the scheduler gave 807 s for the ordinary tests,
375 s for the simulators beside them, and then 260 s for the quiet ones. The other 430 s were in no record.
With an empty cache, they held this:

| before the first test | CPU-seconds |
|---|---|
| `go build ./...`, which also linked every program | 510 |
| `go vet`, five times | 258 |
| staticcheck, and its own build | 423 |
| the public modules, at their own versions | 62 |
| the tests' binaries | 225 |
| Spin, 293 searches | not measured in full; gcc alone took up to 9 s for each |

Tests then compiled every dependency again for the seeded runtime (about 250), and for each release.

**Every figure here is from one run on a machine that other builds saturated,** with a load of 100 to 1,000. The
same work takes more CPU-seconds there than in the record, so a gain against the record is understated.

## What each change gained by itself

The replay is a calculation. It scales each test's recorded time by the change in its CPU-seconds.

| change | CPU-seconds before | after | the replayed schedule |
|---|---|---|---|
| One build for all mutants of a directory: 86 tests | 2,329 recorded | 1,419 | ordinary 807 to 777 s |
| of those, the storage node's 20 | 842 recorded | 301 | 807 to 784 s |
| of those, placement's 8 | 270 recorded | 78 | 807 to 799 s |
| One `meridian-lab` for torture's mutants: `TestTortureCatchesMutants` | 496 recorded | 265 | see below |
| Kept seeds: `TestEachMissingRuleIsCaught` | 530 | 225 | |
| Kept seeds: `TestEachMissingSafeguardIsCaught`, whose first run also built | 213 | 7 | |
| Kept seeds: the storage node's two tests, 15 seeds in place of 540 | 1,057 recorded | about 90, calculated | with the first, simulators 375 to 169 s |
| Spin's short searches by tcc | about 2,000, guessed from a few | 864 | not in the replay |
| `go vet` once, with both tags | 258 | about 175, calculated | not in the replay |
| The compiler without collections: the planner | 5.5 | 4.5 | not in the replay |
| The compiler without debugging information: the planner, at `GOGC=400` | 4.9 | 4.3 | not in the replay |
| `clienttest` links no program in each of its 31 tests and each mutant's run | 7 to 10 each | not measured | |
| Releases share the checkout's compiled dependencies | up to 400 each, from an empty cache | not measured | not in the replay |
| The linters, Spin and the browser run beside the suite | the same | the same | their time leaves the start |

The first test of a directory pays for the shared build. So `TestTortureCatchesPaymentsThatStop` rose from 184 to 343
CPU-seconds, and torture's gain is small. The two tests of `txntest` that we ran took more than their record, and we did not find out why.

## Options

**Seeds.** A seed in the source would go stale with each change, and fail the test. A seed in Go's cache would be missing
in a fresh clone, which is where CI runs. So they are in a file, as a hint. A stale one costs one run.

**Builds of mutants.**

| option | outcome |
|---|---|
| **The suite names the tests that may share a build** | Chosen. No test changed, and `go test` works as before. |
| No inlining (`-gcflags=-l`) | It shortens a compile from 4.3 to 2.7 s. But tests that count allocations would fail for the wrong reason. |
| `-linkmode=internal` | The program does not start: a symbol of zstd is undefined. |
| No cgo anywhere | A link of the storage node's tests takes 2.7 s, and not 4.4 s. But Pebble's memory moves to Go's heap, and the tests of memory were not run that way. Only `make test` does it. |

**Spin.** For a small search of `group`, gcc takes 7.9 s at `-O1`, 5.1 s at `-Og` and 3.8 s at `-O0`, and the search 1 s. tcc takes 0.06 s.
But a large search takes 31 s from tcc and 14 s from gcc. So tcc's gets 6 s, and then gcc's runs. A wrong guess: huge pages for
the verifier's 660 MB made it slower, 1.9 s against 1.1 s.

**The quiet tests were left as they are.** The plan was to run torture's parts side by side. They already do: two layouts of zones, and two
sets of ordinary faults. A run for each fault would need 36 cores for the layout 2+2+1 alone, and payments
[starve on saturated cores](flaky-tests.md#payments-beside-a-lost-zone). It would also no longer deal one fault after another to one cluster.
The quiet tests other than the zones' reserve 3,160 core-seconds, so they cannot end in less than 99 s, and they take 110 s.

They leave two thirds of the machine idle, about 5,600 core-seconds. Letting the simulations run on beside them, at idle priority, would save
as long as the simulations outlast the ordinary tests, which the suite now prints. We did not try it: it needs the whole machine to show whether it makes them flaky.

## `make test` on two cores

Ten minutes are 1,200 CPU-seconds. From an empty cache, the linters take 680 and the first build 510.

| what it held | tests | CPU-seconds |
|---|---|---|
| No linter, no cgo, and no test that was recorded at over 3 CPU-seconds | 2,068 | 2,148 |
| Nor the seeded runtime, nor a test over 1 CPU-second; one go command builds many packages | 1,503 | 1,080 |

Of the second, 354 were the tests, and the rest were builds. The cost is that `make test` has none of the scripted tests of the
storage node and of placement, and no storm. We had guessed that moving the long tests would be enough.

**From an empty cache, on two cores, it then took 8 min 56 s** and 1,026 CPU-seconds, and all 1,524 tests passed. Other programs were
running, so that run had a raised priority, and its simulators were not put at idle priority. The run before it had neither, and took 16 min.
It was built before the scenes of real processes moved into simulated time.

## After the agent, the keepers and elections in lists

**Twelve minutes are not reached, and no schedule alone can reach them.** On idle cores, 45ca133 took 931 and 937 s. Its tests took 22,100 CPU-seconds, which are 690 s of 32 cores,
before any build, linter or model. At 1162a21f they took 24,400, in a run of 2,113 s on a crowded machine.

| where the time goes | CPU-seconds | commit |
|---|---|---|
| Torture | 4,050 | 45ca133 |
| The storage node's tests and simulators | 3,900 | 45ca133 |
| `safety`, half of it in simulated time | 3,860 | 45ca133 |
| The members' simulator | 2,790 | 45ca133 |
| Upgrades | 1,390 | 45ca133 |
| The simulators' mutants, with stale seeds | 2,850 | 1162a21f |
| `conform` and the example engine | 154 | 1162a21f |

We had guessed that `conform`, `make clients` and the model of lists were the new costs. `make clients` took 37 s beside the suite, and the model has 1.5 million of
about 80 million states. Nearly all of the growth came from stale seeds, so run `make seeds` after the last change to the storage node.

| change | what it gained by itself |
|---|---|
| Huge pages for the heap of the seeded runtime | Twelve seeds of the storage simulator took 24.5 and 24.3 CPU-seconds, against 27.0 and 27.1, with the same output. One scene gained about 3%. |
| Timings for 140 more tests | Not measured. At 45ca133 the simulations ended with a test of 40 s that had no timing, and so had started last. `make test` loses 24 tests that take over a CPU-second. |

**Not done.** The quiet tests could start when the ordinary ones end, beside the simulations. By calculation that saves 54 s, or 135 s if the test that runs alone joins them.
It would still miss twelve minutes, and it would make the quiet tests depend on the kernel's idle priority, though they have passed in four runs of four on a crowded machine.
The mutant `move-beside-dead` was first caught by seed 748 of its 2,000, so its search alone takes about 1,000 CPU-seconds.
Profiles of both simulators are flat. `TestMembersOfAnOldClusterComeBackAfterAPowerCut` takes 380 s, and 14 s with a quarter of its 8,000 nodes, so a registration costs more as the records grow.

## At release 0.3.0

**Twelve minutes are missed.** No run had the machine to itself. At a1b41092, `.ci/run` passed in 1,521 s beside a load of about 500. Nothing below made it quicker, and two tests of torture and three scenes were added.

| that run's tests, with fresh seeds | CPU-seconds |
|---|---|
| Ordinary tests | 6,290 |
| Simulators | 5,340 |
| Scenes in simulated time | 2,930 |
| Quiet tests, which took 239 s | 2,230 |

The first three rows fill 32 cores for 455 s. The quiet tests and 60 s of builds make that 754 s, before Spin and the linters, which add about 50 s by the figures above. So this schedule cannot take less than about 800 s.

| what we looked at | outcome |
|---|---|
| Stale seeds | None. `make seeds` changed no seed, and took 418 CPU-seconds. The saved timings of its six tests add up to 2,036, since they date from stale seeds. They stay, so that a search starts early when one is needed. |
| `TestMembersOfAnOldClusterComeBackAfterAPowerCut`, saved as 568 CPU-seconds | We guessed at a cliff in the cost of a registration. It took 146 and 181, and its profile shows none: a quarter is the roll's reader, and a seventh the planner. |
| New timings | Not saved. Times from a crowded machine would order the tests no better. Smaller reservations would crowd the real clusters, and the simulations end last anyway. |
| Simulations beside the quiet tests | Not done. It cannot end before the ordinary tests and the quiet ones have run in turn, which with the builds was 455 + 239 + 60 s at best. It misses too, and payments [starve on busy cores](flaky-tests.md#payments-beside-a-lost-zone). |

**`make test` keeps its ten minutes.** These runs were on two cores, from an empty build cache, with the modules downloaded.

| commit | the two cores | wall time, s | CPU-seconds | result |
|---|---|---|---|---|
| 4a1a8601 | Shared with a full CI and other work | 1,119 | 1,002 | 1,839 passed |
| 2c3f663f | Nearly idle | 419 | 821 | 1,847 passed, and two checks of the journal's text rightly failed |

[Fifteen scenes](simulated-scenes.md#fixes-that-were-undone) failed in simulated time with their fixes undone. That was not repeated for the release.
The 114 tests that came after adf94f01, and are neither simulators, scenes, mutants nor quiet, passed five times of five, with four times their share of six cores.
