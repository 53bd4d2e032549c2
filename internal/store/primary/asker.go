// Package primary carries questions about a transaction, from a node that has one of its locks to
// the node that leads the range of its primary key. Package kvapi says why each is asked.
//
// latelocks.go, outcomes.go and secondaries.go have the questions and their routing. asking.go
// sends them as messages, and thirdnode.go round a cut link. level1_places.go is for format level
// 1.
package primary

import (
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/lanes"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Config is what an Asker needs of its node.
type Config struct {
	Self        uint64
	Now         func() time.Duration
	Coordinator *calls.Client
	Mesh        *link.Mesh
	// KV and Ranges answer for the ranges that the node leads.
	KV          kvapi.Service
	Ranges      kvapi.Ranges
	FormatLevel func() int
	// Send may lose the message.
	Send func(to uint64, m wire.Message)
	// Locate returns the range of the node's replica at a position, or nil if it has none. leader
	// is a live node that leads that range, or 0.
	Locate func(ctx context.Context, position []byte) (_ *metapb.Region, leader uint64, _ error)
	// Background has the goroutines that outlast a call. They end with Running.
	Background *sync.WaitGroup
	Running    context.Context
}

// Asker puts one node's questions, and answers those of others. It is safe for concurrent use.
type Asker struct {
	Config
	// questions has room for those that may be routed at once.
	questions *semaphore.Weighted
	// questionsTo maps a node's ID to a *questionPlaces, for those that are under way to it.
	questionsTo sync.Map
	Askings     askings
	// NamedLeaders is where it passes reads on to while the coordinator is silent.
	NamedLeaders namedLeaders
	// quotas maps a lanes.Sender to its *quota.
	quotas sync.Map
}

// New starts no goroutine.
func New(config Config) *Asker {
	return &Asker{Config: config, questions: semaphore.NewWeighted(MaxQuestions)}
}

// quota bounds what one sender's questions can cost.
type quota struct {
	// questionRoom bounds the bytes of those that are being answered, and questions the number of
	// those that came on connections of their own.
	questionRoom, questions *semaphore.Weighted
	// expiries paces those that can leave a rollback record.
	expiries *rate.Limiter
}

func (a *Asker) quotaOf(ctx context.Context, from uint64) *quota {
	who := lanes.Peer(ctx, from)
	found, known := a.quotas.Load(who)
	if !known {
		found, _ = a.quotas.LoadOrStore(who, &quota{
			questionRoom: semaphore.NewWeighted(QuestionRoomBytes),
			questions:    semaphore.NewWeighted(MaxQuestions),
			expiries:     rate.NewLimiter(maxExpiriesPerS, maxExpiriesPerS),
		})
	}
	return found.(*quota)
}

// Answer is for a question that came on a connection of its own, and is not empty.
func (a *Asker) Answer(ctx context.Context, from uint64, question []byte) ([]byte, error) {
	// Until its turn, a question holds only its frame, which counts against its certificate.
	asker := a.quotaOf(ctx, from)
	if err := lanes.Acquire(ctx, a.Running, asker.questions, 1); err != nil {
		return nil, err
	}
	defer asker.questions.Release(1)
	return a.answerAboutTxn(ctx, from, question[0], question[1:])
}
