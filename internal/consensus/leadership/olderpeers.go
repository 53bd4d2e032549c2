package leadership

import "errors"

// ErrTooOld follows the name of a server that does not read the format of Config.OldestPeerLevel.
var ErrTooOld = errors.New("runs release 0.1.1 or an earlier one, which cannot run beside " +
	"this one: upgrade through 0.2.0 and finalize, or stop every server and then run the newer " +
	"version on each (see docs/upgrading.md)")

// smallListsLevel is the format level from which every member knows smalllists.go.
const smallListsLevel = 2

// mayHaveOlderMembers is true while the whole group can still be rolled back to release 0.1.1,
// which relies on the length of --peers alone, whichever earlier list a disk is put back to.
func (s *State) mayHaveOlderMembers() bool { return s.ActiveFormatLevel() < smallListsLevel }
