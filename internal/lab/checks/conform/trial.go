package conform

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/lab/checks/wiretap"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// nodeCount leaves one node without a replica of each range.
	nodeCount = 4
	// scenePatience is the least time for what only prepares a check, and for the coordinator.
	scenePatience = 2 * time.Minute
)

// trial is a coordinator, the nodes under test, and the tap between them.
type trial struct {
	Config
	ctx      context.Context
	stopTap  context.CancelFunc
	cluster  *cluster.Cluster
	api      *adminclient.Client
	tap      *wiretap.Tap
	heard    *heard
	machines []*machine
	reserved []io.Closer
	// patience is that of the check which is under way.
	patience time.Duration
	// backup is from before any check has changed the ranges.
	backup string
}

func newTrial(ctx context.Context, config Config) (_ *trial, err error) {
	t := &trial{Config: config, heard: newHeard()}
	t.ctx, t.stopTap = context.WithCancel(ctx)
	defer func() {
		if err != nil {
			t.close()
		}
	}()
	layout := cluster.Config{Dir: config.Dir, Binary: config.Binary, Members: 1}
	if config.chooses("failover") {
		layout.Members = 3
	}
	t.cluster, err = cluster.New(layout)
	if err != nil {
		return nil, err
	}
	t.api = adminclient.New(t.cluster.Addrs(), t.cluster.Dialer())
	t.tap, err = wiretap.Front(t.ctx, t.cluster, t.heard.noteReport, t.heard.noteCommand)
	if err != nil {
		return nil, err
	}
	for i := range nodeCount {
		addr, reservation, err := cluster.ReserveAddr()
		if err != nil {
			return nil, err
		}
		t.reserved = append(t.reserved, reservation)
		m, err := newMachine(config, i, addr, strings.Join(t.tap.Addrs(), ","))
		if err != nil {
			return nil, err
		}
		t.machines = append(t.machines, m)
	}
	starting, cancel := context.WithTimeout(ctx, scenePatience)
	defer cancel()
	if err := t.cluster.Start(starting); err != nil {
		return nil, fmt.Errorf("the coordinator did not start: %w", err)
	}
	return t, errors.Join(
		t.cluster.Set(starting, "merge_bytes", "0"),
		t.cluster.SetGCLifetime(starting, gc.MinLifetime))
}

func (t *trial) close() {
	for _, m := range t.machines {
		m.kill()
	}
	t.stopTap()
	if t.cluster != nil {
		t.cluster.Close()
	}
	for _, reservation := range t.reserved {
		reservation.Close()
	}
}

func (t *trial) make(c check, isChosen bool) error {
	t.patience = t.Patience
	if !isChosen {
		t.patience = max(t.Patience, scenePatience)
	}
	return c.run(t)
}

// final marks an error after which trying again is pointless.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// within tries until that succeeds, or a node has ended by itself.
func (t *trial) within(limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.ctx, limit)
	defer cancel()
	var ending error
	err := cluster.Await(ctx, func() error {
		for _, m := range t.machines {
			ending = m.crash()
			if ending != nil {
				return nil
			}
		}
		err := try(ctx)
		if errors.As(err, new(final)) {
			ending = err
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("after %v, %w", limit, err)
	}
	return ending
}

// await waits for what the check is about.
func (t *trial) await(try func(context.Context) error) error { return t.within(t.patience, try) }

// prepare waits for what the check needs. If that fails, nothing has been shown.
func (t *trial) prepare(try func(context.Context) error) error {
	if err := t.within(max(t.Patience, scenePatience), try); err != nil {
		return cannotTell{err}
	}
	return nil
}

func (t *trial) command(ctx context.Context, args ...string) error {
	output, err := t.cluster.Command(ctx, t.cluster.Members[0], args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("`meridian %s` says: %s", args[0], strings.TrimSpace(string(output)))
	}
	return nil
}

// operate repeats an operator's command until the coordinator has taken it.
func (t *trial) operate(args ...string) error {
	return t.prepare(func(ctx context.Context) error {
		return t.command(ctx, append(args, "--addr", t.cluster.AddrFlag())...)
	})
}

// ranges returns them in order of keys, if all keys have a range that this leader has heard of.
func (t *trial) ranges(ctx context.Context) (ranges []admin.Range, err error) {
	var c health.Census
	if err := t.api.Get(ctx, "/api/census", &c); err != nil {
		return nil, err
	}
	if c.Gaps > 0 || c.Unreported > 0 || c.Ranges == 0 {
		return nil, errors.New("the coordinator's leader has no report of some keys' range")
	}
	err = t.api.Get(ctx, "/api/ranges", &ranges)
	if err == nil && len(ranges) == 0 {
		err = errors.New("the coordinator lists no range")
	}
	return ranges, err
}

// first returns the range with the lowest keys, on which the checks are made.
func (t *trial) first(ctx context.Context) (rangemap.Range, error) {
	ranges, err := t.ranges(ctx)
	if err != nil {
		return rangemap.Range{}, err
	}
	return ranges[0].Range, nil
}

// checkWhole requires every range to have three healthy voters that run, and no other replica.
func (t *trial) checkWhole(ctx context.Context) error {
	ranges, err := t.ranges(ctx)
	for _, r := range ranges {
		isAmiss := func(each rangemap.Replica) bool {
			m := t.machineOf(each.Node)
			return each.Learner || each.Pending || each.Down() || m == nil || m.group == 0
		}
		if len(r.Replicas) != 3 || slices.ContainsFunc(r.Replicas, isAmiss) {
			return fmt.Errorf("range %d has %s", r.ID, describe(r.Replicas))
		}
	}
	return err
}

func describe(replicas []rangemap.Replica) string {
	var all []string
	for _, each := range replicas {
		kind := "voter"
		if each.Learner {
			kind = "learner"
		}
		if each.Down() {
			kind += " that is down"
		} else if each.Pending {
			kind += " that lacks data"
		}
		all = append(all, fmt.Sprintf("a %s on node %d", kind, each.Node))
	}
	return strings.Join(all, ", ")
}

// mend undoes what the last check has done. It leaves the planner paused and idle, so that only a
// check changes a range.
func (t *trial) mend() error {
	if err := t.revive(); err != nil {
		return err
	}
	return t.prepare(func(ctx context.Context) error {
		var moves admin.Moves
		err := t.checkWhole(ctx)
		if err != nil {
			return errors.Join(err, t.api.Post(ctx, "/api/resume", nil, nil))
		}
		err = errors.Join(t.api.Post(ctx, "/api/pause", nil, nil),
			t.api.Get(ctx, "/api/moves", &moves))
		if err == nil && len(moves.InFlight) > 0 {
			err = errors.New("a move does not end")
		}
		return errors.Join(err, t.checkWhole(ctx), t.checkAllHeard(ctx), t.checkServed(ctx))
	})
}

// checkServed lets a range pass whose leader never says whether it serves.
func (t *trial) checkServed(ctx context.Context) error {
	var c health.Census
	err := t.api.Get(ctx, "/api/census", &c)
	if err == nil && c.Served+c.Unchecked < c.Ranges {
		err = fmt.Errorf("only %d of %d ranges are known to be served", c.Served, c.Ranges)
	}
	return err
}

func (t *trial) revive() (err error) {
	for _, m := range t.machines {
		err = errors.Join(err, m.start())
	}
	for _, member := range t.cluster.Members {
		err = errors.Join(err, member.Start())
	}
	return err
}

// machineOf returns nil for a node that none of them first registered as.
func (t *trial) machineOf(id rangemap.NodeID) *machine {
	for _, m := range t.machines {
		if m.id == id {
			return m
		}
	}
	return nil
}

// outsider returns a node that has no replica of a range.
func (t *trial) outsider(r rangemap.Range) rangemap.NodeID {
	for _, m := range t.machines {
		if _, isOn := r.On(m.id); !isOn {
			return m.id
		}
	}
	return 0
}

// followers returns the voters that do not lead.
func followers(r rangemap.Range) []rangemap.Replica {
	return slices.DeleteFunc(slices.Clone(r.Replicas), func(each rangemap.Replica) bool {
		return each.Learner || each.Node == r.Leader
	})
}

// subject returns the first range, as mend has left it.
func (t *trial) subject() (r rangemap.Range, err error) {
	err = t.prepare(func(ctx context.Context) (err error) {
		r, err = t.first(ctx)
		if err == nil && len(followers(r)) != 2 {
			err = fmt.Errorf("range %d has %s", r.ID, describe(r.Replicas))
		}
		return err
	})
	return r, err
}
