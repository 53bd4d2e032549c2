package leadership

// This file is needed only while a member may run release 0.1.1, which does not know the rules in
// smalllists.go.

// smallListsLevel is the format level from which every member knows those rules.
const smallListsLevel = 2

// mayHaveOlderMembers is true until an upgrade has been finalized. Such a member relies on the
// length of --peers alone, whichever earlier list its disk is put back to.
func (n *Node) mayHaveOlderMembers() bool { return n.state.ActiveFormatLevel() < smallListsLevel }

// isTakenForVerified judges the evidence of a member that does not say whether it was verified. It
// lets two voters regroup as they would under that release.
func isTakenForVerified(e *evidence) bool { return !e.Log.Stale }
