// Package cores gives a busy frontend's loops processor cores of their own. A mistake here costs
// only time.
//
// # The problem
//
// At the peak, the loops want every core, and all the process's other threads want about one. When
// the kernel mixes them, a loop waits for milliseconds behind a thread that only had microseconds
// of work, while its requests and polls wait with it. The other threads fare no better: Go's
// runtime spins on locks whose holders have lost their cores, and so doubles their processor time.
//
// Priorities do not mend that. A process without privileges can lower a thread's priority but never
// raise it again, and on a crowded machine Raft's threads would then starve.
//
// # The rule
//
// Near the peak, once its loops have had to wait for cores, a frontend pins each to a core, and
// keeps all its other threads on the cores that no loop has. Frontends on one machine divide the
// cores through names in the kernel (names.go). All of that is undone when the peak is over.
//
// A [Sharer] makes the decisions, and gives way in three cases:
//
//   - The spare cores are short. The frontend that uses them most gives up a loop, and its core. If
//     they are full although it is down to half of its loops, it stops pinning for a while.
//   - Pinned loops still wait, so their cores are shared with a stranger. It stops likewise.
//   - The leader changes. The election, and then the new leader, need every core that they can get.
//
// While its loops are pinned, a frontend also lowers GOMAXPROCS to the cores that it can use. A
// collection marks on every idle processor, and a loop that Go has preempted needs a spare core to
// be resumed, so it would wait behind all those threads.
//
// journal/own-cores.md and journal/stalls-at-the-peak.md have the measurements.
package cores
