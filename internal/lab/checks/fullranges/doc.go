// Package fullranges has one long test on real processes, in which ranges are as large as the
// default settings make them and every byte is written through client-go. Most other tests use
// ranges that only declare a size, which hides any work that grows with a range's keys.
//
// journal/runs/full-ranges.md has the command, and the record of its runs.
package fullranges
