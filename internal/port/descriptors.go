package port

// A process has one limit on open files, for its disk, the connections that it dials, and those
// that it accepts. It can do without only the last, so those get what the others leave. When it
// dials more peers, callers give way.

import (
	"sync"
	"sync/atomic"
)

// ownFiles is kept for the listeners, logs and pollers of a process, which were counted at 25, for
// the 64 tables that Pebble keeps open whatever it is told, and for those that it is writing.
const ownFiles = 128

// descriptors is global, as the limit is.
var descriptors struct {
	// dialled counts the connections that a Dialer has open, or is opening.
	dialled atomic.Int64
	// tables has the *connTable of each open port as a key.
	tables sync.Map
}

// socketsOf returns how many of a limit on open files may be connections. A storage node's database
// takes a sixteenth. A limit that is too low for all that still leaves the port a quarter.
func socketsOf(files int) int { return max(files-files/16-ownFiles, files/4) }

// places is how many connections the port may have now. It keeps some however many are dialled,
// since peers must be able to call too.
func (s *connTable) places() int {
	left := s.sockets - int(descriptors.dialled.Load())
	return min(s.limit, max(left, s.sockets/8))
}

// takeDescriptor makes room for a connection that is about to be dialled. The function that it
// returns gives the room back, and may be called more than once.
func takeDescriptor() (release func()) {
	descriptors.dialled.Add(1)
	for table := range descriptors.tables.Range {
		table.(*connTable).shrink()
	}
	return sync.OnceFunc(func() { descriptors.dialled.Add(-1) })
}

// shrink closes callers' connections until the port is within its places.
func (s *connTable) shrink() {
	if s.places() == s.limit {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.open) > s.places() {
		most := s.identified.largest(s.sparedRoles("")...)
		if most == nil {
			return
		}
		s.evict(most.conns.Back())
	}
}
