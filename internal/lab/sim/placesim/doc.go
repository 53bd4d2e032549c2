// Package placesim runs the shipped planner and range map against simulated storage nodes. It is a
// discrete-event simulation with a step of 100 ms, and one seed fixes the whole run.
// docs/simulator.md describes its scenario language and what it judges.
//
// A [World] has the truth: the nodes and ranges as they really are (world.go), and how they react
// to commands and deaths (storage.go). The coordinator sees that truth only through late reports
// and heartbeats (coordinator.go). Every verdict compares the planner's steps with the truth, and
// never with what the planner believes (judge.go), so a planner that is misinformed cannot excuse
// itself.
//
// Each command of a scenario is a struct whose fields are its flags, with a Run method. They are
// listed in scenario.go, and defined in events.go (what happens to the cluster), operator.go (what
// an operator does) and expect.go (what must come of it).
//
// All randomness comes from World.random. Adding or reordering a draw changes every later one, and
// with them the planner's transcripts.
package placesim
