package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestServingListsAreSentOnlyWhenTheyChange(t *testing.T) {
	s := &session{process: &process{Config: Config{Machine: machine.Real()}}}
	for i, beat := range []struct {
		term, served         uint64
		hasLists, isAccepted bool
	}{
		{1, 7, true, true},
		{1, 7, false, true},
		{1, 8, true, true},
		{2, 8, true, true},
		{2, 8, false, false},
		{2, 8, true, true},
	} {
		h := &sentHeartbeat{known: leadership.Fence{Generation: 1, Term: beat.term}}
		h.Serving = &protocol.Serving{Served: []uint64{beat.served}}
		s.omitKnownLists(h)
		if (h.Serving != nil) != beat.hasLists || h.ServingDigest == 0 {
			t.Errorf("heartbeat %d has the lists %v and the digest %d", i, h.Serving,
				h.ServingDigest)
		}
		if beat.isAccepted {
			s.lists = h.lists
		}
	}
}
