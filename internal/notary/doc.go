// Package notary holds the rules by which a storage node's notaries keep it to one history. It does
// no I/O. Package seats says who they are, package store carries the messages, and package
// placement fills the seat of the coordinator's log.
//
// # The problem
//
// Raft assumes that a node never forgets a vote or a log entry, and that one process speaks for it.
// A disk that is put back, a machine that is restored with its memory, and a copy that is started
// beside its original all break that in the same way: the node's history forks, and each branch
// believes that it is the only one. Nothing inside a branch can show otherwise.
//
// The node's peers have heard the other branch, but they are poor witnesses. The one that heard it
// may be dead, so a start must wait for all of them, and an old disk has an old list of them.
//
// # The rule
//
// A synced write that Raft relies on is a promise. With each promise the node stores a [Mark]: the
// next serial number, and a digest of all promises so far. It sends the mark to its notaries in a
// [Probe]. A notary holds one mark for each node, and accepts a probe only if that continues the
// mark which it holds. It then syncs the new mark, and answers. A mark that a majority has synced
// is countersigned.
//
// No message about a range leaves the node until the mark of its iteration is countersigned. An
// answer that speaks of the present, as one to a read does, waits until a majority has accepted a
// probe that was sent after the question arrived. Such a probe needs no sync. Its number is a
// nonce, since two branches with one memory would count alike, and take each other's late answers.
//
// # Why the rule is safe
//
// Let two branches fork after mark f, and take in each the first later mark that is countersigned.
// Some notary has accepted both. When the second probe came, it held a mark above f from the other
// branch. The second branch had nothing above f countersigned, and did not list that mark, so the
// notary refused. So at most one branch is ever heard to promise anything new, and the others can
// only repeat the common past, which to Raft is a late message. Raft's assumptions therefore hold
// as they stand, for elections, changes of replicas, splits and merges alike. No step uses a clock.
//
// Counts of writes would not do in place of marks. A restored process goes on writing, and soon
// reaches the count that the other branch had.
//
// # Notaries with old disks
//
// A notary's disk may be put back too, and it answers before its own disk is verified, or a power
// cut of the whole cluster would leave everyone waiting. So each answer has the notary's era,
// which changes at every start that could not prove the disk current. The node stores the eras.
// After such a start of its own, it needs a majority of notaries whose eras it knows, or else one
// more than a majority. Four of five meet any three in two, of which one may then be old. So do
// any two majorities of six. Three seats leave no room for that, so there a majority does. A log
// that has been restored or recovered counts as one more old notary, however many seats there are.
//
// A running process may be the original of a clone, whose marks and fence (package link) an old
// notary has forgotten. So it does not count a notary with a new era until the same stricter
// count has passed, or the coordinator has said that no later process has been started.
//
// spec/notary.pml is a model of these rules, and journal/notaries.md has the designs that lost.
package notary
