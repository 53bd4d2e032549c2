package registry

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// life plays a leader whose log commits at once.
type life struct {
	*Table
	m   *rangemap.Map
	now time.Duration
}

func newLife() *life {
	l := &life{m: rangemap.New()}
	now := func() time.Duration { return l.now }
	l.Table = New(Config{Log: new(revoker), Generation: 1, Now: now})
	return l
}

func starting(id rangemap.NodeID, addr string, run uint64) Joiner {
	return Joiner{
		ID: id, Addr: addr, Claim: pdext.Claim{Incarnation: incarnation.Incarnation{Run: run}},
	}
}

// start registers a process that answers at its own address. incumbent is who answers at the
// address in the node's record, if that is another.
func (l *life) start(j Joiner, incumbent pdext.ProbeReply) (incarnation.Grant, error) {
	found, recorded, _ := l.PlanProbes(j)
	found.AtClaimed = pdext.ProbeReply{Run: j.Claim.Incarnation.Run}
	found.AtRecorded = incumbent
	if recorded == j.Addr {
		found.AtRecorded = found.AtClaimed
	}
	changed, err := l.Admit(l.m, j, found)
	if err != nil {
		return incarnation.Grant{}, err
	}
	l.commit(changed)
	return l.Registered(j)
}

func (l *life) mustStart(t *testing.T, j Joiner) incarnation.Grant {
	t.Helper()
	grant, err := l.start(j, pdext.ProbeReply{})
	if err != nil {
		t.Fatal(err)
	}
	return grant
}

func (l *life) commit(changed []Record) {
	for _, record := range changed {
		l.Put(l.m, record)
	}
}

func TestACloneWaitsUntilItsOriginalIsSilentAndThenFencesIt(t *testing.T) {
	l := newLife()
	original := l.mustStart(t, starting(1, "a:1", 7)).Incarnation
	clone := starting(1, "b:1", 8)
	if _, err := l.start(clone, pdext.ProbeReply{}); err == nil {
		t.Fatal("a clone pushes aside a process that was heard a moment ago")
	}
	l.now += rangemap.AliveWithin
	if _, err := l.start(clone, pdext.ProbeReply{Run: 7, Node: 1}); err == nil {
		t.Fatal("a clone pushes aside a process that answers")
	}
	granted := l.mustStart(t, clone).Incarnation
	told, err := l.TakeStamp(1, trust.Caller{}, incarnation.Stamp{Incarnation: original, Writes: 1})
	if err == nil || told.Incarnation != granted {
		t.Errorf("the original's next heartbeat is told %+v, and %v", told, err)
	}
}

func TestTheNextGrantTellsOfACleanShutdown(t *testing.T) {
	l := newLife()
	first := l.mustStart(t, starting(1, "a:1", 7)).Incarnation
	changed, _, _ := l.ShutDown(Joiner{ID: 1, Claim: pdext.Claim{Incarnation: first, End: 40}})
	l.commit(changed)
	next := l.mustStart(t, starting(1, "b:1", 8))
	if next.PreviousRun != 7 || next.PreviousEnd != 40 {
		t.Errorf("the grant is %+v", next)
	}
}

func TestADisplacedNodeMayReturnUntilItIsGivenUpForGood(t *testing.T) {
	l := newLife()
	expect := func(when string, want ...Standing) {
		t.Helper()
		for i, want := range want {
			id := rangemap.NodeID(i + 1)
			got := l.Nodes[id].Record.Standing()
			err := l.CheckMayServe(id, trust.Caller{})
			if got != want || (err == nil) != (got == Admitted) {
				t.Fatalf("%s, node %d has standing %d, and its heartbeat gets %v", when, id, got,
					err)
			}
		}
		l.now += rangemap.AliveWithin
	}
	l.mustStart(t, starting(1, "a:1", 7))
	expect("at first", Admitted)
	standIn := starting(2, "a:1", 8)
	standIn.Replaces = 1
	l.mustStart(t, standIn)
	expect("once an empty node has the address", Displaced, Admitted)
	l.mustStart(t, starting(1, "a:1", 9))
	if _, err := l.GiveUpForGood(l.m, []rangemap.NodeID{1}, 3); err == nil {
		t.Fatal("a node that has just come back is given up")
	}
	expect("once the first disk is back", Admitted, Displaced)
	changed, _ := l.GiveUpForGood(l.m, []rangemap.NodeID{2}, 3)
	l.commit(changed)
	expect("after a rebuild", Admitted, GivenUp)
	if _, err := l.start(starting(2, "b:1", 10), pdext.ProbeReply{}); !errors.Is(err, ErrRemoved) {
		t.Errorf("a node that was given up for good gets %v", err)
	}
}

func TestOnlyTheCertificateThatRegisteredANodeSpeaksForIt(t *testing.T) {
	l := newLife()
	j := starting(1, "a:1", 7)
	j.Caller = trust.Caller{Role: trust.Store, Name: "n1"}
	stamp := incarnation.Stamp{Incarnation: l.mustStart(t, j).Incarnation, Writes: 1}
	for name, isHolder := range map[string]bool{"n1": true, "thief": false} {
		j.Caller.Name = name
		_, registering := l.start(j, pdext.ProbeReply{})
		_, stamping := l.TakeStamp(1, j.Caller, stamp)
		_, _, ending := l.ShutDown(j)
		for i, err := range []error{registering, stamping, ending, l.CheckMayServe(1, j.Caller)} {
			if (err == nil) != isHolder {
				t.Errorf("call %d of %s gets %v", i, name, err)
			}
		}
	}
}
