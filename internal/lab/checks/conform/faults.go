package conform

// This file has the checks in which something dies.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// checkAllHeard requires a recent heartbeat of every node, under this leader's fence and its first
// ID.
func (t *trial) checkAllHeard(ctx context.Context) error {
	var nodes []admin.Node
	if err := t.api.Get(ctx, "/api/nodes", &nodes); err != nil {
		return err
	}
	for _, m := range t.machines {
		isHeard := func(n admin.Node) bool {
			return n.ID == m.id && !n.SilenceIsBound && !availability.IsAway(n.State)
		}
		if !slices.ContainsFunc(nodes, isHeard) {
			return fmt.Errorf("the leader does not hear node %d. %s", m.id, m.lastWords())
		}
	}
	return nil
}

// checkAllKnown requires that the leader has heard every node and every range.
func (t *trial) checkAllKnown(ctx context.Context) error {
	if _, err := t.ranges(ctx); err != nil {
		return err
	}
	return t.checkAllHeard(ctx)
}

func (t *trial) failover() error {
	var leader *cluster.Node
	findLeader := func(ctx context.Context) (err error) {
		leader, err = t.cluster.Leader(ctx)
		return err
	}
	if err := t.prepare(findLeader); err != nil {
		return err
	}
	leader.Kill()
	if err := t.prepare(findLeader); err != nil {
		return err
	}
	return t.await(t.checkAllKnown)
}

// serving reads the leader's own list at the tap. The coordinator also weighs other evidence.
func (t *trial) serving() error {
	r, err := t.subject()
	if err != nil {
		return err
	}
	if !t.tap.HasLists(r.Leader) {
		return cannotTell{errors.New("its heartbeats list no served ranges (serving_lists), so " +
			"`status` never knows whether keys are served")}
	}
	err = t.await(func(ctx context.Context) error {
		r, err = t.first(ctx)
		if err == nil && (len(followers(r)) != 2 || !t.tap.Serves(r.Leader, r.ID)) {
			err = fmt.Errorf("range %d is whole, and is not listed as served", r.ID)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, follower := range followers(r) {
		t.machineOf(follower.Node).kill()
	}
	return t.await(func(context.Context) error {
		if t.tap.Serves(r.Leader, r.ID) {
			return fmt.Errorf("node %d still lists range %d as served, without its followers",
				r.Leader, r.ID)
		}
		return nil
	})
}

// restart kills all nodes, so that only their disks can bring the range back. The coordinator still
// has its old route, so only a change of the range shows that they have.
func (t *trial) restart() error {
	r, err := t.subject()
	if err != nil {
		return err
	}
	for _, m := range t.machines {
		m.kill()
	}
	if err := t.revive(); err != nil {
		return err
	}
	if err := t.handOver(r); err != nil {
		return fmt.Errorf("the range does not answer to a transfer any more: %w", err)
	}
	return t.await(func(ctx context.Context) error {
		return errors.Join(t.checkAllHeard(ctx), t.checkWhole(ctx))
	})
}

// repair kills a leader, so the range needs an election too.
func (t *trial) repair() error {
	r, err := t.subject()
	if err == nil {
		err = t.operate("settings", "set", "repair_wait=4s", "rack_wait=4s")
	}
	if err == nil {
		err = t.operate("resume")
	}
	if err != nil {
		return err
	}
	t.machineOf(r.Leader).kill()
	err = t.await(t.checkWhole)
	if t.operate("settings", "set", "repair_wait=default", "rack_wait=default") != nil {
		return cannotTell{errors.New("the coordinator takes no setting")}
	}
	return err
}

// restore answers the command's questions truly: every member is dead, and its disk is gone.
func (t *trial) restore() error {
	before, err := t.subject()
	if err != nil {
		return err
	}
	members := t.cluster.Members
	for _, member := range members {
		member.Kill()
	}
	for _, member := range members {
		err = errors.Join(err, member.Wipe())
	}
	if err != nil {
		return cannotTell{err}
	}
	args := []string{
		"restore", t.backup, "--name", members[0].Name, "--data", members[0].DataDir(), "--yes",
	}
	err = t.prepare(func(ctx context.Context) error {
		if refusal := t.command(ctx, args...); refusal != nil {
			return t.command(ctx, slices.Concat(args, cluster.AskedFlags(refusal.Error()))...)
		}
		return nil
	})
	if err == nil {
		err = t.prepare(t.cluster.Start)
	}
	if err != nil {
		return err
	}
	return t.await(func(ctx context.Context) error {
		now, err := t.first(ctx)
		if err == nil && now.Epoch.Before(before.Epoch) {
			return final{fmt.Errorf("range %d has gone back from epoch %v to %v",
				now.ID, before.Epoch, now.Epoch)}
		}
		return t.checkAllKnown(ctx)
	})
}
