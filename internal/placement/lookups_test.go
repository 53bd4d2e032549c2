package placement_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// frame is a placement.Lookup. Its answer has each key's range and version, or "none".
type frame struct {
	keys     []byte
	answered chan string
}

func (f frame) Keys() []byte { return f.keys }

func (f frame) Decline() { f.answered <- "[]" }

func (f frame) Answer(answer []byte) {
	routes := []string{}
	for in := (fastlane.RouteReader{Rest: answer[2:]}); len(in.Rest) > 0; {
		id := in.Number()
		if id == fastlane.NoRoute {
			routes = append(routes, "none")
			continue
		}
		routes = append(routes, fmt.Sprintf("%d/%d", id, in.Number()))
		in.Number()
		in.Bytes()
		in.Bytes()
		for range in.Number() {
			in.Number()
			in.Number()
			in.Bytes()
		}
	}
	f.answered <- fmt.Sprint(routes)
}

func (m *member) lookUp(keys ...string) <-chan string {
	f := frame{answered: make(chan string, 1)}
	for _, key := range keys {
		f.keys = fastlane.AppendKey(f.keys, []byte(key))
	}
	m.service.LookUp(f)
	return f.answered
}

func TestAFrameGetsOnlyWhatAMajorityHasAndOnlyFromTheLeader(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	want(t, "routes", <-a.lookUp("q", "", "h"), "[300/3 100/3 200/3]")
	want(t, "a follower's routes", <-g.members[1].lookUp("h"), "[]")
	a.deafen()
	_, err := a.send(report(200, "g", "k", 4, 1), report(400, "g", "p", 2, 1)).Recv()
	labtest.Must(t, err)
	held := a.lookUp("a", "h", "l")
	want(t, "a route that a majority has", <-a.lookUp("a"), "[100/3]")
	g.clock.Sleep(500 * time.Millisecond)
	want(t, "answers with a route that only the leader has", len(held), 0)
	a.deaf.Store(false)
	want(t, "routes after the split", <-held, "[100/3 200/4 none]")
	g.members[1].lead()
	want(t, "a deposed leader's routes", <-a.lookUp("a"), "[]")
}

func TestAFrameGetsNoRouteThatMayHaveGoneBack(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := leaderThatLacksASplit(t)
	c.leader()
	want(t, "a stale route", <-c.lookUp("h"), "[none]")
}

func TestOnlyStorageNodesGetRoutesOnceTheRollHasRunOut(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	g.rollHasRunOut.Store(true)
	want(t, "the routes for a frame", <-a.lookUp("h"), "[]")
	ofNode := header()
	protocol.SetKnownFence(ofNode, a.leader().Fence())
	for _, h := range []*pdpb.RequestHeader{header(), ofNode} {
		_, err := a.pd.GetRegion(g.ctx, &pdpb.GetRegionRequest{Header: h})
		want(t, "whether a call is answered", err == nil, h == ofNode)
		_, err = a.pd.BatchScanRegions(g.ctx,
			&pdpb.BatchScanRegionsRequest{Header: h, Ranges: []*pdpb.KeyRange{{}}, Limit: 3})
		want(t, "whether a scan is answered", err == nil, h == ofNode)
	}
	g.rollHasRunOut.Store(false)
	want(t, "the routes after a renewal", <-a.lookUp("h"), "[200/3]")
}

func TestLookupsDoNotWaitForTheDashboard(t *testing.T) {
	a := newGroup(t).members[0]
	a.tell(three()...)
	look := func(*rangemap.Map, *planner.Planner, time.Duration) error {
		select {
		case <-a.lookUp(slices.Repeat([]string{"h"}, fastlane.MaxLookupKeys)...):
			return nil
		case <-time.After(time.Minute):
			return errors.New("a lookup waits for the map lock")
		}
	}
	labtest.Must(t, a.leader().Inspect(a.ctx, look))
}

// A route that has just changed needs a watermark, and the feed an edition.
func TestNewRoutesAndEditionsDoNotWaitForTheDashboard(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	a.tell(three()...)
	_, err := a.send(report(200, "g", "k", 4, 1), report(400, "g", "p", 2, 1)).Recv()
	labtest.Must(t, err)
	look := func(*rangemap.Map, *planner.Planner, time.Duration) error {
		done := make(chan error, 1)
		go func() {
			<-a.lookUp("h")
			press, err := a.service.NewPress(a.ctx, new(routefeed.Table))
			if err == nil {
				_, err = press.Next(a.ctx, func(time.Duration) {})
			}
			done <- err
		}()
		select {
		case err := <-done:
			return err
		case <-time.After(time.Minute):
			return errors.New("a new route waits for the map lock")
		}
	}
	labtest.Must(t, a.leader().Inspect(a.ctx, look))
}

func TestAnEditionUnderTheMapLockIsCaught(t *testing.T) {
	mutant.Mutant{
		File: "internal/placement/editions.go",
		Old:  "p.ranges.readChanges", New: "p.ranges.(*lockedMap).besideLookups",
		Says: "waits for the map lock",
	}.CaughtBy(t, "./internal/placement", "TestNewRoutesAndEditions")
}

func TestMutantsOfTheTicksAreCaught(t *testing.T) {
	const queue = "internal/placement/lookups.go"
	const rule = "internal/workgate/tick.go"
	for _, m := range []struct{ file, old, new, says string }{
		{rule, "underWay < crowd", "underWay < 0", "a few callers waited"},
		{queue, "time.Sleep(pause)", "time.Sleep(0)", "a crowd took"},
		{queue, "q.underWay -= len(batch)", "", "after the crowd"},
	} {
		t.Run(m.says, func(t *testing.T) {
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/placement", "TestOnlyACrowdOfLookups", m.says, edit)
		})
	}
}

func TestMutantsOfTheFramesLookupsAreCaught(t *testing.T) {
	for _, m := range []struct{ old, new, says string }{
		{"max(d.newest, r.Stamp)", "0", "that only the leader has"},
		{"(!upToDate && !r.Fresh)", "false", "a stale route"},
		{"rr.awaitMayGiveOut(", "rr.routes.AwaitAllowed(", "a deposed leader's routes"},
	} {
		t.Run(m.says, func(t *testing.T) {
			edit := mutant.Edit{File: "internal/placement/lookups.go", Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/placement", "TestAFrameGets", m.says, edit)
		})
	}
}
