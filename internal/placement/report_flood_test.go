package placement_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
)

// After a restore every report is a claim, which another replica must confirm. A node's answers
// share a stream with its own thousands of reports, and so reach a busy leader late. Here the test
// sets that delay on the members' clock, so that the machine's speed does not matter. All the nodes
// are honest, and each report that is rejected would join the queue again.
func TestEveryRangeHasARouteSoonAfterARestore(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const (
		nodes       = 6
		ranges      = nodes * 2000 // Each node leads as many as at the design size.
		answerDelay = 11 * time.Second
	)
	f := newFleet(t, true)
	labtest.Must(t, f.leader.Purge(f.ctx, nil, nil)) // This leaves the map as a restore does.
	var questions, rejections atomic.Int64
	for node := range f.sessions {
		session := f.leader.OpenSession(f.joiner(node, true).Caller)
		f.sessions[node] = session
		labtest.Must(t, session.Answer(node, nil))
		go func() {
			for message, err := session.Next(); err == nil; message, err = session.Next() {
				questions.Add(int64(len(message.CorroborationRequests)))
				if errors.Is(message.Rejected, placement.ErrUncorroborated) {
					rejections.Add(1)
				}
			}
		}()
	}
	for i := range uint64(ranges) {
		r := report(1000+10*i, fmt.Sprintf("k%05d", i), fmt.Sprintf("k%05d", i+1), 4, 1)
		f.report(r, i%nodes+1, (i+1)%nodes+1, (i+2)%nodes+1)
	}
	f.clock.Sleep(2 * time.Second)
	f.skipped.Add(int64(answerDelay))
	for range 100 {
		f.clock.Sleep(100 * time.Millisecond)
		if rejected := rejections.Load(); rejected > ranges/10 {
			t.Fatalf("with answers %v late, %d of %d honest reports were rejected, "+
				"after %d questions", answerDelay, rejected, ranges, questions.Load())
		}
	}
}
