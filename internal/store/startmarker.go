package store

import (
	"context"
	"encoding/json"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// A process may be killed after it has been granted an incarnation, and before it has written its
// rollback marker. It has promised nothing. But its successor would see only a grant that the
// marker does not explain, and would have an unverified start, which waits even for a dead peer.
//
// So before a process asks for its grant, it leaves a start marker in the machine's memory, and it
// blanks that before it uses the grant. A start marker that is final and not blank therefore names
// a run that died unused. If that run's start continued the one before it, so does the next.

// startMarker is the content of a start marker.
type startMarker struct {
	// Run is the process that wrote it, and Addr is its address.
	Run  uint64
	Addr string
	// End is where the disk ended as that process started.
	End incarnation.Position
	// Unused is its start.unused, so that any number of starts in a row may be cut short.
	Unused uint64
}

func startMarkerName(who identity) string { return markerName(who) + "-starting" }

// continues says whether the start with this grant needs no verification. end is the disk's.
func (st *start) continues(grant incarnation.Grant, end incarnation.Position) bool {
	// A run that shut down cleanly was used, whatever a machine's restored memory says of it.
	followsUnused := st.unused != 0 && grant.PreviousRun == st.unused && grant.PreviousEnd == 0
	return followsUnused || grant.Continues(end, st.markerEnd)
}

// markStart sets st.unused from the last start marker, and replaces that with this process's own.
// It does so only once for each start.
func (s *server) markStart(
	ctx context.Context, c *coord.Leader, st *start, end incarnation.Position,
) error {
	if s.startMarker != nil {
		return nil
	}
	name := startMarkerName(st.who)
	data, final, err := s.Machine.ReadStoreMarker(name)
	if err != nil {
		return coord.Fatal(err)
	}
	var last startMarker
	// As with a rollback marker, another address may mean a copy of the whole machine.
	if final && json.Unmarshal(data, &last) == nil && last.Addr == s.Addr {
		if err := s.findUnused(ctx, c, st, end, last); err != nil {
			return err
		}
	}
	data = wire.EncodeJSON(startMarker{s.listener.Load().Run, s.Addr, end, st.unused})
	s.startMarker, err = s.Machine.CreateStoreMarker(name, data)
	if err != nil {
		return coord.Fatal(err)
	}
	return nil
}

// findUnused sets st.unused, given the marker of a run that died unused.
func (s *server) findUnused(
	ctx context.Context, c *coord.Leader, st *start, end incarnation.Position, last startMarker,
) error {
	if last.End == end {
		st.unused = last.Unused
	}
	if st.holder != last.Run {
		return nil // It was granted nothing, or another process has been since.
	}
	// The answer may never have reached that run. Asking in its name returns the same grant.
	request := pdext.Claim{Incarnation: incarnation.Incarnation{Run: last.Run}}
	reply, err := calls.Register(ctx, c, s.describe(st.who), request)
	if err != nil {
		return err
	}
	// If it got as far as recording its grant on this disk, that was its only write.
	if reply.Grant.Incarnation == st.last || st.continues(reply.Grant, end) {
		st.unused = last.Run
	}
	return nil
}

// closeMarkers makes both markers final, as the death of the process would.
func (s *server) closeMarkers() {
	for _, marker := range []*machine.StoreMarker{s.startMarker, s.marker} {
		if marker != nil {
			_ = marker.Close()
		}
	}
}

// blankStartMarker must succeed before the node makes any use of its grant. It spoils the JSON.
func (s *server) blankStartMarker() error { return s.startMarker.Write([]byte{0}) }
