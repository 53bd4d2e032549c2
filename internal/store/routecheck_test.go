package store

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/routecheck"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

func questionAbout(s rangedesc.Descriptor, node uint64) routecheck.Question {
	epoch := s.Region.RegionEpoch
	return routecheck.Question{Cluster: testCluster, Node: node, Claims: []routecheck.Claim{{
		Range: s.Region.Id, Version: epoch.Version, ConfVer: epoch.ConfVer,
		Replicas: uint64(len(s.Region.Peers)),
	}}}
}

func (c *cluster) agrees(node uint64, r route) bool {
	ranges := c.hostOf(node).running.Load().ranges
	reply, err := ranges.checkRoutes(c.t.Context(), questionAbout(r.Descriptor, node))
	return err == nil && reply[0] == routecheck.Agreed
}

func TestOnlyVotersAgreeAndOnlyToTheirOwnEpoch(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	first := c.routeTo(key)
	c.await("node 2 agrees", func() bool { return c.agrees(2, first) })
	spare := c.hosts[3].id()
	c.insist(key, func(route) command { return c.addLearner(spare) },
		func(r route) bool { return r.PeerOn(spare) != nil })
	c.await("the learner has its copy", c.replicasMatchRoutes)
	if c.agrees(spare, c.routeTo(key)) {
		t.Error("a learner has agreed")
	}
	c.lead(key, 2)
	c.grow(key, spare)
	c.shrink(key, 1)
	c.await("node 2 agrees to the new route", func() bool { return c.agrees(2, c.routeTo(key)) })
	if c.agrees(2, first) {
		t.Error("a replica has agreed to an old route")
	}
}

func TestAReplicaThatMayHaveHelpedToChangeItsRangeDoesNotAgree(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	storeWrite := func(l *laggard) {
		l.n.dropGroup(l.r)
		l.r.Last++
		write := wire.Proposal{Write: anyWrite(laggardKey)}
		entry := &raftpb.Entry{Index: new(l.r.Last), Term: new(l.r.Term), Data: write.Encode()}
		l.n.disk.SaveEntry(l.r.id(), entry)
	}
	for name, prepare := range map[string]func(*laggard){
		"a write": storeWrite,
		"a split": (*laggard).storeSplit,
		"a removal": func(l *laggard) {
			l.store(rangedesc.Change{Kind: rangedesc.Remove, Peer: l.r.PeerOn(1)})
		},
		"a merge": func(l *laggard) { l.r.Merge = &rangedesc.Merge{Source: l.r.Region} },
		"a seal":  func(l *laggard) { l.r.sealed = true },
	} {
		t.Run(name, func(t *testing.T) {
			withLaggard(t, laggardKey, func(l *laggard) {
				prepare(l)
				l.n.wake(l.r)
				agreements := l.n.judgeClaims(t.Context(), questionAbout(l.r.Descriptor, 3))
				if hasAgreed := len(agreements) > 0; hasAgreed != (name == "a write") {
					t.Errorf("after %s, the replica has agreed: %v", name, hasAgreed)
				}
			})
		})
	}
}

func TestAGivenUpNodeAgreesToNoRoute(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	atBothLevels(t, func(c *cluster) {
		if old := c.rebuildBesideLivePair(losesCoordinator); c.agrees(2, old) || c.agrees(3, old) {
			c.t.Error("a node of the old group has agreed")
		}
	})
}

func TestMutantsOfTheRouteCheckAreCaught(t *testing.T) {
	const helped = "TestAReplicaThatMayHaveHelped"
	for _, m := range []struct{ test, old, new, says string }{
		{"TestOnlyVotersAgree", "r.self.Role == metapb.PeerRole_Voter", "true", "a learner has"},
		{"TestOnlyVotersAgree", " && epoch.ConfVer == claim.ConfVer", "", "to an old route"},
		{helped, " && !r.mayHaveUnappliedChange()", "", "after a removal"},
		{helped, " && !r.Frozen()", "", "after a merge"},
		{helped, " && !n.mustAbstain(r)", "", "after a seal"},
		{"TestAGivenUpNodeAgrees", "p.bans.Await(ctx, a.check, a.region)", "true", "the old group"},
	} {
		t.Run(m.says, func(t *testing.T) {
			edit := mutant.Edit{File: "internal/store/routecheck.go", Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/store", m.test, m.says, edit)
		})
	}
}
