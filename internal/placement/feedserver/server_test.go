package feedserver

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

// emptyPress makes editions without routes, and numbers their dates.
type emptyPress struct {
	editions atomic.Uint64
	isCutOff atomic.Bool
}

func (p *emptyPress) Next(context.Context, func(time.Duration)) (e routefeed.Edition, err error) {
	if p.isCutOff.Load() {
		return e, errors.New("no quorum")
	}
	draft := routefeed.NewDraft(new(routefeed.Table))
	draft.AddGap(nil)
	page, _ := draft.EndPage(routefeed.Span{})
	draft.PutPage(page)
	e.Table, err = draft.Seal(maps.All(map[uint64]string{}))
	e.Head.Date = timestamp.Timestamp(p.editions.Add(1))
	e.Head.Contents = e.Table.Contents()
	return e, err
}

func start(t *testing.T, gate *workgate.Gate) (*Server, *emptyPress) {
	press := new(emptyPress)
	began := time.Now()
	host := &machine.Machine{Now: func() time.Duration { return time.Since(began) }}
	s := New(Config{
		Dialer: port.Dialer{Machine: host}, Gate: gate, Leader: func() string { return "a:1" },
		Probe: func(context.Context) {},
		Lead:  func(context.Context, *routefeed.Table) (Press, error) { return press, nil },
	})
	go s.Run(t.Context())
	return s, press
}

type caller struct {
	hasLeft  atomic.Bool
	answered chan []byte
}

func (c *caller) Owner() trust.Owner    { return trust.Owner{} }
func (c *caller) HasLeft() bool         { return c.hasLeft.Load() }
func (c *caller) Answer(parts [][]byte) { c.answered <- slices.Concat(parts...) }

func (s *Server) ask(q routefeed.Request) *caller {
	c := &caller{answered: make(chan []byte, 1)}
	s.Serve(c, q.Encode())
	return c
}

func TestEditionsAreMadeOnlyOnDemandAndServeAllCallersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, press := start(t, nil)
		for range 2 {
			time.Sleep(2 * idleAfter)
			before := press.editions.Load()
			time.Sleep(time.Minute)
			var callers []*caller
			for range 1000 {
				poll := routefeed.Request{After: timestamp.Timestamp(before)}
				callers = append(callers, s.ask(poll))
			}
			for _, c := range callers {
				<-c.answered
			}
			if made := press.editions.Load() - before; made != 1 {
				t.Fatalf("%d editions were made", made)
			}
		}
	})
}

func TestAPollWaitsOnlyWhileItsCallerAndTheLeaderAreThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, press := start(t, nil)
		<-s.ask(routefeed.Request{}).answered
		quiet := routefeed.Request{Contents: s.archive.Load().Latest().Contents(), QuietUntil: 1e6}
		staying := s.ask(quiet)
		leaving := s.ask(quiet)
		leaving.hasLeft.Store(true)
		time.Sleep(2 * stalledAfter)
		if len(staying.answered) > 0 || len(leaving.answered) == 0 || <-leaving.answered != nil {
			t.Fatal("a poll was answered though nothing changed, or was kept after its caller left")
		}
		press.isCutOff.Store(true)
		if !slices.Equal(<-staying.answered, slices.Concat(routefeed.Decline(errStalled)...)) {
			t.Fatal("a server without editions does not say so")
		}
	})
}

func TestFetchesWaitAtTheGateAndChangesPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := start(t, workgate.New(0.01))
		<-s.ask(routefeed.Request{}).answered
		fetch := routefeed.Request{Contents: s.archive.Load().Latest().Contents()}
		fetch.Positions = []routefeed.Position{{Level: routefeed.Page}}
		var last *caller
		for range 1000 {
			last = s.ask(fetch)
		}
		if !slices.Equal(<-last.answered, slices.Concat(routefeed.Busy()...)) {
			t.Fatal("the queue of fetches has no bound")
		}
		began := time.Now()
		<-s.ask(routefeed.Request{}).answered
		if waited := time.Since(began); waited > 50*time.Millisecond {
			t.Fatalf("a poll waited %v behind the fetches", waited)
		}
		time.Sleep(2 * time.Second)
	})
}

func TestARelayPrefersTheFollowersThatItIsInTouchWith(t *testing.T) {
	s := &Server{Config: Config{
		Members:   func() []string { return []string{"a:1", "b:1", "c:1", "d:1", "e:1"} },
		IsInTouch: func(addr string) bool { return addr == "a:1" || addr == "d:1" },
	}}
	if got := s.followersToAsk("a:1"); !slices.Equal(got, []string{"d:1"}) {
		t.Errorf("it would ask %v", got)
	}
	s.IsInTouch = func(string) bool { return false }
	if got := s.followersToAsk("a:1"); !slices.Equal(got, s.Members()[1:]) {
		t.Errorf("in touch with none, it would ask %v", got)
	}
}
