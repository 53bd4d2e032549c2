package failover

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/trust"
)

// lookupEvery is how often a route is looked up, and so the precision of a measured wait for
// routes.
const lookupEvery = 10 * time.Millisecond

// routeProber is a gateway that asks for a route at a steady rate, without waiting for earlier
// answers.
type routeProber struct {
	router  *client.Router
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	lookups []lookup
}

// lookup is one request for a route. Its field answered is zero while it is waiting.
type lookup struct{ asked, answered time.Time }

func startRouteProber(group *cluster.Cluster) (*routeProber, error) {
	var id *trust.Identity
	var err error
	if certs := group.Certs(trust.Gateway); certs != "" {
		id, err = trust.Load(certs)
	}
	if err != nil {
		return nil, err
	}
	withTLS := client.WithTLS(id.ClientTLS(trust.Member, trust.Relay))
	router, err := client.NewRouter(group.Addrs(), withTLS)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &routeProber{router: router, stop: stop}
	p.running.Go(func() {
		ticker := time.NewTicker(lookupEvery)
		defer ticker.Stop()
		for ctx.Err() == nil {
			<-ticker.C
			p.running.Go(func() { p.lookUp(ctx) })
		}
	})
	return p, nil
}

func (p *routeProber) lookUp(ctx context.Context) {
	p.mu.Lock()
	index := len(p.lookups)
	p.lookups = append(p.lookups, lookup{asked: time.Now()})
	p.mu.Unlock()

	route, err := p.router.Locate(ctx, []byte("k"))
	if err != nil {
		return // A failed lookup counts as one that is never answered.
	}
	p.router.Forget(route) // The next lookup must go to the cluster too.
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lookups[index].answered = time.Now()
}

// longest returns the longest wait of the lookups that were sent in a period, and whether all of
// them have been answered.
func (p *routeProber) longest(from, to time.Time) (wait time.Duration, allAnswered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	allAnswered = true
	for _, l := range p.lookups {
		if l.asked.Before(from) || l.asked.After(to) {
			continue
		}
		if l.answered.IsZero() {
			l.answered = time.Now()
			allAnswered = false
		}
		wait = max(wait, l.answered.Sub(l.asked))
	}
	return wait, allAnswered
}

func (p *routeProber) close() {
	p.stop()
	p.running.Wait()
	p.router.Close()
}
