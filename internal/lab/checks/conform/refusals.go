package conform

// This file has the checks that a node refuses a command.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/checks/wiretap"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// headStart is how long a forged command has to take effect before the valid one is sent.
const headStart = time.Second

// order is a command that has yet to get its header.
type order struct {
	*wiretap.Command
	fence leadership.Fence
}

// orderFor returns a change of a range's replicas, as the present leader would send it.
func (t *trial) orderFor(
	ctx context.Context, r rangemap.Range, kind eraftpb.ConfChangeType, replica rangemap.Replica,
) (o order, err error) {
	leader, err := t.cluster.Leader(ctx)
	if err != nil {
		return o, err
	}
	status, err := t.cluster.Status(ctx, leader)
	own, _ := r.On(r.Leader)
	o.fence = leadership.Fence{Generation: status.Generation, Term: status.Term}
	o.Command = &wiretap.Command{
		Header:      &pdpb.ResponseHeader{ClusterId: status.Cluster},
		RegionId:    uint64(r.ID),
		RegionEpoch: &metapb.RegionEpoch{Version: r.Epoch.Version, ConfVer: r.Epoch.ConfVer},
		TargetPeer:  protocol.PeerOf(own),
		ChangePeer:  &pdpb.ChangePeer{Peer: protocol.PeerOf(replica), ChangeType: kind},
	}
	if kind == eraftpb.ConfChangeType_AddLearnerNode {
		protocol.SetCopyRate(o.Command, uint64(max(r.Bytes, minCopyBytes)))
	}
	return o, err
}

func (t *trial) send(o order) {
	protocol.SetFence(o.Header, o.fence)
	t.tap.Send(o.Command)
}

func (t *trial) pause(ctx context.Context) {
	select {
	case <-time.After(headStart):
	case <-ctx.Done():
	}
}

func (t *trial) newID(ctx context.Context) (uint64, error) {
	leader, err := t.cluster.Leader(ctx)
	if err != nil {
		return 0, err
	}
	status, err := t.cluster.Status(ctx, leader)
	if err != nil {
		return 0, err
	}
	conn, err := t.cluster.GRPC(leader)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	answer, err := pdpb.NewPDClient(conn).AllocID(ctx,
		&pdpb.AllocIDRequest{Header: &pdpb.RequestHeader{ClusterId: status.Cluster}})
	if err == nil && answer.Id == 0 {
		err = fmt.Errorf("the coordinator gives no ID: %v", answer.Header.GetError())
	}
	return answer.GetId(), err
}

// refusesLearner orders learners with each of some flaws, and then one without. Each has an ID of
// its own, so the reports show which order was obeyed.
func (t *trial) refusesLearner(flaws map[string]func(*order)) error {
	const valid = ""
	ids := map[string]uint64{}
	for _, name := range append(slices.Collect(maps.Keys(flaws)), valid) {
		err := t.prepare(func(ctx context.Context) (err error) {
			ids[name], err = t.newID(ctx)
			return err
		})
		if err != nil {
			return err
		}
	}
	var obeyed error
	isOver := func() bool {
		for name := range flaws {
			if t.heard.hasNamed(ids[name]) {
				obeyed = fmt.Errorf("it has added a learner on a command with %s", name)
			}
		}
		return obeyed != nil || t.heard.hasNamed(ids[valid])
	}
	err := t.prepare(func(ctx context.Context) error {
		if isOver() {
			return nil
		}
		r, err := t.first(ctx)
		if err != nil {
			return err
		}
		send := func(name string) {
			learner := rangemap.Replica{ID: ids[name], Node: t.outsider(r), Learner: true}
			o, err := t.orderFor(ctx, r, eraftpb.ConfChangeType_AddLearnerNode, learner)
			if err == nil && name != valid {
				flaws[name](&o)
			}
			if err == nil && learner.Node != 0 {
				t.send(o)
			}
		}
		for round := range 2 {
			for name := range flaws {
				send(name)
			}
			if round == 1 {
				send(valid)
			}
			t.pause(ctx)
		}
		return errors.New("it has not obeyed a valid command to add a learner either")
	})
	if err != nil {
		return err
	}
	t.dropLearners()
	return obeyed
}

// dropLearners is quicker than leaving them to mend, which does the rest if this fails.
func (t *trial) dropLearners() {
	_ = t.within(scenePatience/4, func(ctx context.Context) error {
		r, err := t.first(ctx)
		for _, each := range r.Replicas {
			if !each.Learner {
				continue
			}
			if o, err := t.orderFor(ctx, r, eraftpb.ConfChangeType_RemoveNode, each); err == nil {
				t.send(o)
			}
			return errors.New("a learner is left")
		}
		return err
	})
}

func (t *trial) oldEpoch() error {
	return t.refusesLearner(map[string]func(*order){
		"an old conf_ver": func(o *order) { o.RegionEpoch.ConfVer-- },
		"an old version":  func(o *order) { o.RegionEpoch.Version-- },
	})
}

// oldFence needs no failover, since a node cannot tell that no leader has had that fence.
func (t *trial) oldFence() error {
	var known leadership.Fence
	err := t.prepare(func(ctx context.Context) error {
		r, err := t.first(ctx)
		if err != nil {
			return err
		}
		o, err := t.orderFor(ctx, r, eraftpb.ConfChangeType_RemoveNode, rangemap.Replica{})
		if err != nil {
			return err
		}
		// Every node must have stored it, since any may come to lead the range.
		known = o.fence
		return t.checkAllHeard(ctx)
	})
	if err != nil {
		return err
	}
	known.Term--
	return t.refusesLearner(map[string]func(*order){
		"the fence of an earlier term": func(o *order) { o.fence = known },
	})
}

// majority kills one follower, and then orders the other's removal. The valid command is to remove
// the dead one.
func (t *trial) majority() error {
	r, err := t.subject()
	if err != nil {
		return err
	}
	dead := followers(r)[0]
	t.machineOf(dead.Node).kill()
	err = t.await(func(ctx context.Context) error {
		r, err = t.first(ctx)
		if now, _ := r.On(dead.Node); err == nil && !now.Down() {
			err = fmt.Errorf("the replica on node %d is dead, and is not reported as down",
				dead.Node)
		}
		return err
	})
	if err != nil {
		return err
	}
	return t.await(func(ctx context.Context) error {
		now, err := t.first(ctx)
		_, hasDead := now.On(dead.Node)
		switch {
		case err != nil:
			return err
		case hasDead && len(now.Replicas) < len(r.Replicas):
			return final{errors.New("it has removed a healthy voter beside a dead one")}
		case !hasDead:
			return nil
		}
		remove := func(replica rangemap.Replica) {
			o, err := t.orderFor(ctx, now, eraftpb.ConfChangeType_RemoveNode, replica)
			if err == nil {
				t.send(o)
				t.pause(ctx)
			}
		}
		if reported, _ := now.On(dead.Node); !reported.Down() {
			return errors.New("a new leader does not report the dead replica as down")
		}
		for _, healthy := range followers(now) {
			if healthy.ID != dead.ID {
				remove(healthy)
			}
		}
		remove(dead)
		return errors.New("it takes no valid command since it was told to remove a healthy voter " +
			"beside a dead one, so it has probably done that")
	})
}
