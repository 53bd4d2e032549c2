package member

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
)

func TestASuccessorsGrantConfirmsNothingEvenAsTheContextEnds(t *testing.T) {
	own := leadership.Fence{Generation: 1, Term: 2}
	successor := leadership.Fence{Generation: 1, Term: 3}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, ctx := range []context.Context{t.Context(), ended} {
		if confirmation(ctx, own, successor, nil) == nil {
			t.Errorf("a deposed leader is confirmed, with the context's error %v", ctx.Err())
		}
		err := confirmation(ctx, own, own, nil)
		if err != nil {
			t.Errorf("the leader is not confirmed: %v", err)
		}
	}
}

// endsLate is a context that ends just after a wait has taken its answer, and before the caller
// looks at the context again.
type endsLate struct{ context.Context }

func (endsLate) Err() error { return context.Canceled }

// A deposed leader has yet to learn of it, and its quorum check is granted by its successor.
func TestConfirmRefusesASuccessorsGrant(t *testing.T) {
	successor := leadAlone(t)
	unaware := &Member{config: successor.member.config, frontend: successor.member.frontend}
	unaware.servingState.Store(new(quorum.ServingState))
	fence := successor.Fence()
	fence.Term--
	deposed := newTerm(unaware, fence, 0)
	unaware.published.Store(&published{term: deposed})
	for _, ctx := range []context.Context{t.Context(), endsLate{t.Context()}} {
		// Until the frontend gets grants, it would refuse any term.
		labtest.Await(t, func() error { return successor.Confirm(ctx) })
		if deposed.Confirm(ctx) == nil {
			t.Fatalf("a deposed leader is confirmed, with the context's error %v", ctx.Err())
		}
	}
}

// leadAlone founds a group of one, and returns its term.
func leadAlone(t *testing.T) *Term {
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	t.Cleanup(func() { reservation.Close() })
	listen, err := net.ResolveTCPAddr("tcp", addr)
	labtest.Must(t, err)
	host := machine.Real()
	host.FS = vfs.NewMem()
	host.BootDir = t.TempDir()
	m, err := Start(Config{
		Machine: host, Name: "a", Dir: "data", Listen: listen,
		Peers: leadership.Members{{Name: "a", Addr: addr}},
	})
	labtest.Must(t, err)
	t.Cleanup(m.Close)
	labtest.Await(t, func() error { return m.Found(t.Context(), leadership.Origin{}) })
	term, err := m.AwaitTerm(labtest.Context(t))
	labtest.Must(t, err)
	return term
}

// A caller that gives up leaves its proposal in the loop's queue, so the proposal must share no
// variable with it. It takes the race detector to see that.
func TestAReservationOfIDsMayOutliveItsCaller(t *testing.T) {
	m := &Member{
		config:          Config{Machine: machine.Real()},
		events:          make(chan func(leadership.Time)),
		pendingCommands: map[uint64]chan<- error{},
	}
	m.node = onlyVoter(t, m.time())
	term := newTerm(m, leadership.Fence{Generation: 1, Term: 2}, 0)
	m.published.Store(&published{term: term})

	ctx, giveUp := context.WithCancel(t.Context())
	failed := make(chan error, 1)
	go func() {
		_, err := term.AllocIDs(ctx, 1)
		failed <- err
	}()
	proposal := <-m.events
	giveUp()
	proposal(m.time())
	if <-failed == nil {
		t.Error("an ID was given out, although none was reserved")
	}
}

// A successor may have only the time to go by. The IDs begin at their floor, as after a failover,
// or ahead of it, as after a restart or a leap.
func TestNoLoadTakesIDsFasterThanTheirFloorGrows(t *testing.T) {
	for _, lead := range []time.Duration{0, 10 * time.Second, time.Hour} {
		term := leadAlone(t)
		ctx := labtest.Context(t)
		floor := func() uint64 { return leadership.IDFloorAt(time.Now().Add(lead).UnixMilli()) }
		labtest.Must(t, term.RaiseIDs(ctx, floor()))
		for range 3 {
			last, err := term.advanceIDs(ctx, 0, 1<<17)
			labtest.Must(t, err)
			if limit := floor(); last > limit {
				t.Fatalf("IDs that began %v ahead have gained %d on the time", lead, last-limit)
			}
		}
	}
}
