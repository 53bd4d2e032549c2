package placement

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestReceiptsOfAllStreamsShareOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Leader{ctx: t.Context(), receipts: rate.NewLimiter(receiptsPerS, 1)}
		const nodes = 500
		const packs = 8
		began := time.Now()
		var streams sync.WaitGroup
		for range nodes {
			streams.Go(func() {
				s := l.OpenSession(trust.Caller{})
				for serial := uint64(1); serial <= packs; serial++ {
					s.OweReceipt(serial)
					if m, err := s.Next(); err != nil || m.Receipt != serial {
						t.Errorf("pack %d gets %v, %v", serial, m, err)
					}
				}
			})
		}
		streams.Wait()
		if took := time.Since(began); took < (nodes*packs-2)*time.Second/receiptsPerS {
			t.Errorf("%d receipts took only %v", nodes*packs, took)
		}
	})
}

func TestATrickleOfQuestionsToManyNodesIsAFlood(t *testing.T) {
	now := time.Hour
	l := &Leader{now: func() time.Duration { return now }}
	l.corroboration.claims = newClaimTable()
	askEvery := func(pause time.Duration) {
		for node := range rangemap.NodeID(1000) {
			now += pause
			l.corroboration.claims.unsent[node] = make([]protocol.CorroborationRequest, 1)
			l.corroboration.claims.sendQuestions(now)
		}
	}
	askEvery(20 * time.Microsecond)
	if !l.isFlooded() {
		t.Error("50,000 questions a second each get a message")
	}
	askEvery(10 * time.Millisecond)
	if l.isFlooded() {
		t.Error("100 questions a second wait for a batch")
	}
}

// Its range may have been rebuilt, and a leader that has lost routes gives out the fresh ones.
func TestANodeThatWasGivenUpConfirmsNothing(t *testing.T) {
	m := rangemap.New()
	m.PutNode(rangemap.NodeRecord{ID: 1}, 0)
	old := rangemap.Range{ID: 7, Leader: 1, Replicas: []rangemap.Replica{{Node: 1}}}
	m.Learn(old)
	var digest rangemap.Digest
	digest.Add(&old)
	l := &Leader{
		ctx: t.Context(), sessions: streams{},
		ranges: &lockedMap{ranges: m, now: func() time.Duration { return 0 }},
		nodes:  registry.Nodes{1: {Record: registry.Record{BannedBy: 2}}},
	}
	err := l.OpenSession(trust.Caller{}).confirm(1, func(m *rangemap.Map) (Message, error) {
		_, err := m.ConfirmDigest(1, &digest, 0)
		return Message{}, err
	})
	if err == nil || m.FreshLen() > 0 {
		t.Error("a node that was given up has made its old route fresh")
	}
}
