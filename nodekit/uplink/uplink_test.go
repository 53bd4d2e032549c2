package uplink

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reporter"
)

func TestServingListsAreSentOnlyWhenTheyChange(t *testing.T) {
	var held sentLists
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
		f := &protocol.Figures{Serving: &protocol.Serving{Served: []uint64{beat.served}}}
		next := held.omitKnown(f, model.Fence{Generation: 1, Term: beat.term}, 0)
		if (f.Serving != nil) != beat.hasLists || f.ServingDigest == 0 {
			t.Errorf("heartbeat %d has the lists %v and the digest %d", i, f.Serving,
				f.ServingDigest)
		}
		if beat.isAccepted {
			held = next
		}
	}
}

// lateLoop takes the first call for done. It runs the second only as it tells the session that it
// has ended.
type lateLoop struct {
	Node[int]
	calls int
	ran   chan struct{}
}

func (l *lateLoop) Call(_ context.Context, event func(*reporter.Reporter[int])) error {
	l.calls++
	if l.calls == 1 {
		return nil
	}
	go func() {
		event(reporter.New(1, underPD{}))
		close(l.ran)
	}()
	return context.Canceled
}

type underPD struct{ reporter.Node[int] }

func (underPD) Fence() model.Fence { return model.Fence{} }

// Only the race detector can see the session read what the event writes.
func TestASessionThatEndsReadsNothingOfItsLastEvent(t *testing.T) {
	loop := &lateLoop{ran: make(chan struct{})}
	s := &session[int]{Uplink: new(Uplink[int]), node: loop}
	if err := s.sendReports(t.Context()); !errors.Is(err, context.Canceled) {
		t.Errorf("the session ended with %v", err)
	}
	<-loop.ran
}

type refusedNode struct{ Node[int] }

func (refusedNode) Register(context.Context) error { return coord.ErrRefused }

func (refusedNode) RaiseFence(context.Context, model.Fence, func()) error {
	return errors.New("the session has begun")
}

func TestNoSessionBeginsWithAnotherFoundingThatRefusesTheNode(t *testing.T) {
	u := &Uplink[int]{Client: coord.New(coord.Config{})}
	u.Open = func(context.Context, *coord.Leader) (Node[int], error) { return refusedNode{}, nil }
	u.Client.NoteFenced(77)
	err := u.hold(t.Context(), &coord.Leader{Client: u.Client, Founding: 78})
	if !errors.Is(err, coord.ErrRefused) {
		t.Error(err)
	}
}
