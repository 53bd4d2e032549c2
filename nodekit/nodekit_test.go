package nodekit

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/locksearch"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

var (
	firstFence  = model.Fence{Generation: 1, Term: 5}
	secondFence = model.Fence{Generation: 1, Term: 6}
)

// rig is node 1, which leads one range, with its engine and without a coordinator. Replica 1N is on
// node N.
type rig struct {
	Engine
	Collector
	*testing.T
	kit   *tracker
	r     Range
	steps []Step
	// checks has the quorum checks that have yet to run, and checkFails is what they find.
	checks     []func(context.Context)
	checkFails error
	lockFails  error
}

func newRig(t *testing.T) *rig {
	g := &rig{T: t, r: Range{
		ID: 9, Start: []byte("a"), End: []byte("z"), Epoch: Epoch{Version: 2, ConfVer: 3},
		Replicas: []Replica{
			{ID: 11, Node: 1}, {ID: 12, Node: 2}, {ID: 13, Node: 3},
			{ID: 14, Node: 4, Learner: true},
		},
		Leader: 1, Term: 6, Serves: true, Bytes: 1000,
	}}
	n := &Node{id: 1, began: time.Now(), state: state{Cluster: 7, Node: 1}}
	n.config.Dir = t.TempDir()
	n.copies = newCopies(0, n.now)
	g.kit = newTracker(n, g, func(work func(context.Context)) { g.checks = append(g.checks, work) })
	g.kit.level = 2
	g.raise(firstFence)
	return g
}

func (g *rig) Led() []Range                             { return []Range{g.r} }
func (g *rig) Range(id RangeID) (Range, bool)           { return g.r, id == g.r.ID }
func (g *rig) Figures() Figures                         { return Figures{} }
func (g *rig) CheckLeader(context.Context, Range) error { return g.checkFails }

func (g *rig) OldLock(context.Context, Range, uint64, bool) (*Lock, error) {
	return nil, g.lockFails
}

func (g *rig) Apply(s Step) error {
	g.steps = append(g.steps, s)
	return nil
}

func (g *rig) raise(fence model.Fence) {
	if _, err := g.kit.raiseFence(fence); err != nil {
		g.Fatal(err)
	}
}

type command = pdpb.RegionHeartbeatResponse

// change is a current command about the replica on a node.
func (g *rig) change(kind eraftpb.ConfChangeType, node uint64) *command {
	c := &command{
		Header: &pdpb.ResponseHeader{ClusterId: 7}, RegionId: 9,
		RegionEpoch: &metapb.RegionEpoch{Version: 2, ConfVer: 3},
		ChangePeer:  &pdpb.ChangePeer{ChangeType: kind, Peer: peerOn(node)},
	}
	protocol.SetFence(c.Header, g.kit.fence)
	return c
}

func peerOn(node uint64) *metapb.Peer { return &metapb.Peer{Id: 10 + node, StoreId: node} }

const (
	addLearner = eraftpb.ConfChangeType_AddLearnerNode
	promote    = eraftpb.ConfChangeType_AddNode
	remove     = eraftpb.ConfChangeType_RemoveNode
)

func TestAStaleOrUnsafeCommandNeverReachesTheEngine(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *command){
		"nothing": func(*rig, *command) {},
		"an old fence": func(g *rig,
			_ *command) {
			g.raise(secondFence)
		},
		"another cluster": func(_ *rig, c *command) { c.Header.ClusterId++ },
		"an old epoch":    func(g *rig, _ *command) { g.r.Epoch.ConfVer++ },
		"another leader":  func(g *rig, _ *command) { g.r.Leader = 2 },
		"no service":      func(g *rig, _ *command) { g.r.Serves = false },
		"no majority":     func(g *rig, _ *command) { g.r.Replicas[1].Down = time.Minute },
		"its own replica": func(_ *rig, c *command) { c.ChangePeer.Peer = peerOn(1) },
		"a learner that lacks the data": func(g *rig, c *command) {
			g.r.Replicas[3].Pending = true
			*c = *g.change(promote, 4)
		},
		"a copy that has outgrown its budget": func(g *rig, c *command) {
			*c = *g.change(addLearner, 5)
			protocol.LimitCopy(c, 999, 6)
		},
		"a transfer to a learner": func(_ *rig, c *command) {
			c.ChangePeer = nil
			c.TransferLeader = &pdpb.TransferLeader{Peer: peerOn(4)}
		},
	} {
		g := newRig(t)
		c := g.change(remove, 3)
		spoil(g, c)
		err := g.kit.obey(c)
		if isObeyed := len(g.steps) > 0; isObeyed != (name == "nothing") {
			t.Errorf("with %s, the engine got %d steps (%v)", name, len(g.steps), err)
		}
	}
}

func TestAStepSaysWhatItLeaves(t *testing.T) {
	r := newRig(t).r
	show := func(s Step, err error) string {
		text := fmt.Sprint(s.Kind, err)
		for _, each := range s.After {
			text += fmt.Sprintf(" %d:%s-%s%v", each.ID, each.Start, each.End, each.Epoch)
			for _, replica := range each.Replicas {
				text += fmt.Sprint(" ", replica.ID, map[bool]string{true: "L"}[replica.Learner])
			}
		}
		return strings.Replace(text, "<nil>", "", 1)
	}
	voters := r
	voters.Replicas = r.Replicas[:3]
	next := Range{ID: 8, Start: []byte("z"), Epoch: Epoch{Version: 4}, Replicas: voters.Replicas}
	ids := []*pdpb.SplitID{
		{NewRegionId: 20, NewPeerIds: []uint64{21, 22, 23}},
		{NewRegionId: 30, NewPeerIds: []uint64{31, 32, 33}},
	}
	for want, got := range map[string]string{
		"add learner 9:a-z(2,4) 11 12 13 14L 15L": show(
			planStep(r, protocol.Step{AddLearner: peerOn(5)})),
		"replace 9:a-z(2,5) 11 13 14": show(
			planStep(r, protocol.Step{Promote: peerOn(4), Replaces: peerOn(2)})),
		"merge 8:a-(5,0) 11 12 13": show(planMerge(voters, next)),
		"split 9:a-f(4,3) 11 12 13 20:f-m(4,3) 21 22 23 30:m-z(4,3) 31 32 33": show(
			planSplit(voters, [][]byte{[]byte("f"), []byte("m")}, ids)),
	} {
		if strings.Join(strings.Fields(got), " ") != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, keys := range [][]string{{"a", "f"}, {"f", "f"}, {"f", "z"}} {
		_, err := planSplit(voters, [][]byte{[]byte(keys[0]), []byte(keys[1])}, ids)
		if err == nil {
			t.Errorf("a to z is split at %q", keys)
		}
	}
	if _, err := planMerge(r, next); err == nil {
		t.Error("a range with a learner merges")
	}
}

func TestAFenceOutlastsTheProcess(t *testing.T) {
	dir := newRig(t).kit.node.config.Dir
	if saved, err := loadState(dir); err != nil || saved.Fence != firstFence {
		t.Errorf("the next process would know only the fence %v (%v)", saved.Fence, err)
	}
}

func TestTheFoundingOfTheFirstFenceOutlastsTheProcess(t *testing.T) {
	dir := t.TempDir()
	start := func(saved state) *tracker {
		n := &Node{state: saved, client: coord.New(coord.Config{}), config: Config{Dir: dir}}
		n.copies = newCopies(0, n.now)
		return newTracker(n, nil, nil)
	}
	told := func(kit *tracker) protocol.Founding {
		return *protocol.FencedBy(kit.node.client.WithFounding(kit.node.describe(0)))
	}
	first := start(state{Cluster: 7, Node: 1})
	before := told(first)
	for i, fence := range []model.Fence{firstFence, secondFence} {
		leader := &coord.Leader{Client: first.node.client, Founding: protocol.Founding(77 + i)}
		s := &session{tracker: first, leader: leader}
		if err := s.RaiseFence(t.Context(), fence, func() {}); err != nil {
			t.Fatal(err)
		}
	}
	saved, err := loadState(dir)
	got := [3]protocol.Founding{before, told(first), told(start(saved))}
	if err != nil || got != [3]protocol.Founding{protocol.NoFounding, 77, 77} {
		t.Errorf("it tells of the foundings %v (%v)", got, err)
	}
}

func TestADemandedCheckComesBeforeAnyReport(t *testing.T) {
	g := newRig(t)
	reports := g.kit.reports
	reports.NoteChecksDemanded(firstFence)
	for _, failure := range []error{errors.New("no majority"), nil} {
		reports.Add(g.r.ID)
		if b := reports.TakeBatch(true); len(b.Reports) > 0 || b.Digest != nil {
			t.Fatal("the range is vouched for without the check")
		}
		if len(g.checks) != 1 {
			t.Fatalf("%d checks are under way", len(g.checks))
		}
		g.checkFails = failure
		g.checks[0](t.Context())
		g.checks = nil
	}
	if b := reports.TakeBatch(true); len(b.Reports) != 1 || !b.ReportsAreChecked {
		t.Errorf("after the check the node sends %+v", b)
	}
}

func TestARangeReportsWhenItChangesAndOnlyThen(t *testing.T) {
	g := newRig(t)
	g.kit.survey()
	g.kit.reports.TakeBatch(true)
	for _, c := range []struct {
		name    string
		change  func()
		reports int
	}{
		{"nothing", func() {}, 0},
		{"a few bytes", func() { g.r.Bytes++ }, 0},
		{"a replica that is down", func() { g.r.Replicas[2].Down = 3 * time.Second }, 1},
		{"more time down", func() { g.r.Replicas[2].Down = time.Minute }, 0},
		{"traffic", func() { g.r.Load.ReadKeys = 100 }, 1},
		{"a little more traffic", func() { g.r.Load.ReadKeys = 110 }, 0},
		{"a leader in doubt", func() { g.r.Term++; g.r.Serves = false }, 0},
		{"its confirmation", func() { g.r.Serves = true }, 1},
	} {
		c.change()
		g.kit.ticks += loadTicks
		g.kit.survey()
		if got := len(g.kit.reports.TakeBatch(true).Reports); got != c.reports {
			t.Errorf("%s makes %d reports", c.name, got)
		}
	}
}

func TestACopyKeepsToItsGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t)
		n := g.kit.node
		learner := g.r.Replicas[3]
		grant := func() {
			c := g.change(addLearner, 4)
			protocol.SetCopyRate(c, 1<<20)
			if err := g.kit.obey(c); err != nil || len(g.steps) > 0 {
				t.Fatalf("a renewal gives %v, and %d steps", err, len(g.steps))
			}
		}
		begin := func(r Range) *Copy {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			c, _ := n.BeginCopy(ctx, r, learner)
			return c
		}
		if begin(g.r) != nil {
			t.Fatal("a copy begins without a grant")
		}
		grant()
		reelected := g.r
		reelected.Term++
		if begin(reelected) != nil {
			t.Fatal("a copy begins on the grant of an earlier term")
		}
		g.raise(model.Fence{Generation: 1, Term: 6})
		if begin(g.r) != nil {
			t.Fatal("a copy begins on a deposed coordinator's grant")
		}
		grant()
		c := begin(g.r)
		began := time.Now()
		err := c.Pace(t.Context(), 10<<20+burstBytes)
		if took := time.Since(began).Round(time.Second); err != nil || took != 10*time.Second {
			t.Fatalf("10 MiB at 1 MiB/s took %v (%v)", took, err)
		}
		g.raise(model.Fence{Generation: 1, Term: 7})
		if listed := g.kit.figures().Inherited; len(listed) != 1 || listed[0].BytesPerS != 1<<20 {
			t.Errorf("the next coordinator is told of %+v", listed)
		}

		ended := make(chan error, 1)
		go func() { ended <- c.Pace(t.Context(), 40<<20) }()
		time.Sleep(time.Hour)
		if len(ended) > 0 {
			t.Fatalf("in an outage of the coordinator the copy does not pause: %v", <-ended)
		}
		for range model.GrantLasts / protocol.HeartbeatInterval {
			n.copies.noteHeartbeat()
		}
		if err := <-ended; !errors.Is(err, ErrCopyAbandoned) {
			t.Errorf("once the coordinator is silent about it, it ends with %v", err)
		}
	})
}

func TestARangeThatCannotBeReadIsNotClear(t *testing.T) {
	g := newRig(t)
	var note bool
	for _, failure := range []error{errors.New("no majority"), nil} {
		g.lockFails = failure
		isClear, _ := searchable(g.r, g, new(locksearch.Search[bool])).Search(t.Context(), &note)
		if isClear != (failure == nil) {
			t.Errorf("after the error %v, clear is %v", failure, isClear)
		}
	}
}

func TestOnlyAMemberIsTakenForTheCoordinator(t *testing.T) {
	for _, role := range []string{"member", "relay", "store"} {
		cert := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{role}}}
		shown := tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}
		err := onlyMembers(new(tls.Config)).VerifyConnection(shown)
		if (err == nil) != (role == "member") {
			t.Errorf("the certificate of a %s gives %v", role, err)
		}
	}
}

func TestJoinRefusesWhatItCannotUse(t *testing.T) {
	damaged := t.TempDir()
	if err := os.WriteFile(filepath.Join(damaged, stateFile), []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	members := []string{"127.0.0.1:1"}
	for remedy, config := range map[string]Config{
		"needs Coordinators":       {},
		"give host:port":           {Coordinators: members, Dir: damaged, Addr: ":20160"},
		"start with an empty dire": {Coordinators: members, Dir: damaged, Addr: "a:1"},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // None of them gets as far as a call.
		if _, err := Join(ctx, config); err == nil || !strings.Contains(err.Error(), remedy) {
			t.Errorf("%+v gives %v", config, err)
		}
	}
}
