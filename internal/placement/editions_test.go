package placement_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/feedserver"
)

func (m *member) press() feedserver.Press {
	press, err := m.service.NewPress(m.ctx, new(routefeed.Table))
	labtest.Must(m.t, err)
	return press
}

// edition yields the range and the version that the next edition has for the key "h".
func (m *member) edition(press feedserver.Press) <-chan string {
	made := make(chan string, 1)
	go func() {
		e, err := press.Next(m.ctx, func(time.Duration) {})
		if err != nil {
			made <- "none"
			return
		}
		var route routefeed.Route
		e.Table.At([]byte("h"), &route)
		made <- fmt.Sprintf("%d/%d", route.Range, route.Version)
	}()
	return made
}

func TestAnEditionHasOnlyWhatAMajorityHasAndComesOnlyFromTheLeader(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	press := a.press()
	want(t, "the first edition", <-a.edition(press), "200/3")
	a.deafen()
	_, err := a.send(report(200, "g", "k", 4, 1), report(400, "g", "p", 2, 1)).Recv()
	labtest.Must(t, err)
	held := a.edition(press)
	g.clock.Sleep(500 * time.Millisecond)
	want(t, "editions with a route that only the leader has", len(held), 0)
	a.deaf.Store(false)
	want(t, "the edition after the split", <-held, "200/4")
	g.members[1].lead()
	want(t, "a deposed leader's edition", <-a.edition(press), "none")
}

func TestAnEditionHasNoRouteThatMayHaveGoneBack(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := leaderThatLacksASplit(t)
	want(t, "a stale edition", <-c.edition(c.press()), "none")
}

func TestMutantsOfTheEditionsAreCaught(t *testing.T) {
	for _, m := range []struct{ old, new, says string }{
		{"p.pager.Newest()", "0", "that only the leader has"},
		{"!p.routes.UpToDate()", "false", "a stale edition"},
		{"p.awaitMayGiveOut(", "p.routes.AwaitAllowed(", "a deposed leader's edition"},
	} {
		t.Run(m.says, func(t *testing.T) {
			edit := mutant.Edit{File: "internal/placement/editions.go", Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/placement", "TestAnEditionHas", m.says, edit)
		})
	}
}

// leaderThatLacksASplit returns c. Only a and b had the split. Then b lost its disk, and a died.
func leaderThatLacksASplit(t *testing.T) *member {
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	c := g.members[2]
	c.leadThenFallBehind()
	a.lead()
	a.tell(report(200, "g", "k", 4, 1))
	a.stop()
	b.stop()
	b.disk = vfs.NewCrashableMem()
	b.start()
	c.deaf.Store(false)
	c.lead()
	return c
}
