package conform

// This file has the checks of what a node does when all is well.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// The budget is the rate at which a copy takes copyTime, of which the planner's throttle first
	// grants a quarter. A copy may get copyBurstBytes ahead, so a range must have minCopyBytes for
	// the time to tell anything.
	copyTime       = 2 * time.Second
	copyBurstBytes = 512_000
	minCopyBytes   = 2 * copyBurstBytes
	// splitKey is in a transactional client's encoding, as `meridian range split` sends it.
	splitKey = "conform"
)

func (t *trial) join() error {
	if err := t.revive(); err != nil {
		return err
	}
	err := t.within(t.StartWithin, func(context.Context) error {
		var nodes []admin.Node
		// The deadline must not cut this short, since the error would then name no node.
		if err := t.api.Get(t.ctx, "/api/nodes", &nodes); err != nil {
			return err
		}
		for _, m := range t.machines {
			i := slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Addr == m.addr })
			if i < 0 {
				return fmt.Errorf("%s has not registered at %s, and %d others have: see "+
					"`meridian-lab conform --help` for how a node learns its addresses, or raise "+
					"--start-within. %s", m.name, m.addr, len(nodes), m.lastWords())
			}
			m.id = nodes[i].ID
			if nodes[i].SilenceIsBound {
				return fmt.Errorf("%s has registered, but no heartbeat of it has been accepted "+
					"under the leader's fence. %s", m.name, m.lastWords())
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	t.backup = filepath.Join(t.Dir, "backup")
	return t.operate("backup", t.backup)
}

func (t *trial) place() error { return t.await(t.checkWhole) }

// request makes an operator's request until the ranges show that it was done.
func (t *trial) request(args []string, check func(context.Context) error) error {
	args = append(args, "--addr", t.cluster.AddrFlag(), "--no-wait")
	var askedAt time.Time
	return t.await(func(ctx context.Context) error {
		err := check(ctx)
		if err != nil && time.Since(askedAt) > time.Second {
			askedAt = time.Now()
			// It is refused while the first is under way. A new leader has forgotten that one.
			_ = t.command(ctx, args...)
		}
		return err
	})
}

// copyBudget goes by the rate that the node was really sent.
func (t *trial) copyBudget() error {
	r, err := t.subject()
	if err != nil {
		return err
	}
	if r.Bytes < minCopyBytes {
		return cannotTell{fmt.Errorf("the first range reports %s, which is too little to time: "+
			"have your node begin it with 2 MB or more", words.Size(r.Bytes))}
	}
	rate := fmt.Sprint("target.bytes_per_s=", r.Bytes/int64(copyTime.Seconds()))
	if err := t.operate("settings", "set", rate); err != nil {
		return err
	}
	began := time.Now()
	var c timedCopy
	err = t.request([]string{
		"range", "move", fmt.Sprint(r.ID), "--from", fmt.Sprint(followers(r)[0].Node),
		"--to", fmt.Sprint(t.outsider(r)),
	}, func(context.Context) error {
		var hasEnded bool
		c, hasEnded = t.heard.copySince(began)
		if !hasEnded {
			return errors.New("the copy has not ended")
		}
		return nil
	})
	if err := t.operate("settings", "set", "target.bytes_per_s=default"); err != nil {
		return err
	}
	if err != nil {
		return err
	}
	least := time.Duration(float64(c.bytes-copyBurstBytes) / float64(c.bytesPerS) * 1e9)
	if took := c.ended.Sub(c.began); took < least*9/10 {
		return fmt.Errorf("%s were copied in %v, at a granted rate of %s/s; or the learner was "+
			"not reported as pending", words.Size(c.bytes), took.Round(time.Millisecond),
			words.Size(c.bytesPerS))
	}
	return nil
}

func (t *trial) split() error {
	var before []admin.Range
	err := t.prepare(func(ctx context.Context) (err error) {
		before, err = t.ranges(ctx)
		return err
	})
	if err != nil {
		return err
	}
	args := []string{"range", "split", "--key", splitKey}
	return t.request(args, func(ctx context.Context) error {
		after, err := t.ranges(ctx)
		if err == nil && len(after) == len(before) {
			err = errors.New("no new range has reported")
		}
		return err
	})
}

func (t *trial) transfer() error {
	r, err := t.subject()
	if err != nil {
		return err
	}
	return t.handOver(r)
}

func (t *trial) handOver(r rangemap.Range) error {
	to := followers(r)[0].Node
	args := []string{"range", "transfer", fmt.Sprint(r.ID), "--to", fmt.Sprint(to)}
	return t.request(args, func(ctx context.Context) error {
		now, err := t.first(ctx)
		if err == nil && now.Leader != to {
			err = fmt.Errorf("range %d is led by node %d, and not by %d", r.ID, now.Leader, to)
		}
		return err
	})
}

// collection wants a safe point that is cleared after the check has begun.
func (t *trial) collection() error {
	var c health.Census
	var before admin.GC
	err := t.prepare(func(ctx context.Context) error {
		return errors.Join(t.api.Get(ctx, "/api/census", &c), t.api.Get(ctx, "/api/gc", &before))
	})
	if err != nil {
		return err
	}
	isLacking := func(p health.Promise) bool { return p.Code == "collection" && !p.Holds }
	if slices.ContainsFunc(c.Promises, isLacking) {
		return cannotTell{errors.New("the node does not declare that it searches for locks, so " +
			"the safe point moves only if a client moves it")}
	}
	return t.await(func(ctx context.Context) error {
		var now admin.GC
		err := t.api.Get(ctx, "/api/gc", &now)
		if err == nil && now.Cleared <= before.Cleared {
			err = errors.New("no search has found every range free of old locks")
		}
		return err
	})
}
