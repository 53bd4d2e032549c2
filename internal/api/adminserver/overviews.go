package adminserver

import (
	"context"
	"sync"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/httpjson"
)

// maxOverviews are made at once. With only one, an overview that waits for a frozen leader would
// make the next caller wait twice.
const maxOverviews = 3

// overviews lets callers share overviews, each of which takes connections to every member and
// relay. A caller never gets one that began before it asked, since it may just have changed the
// cluster. So callers that find maxOverviews under way share the next.
type overviews struct {
	make    func(context.Context) health.Overview
	running chan struct{}

	mu sync.Mutex
	// next has not begun, and is nil if nobody waits.
	next *sharedOverview
}

type sharedOverview struct {
	health.Overview
	made chan struct{}
}

func newOverviews(makeOne func(context.Context) health.Overview) *overviews {
	return &overviews{make: makeOne, running: make(chan struct{}, maxOverviews)}
}

// get returns an overview that the caller must not change.
func (o *overviews) get(ctx context.Context) (health.Overview, error) {
	o.mu.Lock()
	if o.next == nil {
		o.next = &sharedOverview{made: make(chan struct{})}
		go o.makeNext()
	}
	shared := o.next
	o.mu.Unlock()
	select {
	case <-shared.made:
		return shared.Overview, nil
	case <-ctx.Done():
		return health.Overview{}, ctx.Err()
	}
}

func (o *overviews) makeNext() {
	o.running <- struct{}{}
	defer func() { <-o.running }()
	o.mu.Lock()
	shared := o.next
	o.next = nil
	o.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), httpjson.AnswerTimeout)
	defer cancel()
	shared.Overview = o.make(ctx)
	close(shared.made)
}
