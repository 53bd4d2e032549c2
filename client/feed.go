package client

// This file runs a Router's end of the route feed (package routefeed), over its Client's sessions.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/timestamp"
)

const (
	// feedPause follows each edition. The leader makes one every 200 ms, so a gateway takes every
	// third, and a fleet's polls cost the servers a third of what they might.
	feedPause = 450 * time.Millisecond
	// feedQuiet is how long a poll waits while no route changes.
	feedQuiet = 5 * time.Second

	// minRouteMemory has room for the blocks above the pages.
	minRouteMemory = 1 << 20
)

// ErrNoFeed is returned by Router.AwaitFeed if the Router follows no feed.
var ErrNoFeed = errors.New("the route feed needs Dial with WithRouteFeed, and Client.NewRouter")

// Span is the keys from Start up to but not including End, in the form that range bounds have. An
// empty End is the end of all keys.
type Span = routefeed.Span

// WithRouteFeed has each Router of a Client load the routes of some spans, or of all keys if none
// is given, and follow their changes. A route that the feed has not brought is still looked up.
//
// It spares a gateway one lookup for each range that it touches, and the leader all of those. It is
// off because a route costs about 35 bytes of memory and of traffic whether it is used or not,
// which a short-lived program would never win back. Turn it on in every gateway that runs for long.
// See journal/route-feed.md. With WithStateDir the routes are saved, and the next start loads only
// what has changed.
func WithRouteFeed(spans ...Span) Option {
	wanted := []Span{{}}
	if len(spans) > 0 {
		wanted = nil
	}
	for _, span := range spans {
		wanted = append(wanted, Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	return func(o *options) { o.routes.spans = append(o.routes.spans, wanted...) }
}

// WithRouteMemory bounds the memory of each Router's routes, which is otherwise 1 GiB. The feed
// keeps the routes that come first by key, in up to seven eighths of it.
func WithRouteMemory(bytes int) Option { return func(o *options) { o.routes.maxBytes = bytes } }

// routeOptions has no spans if there is to be no feed.
type routeOptions struct {
	spans    []Span
	maxBytes int
}

func (o routeOptions) check() error {
	if o.maxBytes != 0 && o.maxBytes < minRouteMemory {
		return fmt.Errorf("WithRouteMemory needs at least %d bytes, not %d",
			minRouteMemory, o.maxBytes)
	}
	for _, span := range o.spans {
		if !span.EndsAfter(span.Start) {
			return fmt.Errorf("WithRouteFeed was given a span from %.40q to %.40q, which is empty",
				span.Start, span.End)
		}
	}
	return nil
}

// FeedStats describes a Router's feed.
type FeedStats struct {
	// Routes have come by the feed, and take about MemoryBytes.
	Routes, MemoryBytes int
	// Date is that of the last edition that was loaded, or 0. The feed has brought every split,
	// merge and change of replicas that the coordinator knew of before that timestamp.
	Date Timestamp
	// IsFull says that some of the wanted routes do not fit into WithRouteMemory.
	IsFull bool
	// Source is the member or relay that last answered, and ReceivedBytes the size of all answers.
	Source        string
	ReceivedBytes int64
	// Err is why the last request failed, or nil if it did not. If it wraps routefeed.ErrFalse, a
	// server has lied.
	Err error
	// SaveErr is why the routes could not be saved in the state directory, or nil.
	SaveErr error
}

// FeedStats is zero if the Router follows no feed.
func (r *Router) FeedStats() FeedStats {
	if r.feed == nil {
		return FeedStats{}
	}
	r.feed.mu.Lock()
	defer r.feed.mu.Unlock()
	return r.feed.stats
}

// AwaitFeed returns once the feed has loaded the wanted routes for the first time, as far as they
// fit. A gateway can wait for that before it takes traffic. The Router works meanwhile too.
func (r *Router) AwaitFeed(ctx context.Context) error {
	if r.feed == nil {
		return ErrNoFeed
	}
	select {
	case <-r.feed.loaded:
		return nil
	case <-r.feed.ended:
		return ErrClosed
	case <-ctx.Done():
		return errors.Join(ctx.Err(), r.FeedStats().Err)
	}
}

// feed keeps the table of one routeCache current.
type feed struct {
	cache   *routeCache
	oracle  Oracle
	sources *feedSources
	file    *feedFile
	// saved brings what the file had, or nil. It is nil itself once that has been taken.
	saved chan *routefeed.Saved
	// loaded is closed when the table is first whole, and ended when the Router is closed.
	loaded chan struct{}
	ended  <-chan struct{}

	mu    sync.Mutex
	stats FeedStats
}

// startFeed must be called before the Router is shared.
func (c *Client) startFeed(life context.Context, r *Router) {
	sources := &feedSources{offered: c.feedSources, guard: r.guard}
	r.feed = &feed{
		cache: r.routes, oracle: c, sources: sources,
		loaded: make(chan struct{}), ended: life.Done(),
	}
	verifier := &headVerifier{guard: r.guard, config: c.tls}
	maxBytes := r.routes.maxTableBytes()
	if dir := c.StateDir(); dir != "" {
		r.feed.file = &feedFile{path: filepath.Join(dir, feedFileName)}
		saved := make(chan *routefeed.Saved, 1)
		r.feed.saved = saved
		go func() { saved <- r.feed.file.load(maxBytes) }() // The first poll waits meanwhile.
	}
	go r.feed.run(life,
		routefeed.NewFollower(c.Cluster(), verifier.verify, maxBytes, c.routes.spans...))
}

func (f *feed) run(ctx context.Context, follower *routefeed.Follower) {
	markLoaded := sync.OnceFunc(func() { close(f.loaded) })
	for retry := routefeed.MinRetry; ; {
		err := f.catchUp(ctx, follower)
		f.update(func(s *FeedStats) { s.Err = err })
		pause := feedPause
		switch {
		case err != nil:
			pause = jitter(retry)
			retry = min(2*retry, routefeed.MaxRetry)
		case follower.Fetch() != nil:
			pause = 0
		default:
			retry = routefeed.MinRetry
			if f.file != nil {
				saveErr := f.file.saveIfDue(follower.Edition())
				f.update(func(s *FeedStats) { s.SaveErr = saveErr })
			}
			markLoaded()
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// catchUp polls once, and fetches what is then missing. It stops after feedQuiet, so that a long
// load follows the changes too, and never needs an edition that the server has dropped.
func (f *feed) catchUp(ctx context.Context, follower *routefeed.Follower) error {
	source, err := f.sources.choose()
	if err != nil {
		return err
	}
	mayWait := follower.Fetch() == nil && !f.cache.needsEdition()
	f.cache.beginPoll()
	dating, cancel := context.WithTimeout(ctx, routefeed.CallTimeout)
	after, err := f.oracle.Timestamp(dating)
	cancel()
	if err != nil {
		return fmt.Errorf("the route feed gets no timestamp: %w", err)
	}
	q := follower.Poll(after)
	q.WantsSignature = source.mustProve
	if mayWait {
		q.QuietUntil = timestamp.At(after.Millis() + jitter(feedQuiet).Milliseconds())
	}
	var polledAt time.Time
	for q != nil && (q.IsPoll() || time.Since(polledAt) < feedQuiet) {
		if err := f.ask(ctx, source, follower, q); err != nil {
			f.sources.leave(source, err)
			return fmt.Errorf("%s: %w", source.addr, err)
		}
		if q.IsPoll() {
			f.takeSaved(follower)
			polledAt = time.Now()
		}
		q = follower.Fetch()
		f.show(follower, q == nil)
	}
	if q == nil {
		f.sources.forgive(source)
	} else {
		f.sources.current = "" // A relay might be slow on purpose, so chance decides again.
	}
	return nil
}

// takeSaved waits for the file once, and does without it if its disk hangs.
func (f *feed) takeSaved(follower *routefeed.Follower) {
	if f.saved == nil {
		return
	}
	select {
	case saved := <-f.saved:
		follower.UseSaved(saved)
	case <-time.After(routefeed.CallTimeout):
	}
	f.saved = nil
}

// ask repeats a request for as long as the server is busy, up to feedQuiet. Another server would be
// just as busy when a fleet starts.
func (f *feed) ask(
	ctx context.Context, source feedSource, follower *routefeed.Follower, q *routefeed.Request,
) error {
	timeout := routefeed.CallTimeout
	if q.QuietUntil != 0 {
		timeout += feedQuiet
	}
	for began := time.Now(); ; {
		asking, cancel := context.WithTimeout(ctx, timeout)
		answer, err := f.sources.ask(asking, source, q.Encode())
		cancel()
		if err != nil {
			return err
		}
		f.update(func(s *FeedStats) {
			s.Source = source.addr
			s.ReceivedBytes += int64(len(answer))
		})
		err = follower.Take(q, answer)
		mayRepeat := errors.Is(err, routefeed.ErrBusy) && time.Since(began) < feedQuiet
		if !mayRepeat || !sleep(ctx, fastlane.RetryAfter) {
			return err
		}
	}
}

// show gives the Router what the follower has.
func (f *feed) show(follower *routefeed.Follower, isWhole bool) {
	e := follower.Edition()
	wanted := follower.Selection()
	f.cache.takeTable(e, wanted, isWhole)
	f.update(func(s *FeedStats) {
		s.Routes = e.Table.Routes()
		s.MemoryBytes = e.Table.MemoryBytes()
		s.IsFull = wanted.IsFull()
		if isWhole {
			s.Date = e.Head.Date
		}
	})
}

func (f *feed) update(change func(*FeedStats)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.stats)
}
