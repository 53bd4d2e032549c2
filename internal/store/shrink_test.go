package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// newRangeOf starts a range that has a voter on every host, and is led by the first.
func newRangeOf(t *testing.T, voters int) *cluster {
	c := newCluster(t, voters, 1)
	c.forget()
	for _, h := range c.hosts[3:] {
		c.grow(testKey(0), h.id())
	}
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "old")
	c.awaitQuiescence()
	return c
}

func (h *host) removeAndWrite(from uint64) (removal uint64, acknowledged *atomic.Bool) {
	return h.removeAndPropose(from, lockCommand(testKey(0), []byte("new"), h.issue()))
}

// removeAndPropose has the leader propose a removal, and then a write. It returns the index of the
// removal, and whether the write has been acknowledged.
func (h *host) removeAndPropose(
	from uint64, write []byte,
) (removal uint64, acknowledged *atomic.Bool) {
	acknowledged = new(atomic.Bool)
	h.inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		n.proposeChange(r, rangedesc.Change{
			Kind: rangedesc.Remove, Epoch: r.Region.RegionEpoch, Peer: r.PeerOn(from),
		}, nil)
		removal = r.Last
		n.propose(r, wire.Proposal{Version: versionOf(r.Region), Write: write}, func(o outcome) {
			acknowledged.Store(o.err == nil)
		})
	})
	return removal, acknowledged
}

// A range of four must survive two bad disks, also if it has only just been one of five.
func TestAWriteBesideARemovalSurvivesTwoBadDisks(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRangeOf(t, 5)
	leader := c.hosts[0]
	rolledBack := c.hosts[1]
	leaving := c.hosts[4]
	oldDisk := rolledBack.saveDisk()
	c.hosts[2].loseMessages()
	c.hosts[3].loseMessages()
	removal, acknowledged := leader.removeAndWrite(leaving.id())
	if !within(2*time.Second, acknowledged.Load) {
		c.hosts[2].deafTo.Store(0)
		c.await("the write is acknowledged", acknowledged.Load)
	}
	c.await("the removed replica is destroyed", leaving.isEmpty)

	leader.stop()
	rolledBack.stop()
	rolledBack.disk = oldDisk
	rolledBack.reboot()
	rolledBack.start()
	holders := 0
	for _, h := range c.hosts[1:] {
		holders += h.count(func(r *replica) bool { return r.Last > removal })
	}
	if holders == 0 {
		t.Errorf("no disk has the acknowledged write:\n%s", c.describe())
	}
}

func (h *host) isEmpty() bool { return h.count(func(*replica) bool { return true }) == 0 }

func TestALeavingVoterDoesNotMakeUpAMajority(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, scene := range []struct{ voters, leaving int }{{3, 1}, {3, 0}, {5, 1}, {5, 0}} {
		name := fmt.Sprintf("host %d of %d leaves", scene.leaving, scene.voters)
		t.Run(name, func(t *testing.T) {
			c := newRangeOf(t, scene.voters)
			commit := c.prepare(testKey(0), "new")
			c.awaitQuiescence()
			leaving := c.hosts[scene.leaving]
			deaf := c.hosts[scene.voters/2+1:]
			for _, h := range deaf {
				h.loseMessages()
			}
			// A leader does not propose its own removal, but may be elected with that in its log.
			_, acknowledged := c.hosts[0].removeAndPropose(leaving.id(), commit)
			isCommitted := func() bool { return acknowledged.Load() || leaving.isEmpty() }
			if within(2*time.Second, isCommitted) {
				t.Fatalf("only half of the voters that stay have what was committed:\n%s",
					c.describe())
			}
			deaf[0].deafTo.Store(0)
			c.await("the removal ends", leaving.isEmpty)
			c.expect(testKey(0), "new")
		})
	}
}

// The range has a leader, and a majority of its present voters, but can commit nothing.
func TestARemovalThatCannotBeCommittedCanBeRecovered(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRangeOf(t, 3)
	leader := c.hosts[0]
	c.hosts[2].stop()
	leader.removeAndWrite(2)
	isSilent := func() (silent bool) {
		leader.inspect(func(n *node) {
			silent = !(reportSource{n}).MayReport(n.replicaAt(testKey(0)))
		})
		return silent
	}
	c.await("the leader stops reporting", isSilent)
	var found *pdext.Findings
	c.must(leader.running.Load().ranges.with(func(n *process) (err error) {
		found, err = n.survey(context.Background(), pdext.Survey{
			Ballot: pdext.Ballot{Cluster: n.Cluster, Node: n.id}, Lost: []rangemap.NodeID{3},
		})
		return err
	}))
	if len(found.Replicas) != 1 || !found.Replicas[0].Stranded || found.Replicas[0].Serving {
		t.Errorf("the survey finds %+v", found.Replicas)
	}
}
