package nodekit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// slowRig is an engine whose scans of a range take the time that the test says.
type slowRig struct {
	*rig
	takes func(call int) time.Duration
	calls int
	// hasFinished says that a scan was given the time that it needs.
	hasFinished bool
}

func newSlowRig(t *testing.T, takes func(call int) time.Duration) *slowRig {
	g := &slowRig{rig: newRig(t), takes: takes}
	g.kit.engine = g
	g.kit.survey()
	return g
}

func (g *slowRig) read(ctx context.Context) error {
	g.calls++
	select {
	case <-time.After(g.takes(g.calls)):
		g.hasFinished = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *slowRig) OldLock(ctx context.Context, _ Range, _ uint64, _ bool) (*Lock, error) {
	return nil, g.read(ctx)
}

func (g *slowRig) SplitKey(ctx context.Context, _ Range, _ bool) ([]byte, error) {
	return nil, errors.Join(g.read(ctx), errors.New("the range has too few keys"))
}

var scanTimes = map[string]func(call int) time.Duration{
	"the first is never answered": func(call int) time.Duration {
		if call == 1 {
			return 24 * time.Hour
		}
		return time.Second
	},
	"each takes a minute": func(int) time.Duration { return time.Minute },
}

func TestASearchForLocksEndsThoughTheEngineIsSlowOrSilent(t *testing.T) {
	for name, takes := range scanTimes {
		synctest.Test(t, func(t *testing.T) {
			g := newSlowRig(t, takes)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			isClear := false
			report := func(
				_ context.Context, r protocol.LockReport,
			) (*pdpb.GetGCSafePointResponse, error) {
				isClear = isClear || len(r.Clear) > 0
				if isClear && !g.hasFinished {
					t.Errorf("if %s, a search that has timed out counts as clear", name)
				}
				answer := &pdpb.GetGCSafePointResponse{Header: new(pdpb.ResponseHeader)}
				protocol.SetFence(answer.Header, firstFence)
				protocol.SetClearance(answer, protocol.Clearance{Searching: 100})
				return answer, nil
			}
			_ = g.kit.collect(ctx, g, report) // It returns the context's error.
			if !isClear {
				t.Errorf("if %s, the range is never found clear", name)
			}
		})
	}
}

func TestASearchForASplitKeyEndsThoughTheEngineIsSlowOrSilent(t *testing.T) {
	for name, takes := range scanTimes {
		synctest.Test(t, func(t *testing.T) {
			g := newSlowRig(t, takes)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			c := g.change(remove, 3)
			c.ChangePeer = nil
			c.SplitRegion = new(pdpb.SplitRegion)
			for !g.hasFinished && ctx.Err() == nil {
				_ = (&session{tracker: g.kit}).Split(ctx, c) // The rig never finds a key.
			}
			if !g.hasFinished {
				t.Errorf("if %s, no search for a key gets to its end", name)
			}
		})
	}
}

// renew grants the copy to the rig's learner, with a reservation of 1,000 bytes in a term.
func (g *rig) renew(bytesPerS, term uint64) error {
	c := g.change(addLearner, 4)
	protocol.SetCopyRate(c, bytesPerS)
	protocol.LimitCopy(c, 1000, term)
	return g.kit.obey(c)
}

func (g *rig) beginCopy(bytesPerS uint64) *Copy {
	if err := g.renew(bytesPerS, g.r.Term); err != nil {
		g.Fatalf("the copy gets no grant: %v", err)
	}
	c, err := g.kit.node.BeginCopy(g.Context(), g.r, g.r.Replicas[3])
	if err != nil {
		g.Fatal(err)
	}
	return c
}

func TestACopyIsListedOnlyWhileItAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t)
		expect := func(want bool, when string) {
			synctest.Wait()
			if got := len(g.kit.figures().Advancing) > 0; got != want {
				t.Errorf("%s, listed as advancing is %v", when, got)
			}
		}
		c := g.beginCopy(burstBytes / 16)
		expect(false, "before its first byte")
		go c.Pace(t.Context(), 2*burstBytes)
		time.Sleep(15 * time.Second)
		expect(true, "while only its rate holds it back")
		time.Sleep(5 * time.Second)
		expect(true, "4 s after its last byte")
		time.Sleep(2 * time.Second)
		expect(false, "6 s after its last byte")
		for try := 2; try <= maxTries+1; try++ {
			c.End()
			g.kit.node.copies.noteHeartbeat()
			c = g.beginCopy(0)
			go c.Pace(t.Context(), 1)
			expect(try <= maxTries, fmt.Sprint("at try ", try))
		}
		c.End()
		time.Sleep(time.Minute)
		g.kit.node.copies.noteHeartbeat()
		if kept := g.kit.node.copies.tried; len(kept) > 0 {
			t.Errorf("a minute after the last try, the node still keeps %v", kept)
		}
	})
}

func TestARangeThatGrowsKeepsItsGrant(t *testing.T) {
	g := newRig(t)
	c := g.beginCopy(0)
	g.r.Bytes *= 2
	if err := g.renew(0, g.r.Term); err != nil {
		t.Errorf("the running copy's renewal is refused: %v", err)
	}
	c.End()
	g.beginCopy(0)
	if g.renew(0, g.r.Term-1) == nil {
		t.Error("a renewal for an earlier term is taken")
	}
}

// ring is one range on nodes 1 to 3, each with a kit of its own. Node 2 leads it at first.
type ring struct {
	nodes  []*rig
	leader NodeID
	// deaf is a node to which every transfer fails.
	deaf      NodeID
	transfers int
}

func newRing(t *testing.T) *ring {
	r := &ring{leader: 2}
	for id := range NodeID(3) {
		g := newRig(t)
		g.kit.node.id = id + 1
		g.r.Leader = r.leader
		r.nodes = append(r.nodes, g)
	}
	return r
}

// play lets time pass, in which only some nodes reach the coordinator. It returns for how much of
// that time each node has led.
func (r *ring) play(span time.Duration, connected ...NodeID) map[NodeID]time.Duration {
	led := map[NodeID]time.Duration{}
	for range span / protocol.HeartbeatInterval {
		led[r.leader] += protocol.HeartbeatInterval
		var steps []Step
		for _, g := range r.nodes {
			if slices.Contains(connected, g.kit.node.id) {
				h := &heartbeat{tracker: g.kit}
				_ = h.Accepted(g.Context(), new(pdpb.StoreHeartbeatResponse))
			}
			_ = g.kit.handOverIfCutOff(g.Context()) // Neither of these fails.
			steps = append(steps, g.steps...)
			g.steps = nil
		}
		r.transfers += len(steps)
		if len(steps) > 0 && steps[0].Replica.Node != r.deaf {
			r.leader = steps[0].Replica.Node
			for _, g := range r.nodes {
				g.r = steps[0].After[0]
			}
		}
	}
	return led
}

func TestARangeFindsTheVoterThatReachesTheCoordinator(t *testing.T) {
	for _, c := range []struct{ connected, deaf NodeID }{{1, 0}, {3, 0}, {1, 3}} {
		r := newRing(t)
		r.deaf = c.deaf
		r.play(time.Minute, 1, 2, 3)
		r.play(14*time.Second, c.connected)
		if r.transfers > 0 {
			t.Errorf("%+v: the range is handed over within 14 s", c)
		}
		r.play(5*time.Second, c.connected)
		if led := r.play(time.Minute, c.connected); led[c.connected] != time.Minute {
			t.Errorf("%+v: the range is not handed over for good: %v", c, led)
		}
	}
}

func TestANodeThatCannotEvenRegisterHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t)
		n := g.kit.node
		n.client = coord.New(coord.Config{
			Seeds: []string{"member:2379"}, Now: n.now,
			Dial: func(string) (*grpc.ClientConn, error) { return nil, errors.New("no route") },
		})
		ctx, cancel := context.WithTimeout(t.Context(), 16*time.Second)
		defer cancel()
		if err := n.Run(ctx, g); err != nil || len(g.steps) != 1 || g.steps[0].Kind != Transfer {
			t.Errorf("in 16 s without the coordinator, the engine gets %v (%v)", g.steps, err)
		}
	})
}

func TestInAnOutageARangeMostlyStaysWithItsLeader(t *testing.T) {
	r := newRing(t)
	if led := r.play(time.Hour); led[2] < 58*time.Minute || r.transfers > 3*62 {
		t.Errorf("there are %d transfers in an hour, and the nodes lead for %v", r.transfers, led)
	}
	r.play(62*time.Second, 1)
	if r.leader != 1 {
		t.Errorf("a minute after node 1 is back, node %d leads", r.leader)
	}
}

func TestACopyPutsOffTheHandoverForAMinute(t *testing.T) {
	r := newRing(t)
	r.nodes[1].beginCopy(0)
	r.play(59*time.Second, 3)
	if r.transfers > 0 {
		t.Error("a short outage spoils the copy")
	}
	r.play(2*time.Second, 3)
	if r.leader != 3 {
		t.Error("the copy keeps its range at a node that is cut off")
	}
}

func TestEveryRangeIsOfferedWithinFiveSeconds(t *testing.T) {
	r := newRig(t).r
	for _, count := range []RangeID{1, 25, 5000} {
		var led []Range
		for id := range count {
			r.ID = id + 1
			led = append(led, r)
		}
		offered := map[RangeID]bool{}
		c := cut{rounds: cutOffRounds}
		for range 5 * time.Second / protocol.HeartbeatInterval {
			for _, step := range c.plan(1, led) {
				offered[step.Before.ID] = true
			}
			c.rounds++
		}
		if len(offered) != len(led) {
			t.Errorf("%d of %d ranges are offered", len(offered), len(led))
		}
	}
}
