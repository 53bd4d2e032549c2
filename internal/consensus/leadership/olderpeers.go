package leadership

import "github.com/ledgerline/meridian/internal/consensus/quorum"

// ErrTooOld follows the name of a server that does not read the format of Config.OldestPeerLevel.
var ErrTooOld = quorum.ErrTooOld

// smallListsLevel is the format level from which every member knows smalllists.go.
const smallListsLevel = 2

// mayHaveOlderMembers is true while the whole group can still be rolled back to release 0.1.1,
// which relies on the length of --peers alone, whichever earlier list a disk is put back to.
func (s *State) mayHaveOlderMembers() bool { return s.ActiveFormatLevel() < smallListsLevel }
