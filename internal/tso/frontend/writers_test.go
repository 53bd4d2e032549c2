package frontend

import (
	"sync"
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// If a writer could end just as an answer was queued, nobody would deliver that answer, and the
// test would never end.
func TestWritersDeliverEachAnswerToItsOwnStream(t *testing.T) {
	fe := new(Frontend)
	owner := new(tenant)
	for streams := range 300 {
		var delivered sync.WaitGroup
		delivered.Add(streams)
		fe.writers.started.Add(int32(streams))
		for own := range timestamp.Timestamp(streams) {
			s := &Stream{frontend: fe, tenant: owner, counted: true}
			s.asyncRequest = asyncRequest{
				stream: s,
				deliver: func(last timestamp.Timestamp, _ error) {
					if last != own {
						t.Errorf("stream %d got the answer of %d", own, last)
					}
					delivered.Done()
				},
			}
			s.asyncRequest.Answer(own, quorum.Fence{}, nil)
		}
		delivered.Wait()
		if left := owner.handedOff.Load() + fe.writers.started.Load(); left != 0 {
			t.Fatalf("%d answers are still counted", left)
		}
	}
}
