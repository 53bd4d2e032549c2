package placement

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/planner"
)

// Inspect lends out the view and the planner, to read them or to call Request and Cancel, and returns look's
// error once that is confirmed. Routes and reports wait meanwhile, so a long scan must be made in pages.
func (l *Leader) Inspect(ctx context.Context, look func(v *atlas.View, p *planner.Planner, now time.Duration) error) error {
	return l.Confirmed(ctx, l.withView(func(v *atlas.View) error { return look(v, l.planner, l.now()) }))
}

// Sweep shows visit the ranges that overlap [start, end), in order, until it returns false. It lets go of the
// view between pages, so ranges may change meanwhile. What was seen may be answered after Confirm.
func (l *Leader) Sweep(start, end []byte, visit func(*atlas.Range) bool) {
	const page = 1024
	for more := true; more; runtime.Gosched() {
		more = false
		l.withView(func(v *atlas.View) error {
			var r atlas.Range // One for all, since visit makes it escape.
			seen := 0
			for r = range v.Scan(start, end) {
				if seen++; seen > page {
					start, more = slices.Clone(r.Start), true
					break
				}
				if !visit(&r) {
					break
				}
			}
			return nil
		})
	}
}

// ChangePolicy edits the rules, the settings or the pause. If the planner refuses the result, nothing changes.
func (l *Leader) ChangePolicy(ctx context.Context, edit func(*planner.Policy) error) error {
	return l.change(ctx, func() error {
		var next planner.Policy
		err := l.withView(func(*atlas.View) error {
			next = l.planner.Policy()
			next.Rules = slices.Clone(next.Rules)
			if err := edit(&next); err != nil {
				return err
			}
			return l.planner.CheckPolicy(next)
		})
		if err == nil {
			err = l.commit(map[string]any{policyKey: next})
		}
		if err != nil {
			return err
		}
		return l.withView(func(*atlas.View) error {
			l.planner.SetPolicy(next)
			return nil
		})
	})
}

// Drain empties nodes, which are then removed. It refuses if the others cannot hold their replicas. For a dry
// run, call the planner's CheckDrain in Inspect.
func (l *Leader) Drain(ctx context.Context, ids ...atlas.NodeID) (estimate planner.Drain, err error) {
	err = l.editNodes(ctx, ids, func(r *nodeRecord) { r.State = atlas.Draining }, func(*atlas.View) (err error) {
		estimate, err = l.planner.CheckDrain(ids...)
		return err
	})
	return estimate, err
}

// Undrain calls a drain off.
func (l *Leader) Undrain(ctx context.Context, ids ...atlas.NodeID) error {
	return l.editNodes(ctx, ids, func(r *nodeRecord) { r.State = atlas.Serving }, nil)
}

// GiveUp declares a silent node's data lost for good. Its replicas are replaced at once, its address is free,
// and it can never come back as itself. It refuses if a range would be left without a majority.
func (l *Leader) GiveUp(ctx context.Context, id atlas.NodeID) error {
	return l.editNodes(ctx, []atlas.NodeID{id}, func(r *nodeRecord) { r.Lost, r.Displaced = true, false }, func(v *atlas.View) error {
		if silence := l.now() - v.Node(id).Heard; silence < loggedSilenceStep {
			return fmt.Errorf("%w: node %d was heard %v ago: drain it, or stop it and wait %v",
				ErrRefused, id, silence.Round(time.Second), loggedSilenceStep)
		}
		return l.planner.CheckLoss(id)
	})
}

// Maintain puts nodes into maintenance for a time, or ends it if the time is zero. It refuses if a range
// would have no majority while they were away.
func (l *Leader) Maintain(ctx context.Context, lasting time.Duration, ids ...atlas.NodeID) error {
	if lasting < 0 {
		return fmt.Errorf("%w: maintenance cannot last %v: give a time such as 30m", ErrInvalid, lasting)
	}
	if lasting == 0 {
		return l.editNodes(ctx, ids, func(r *nodeRecord) { r.Maintenance, r.MaintenanceUntil = false, time.Time{} }, nil)
	}
	until := l.wall().Add(lasting).UTC()
	return l.editNodes(ctx, ids, func(r *nodeRecord) { r.Maintenance, r.MaintenanceUntil = true, until },
		func(*atlas.View) error { return l.planner.CheckMaintenance(ids...) })
}

// editNodes edits the records of all the nodes or of none. check may be nil.
func (l *Leader) editNodes(ctx context.Context, ids []atlas.NodeID, edit func(*nodeRecord), check func(*atlas.View) error) error {
	return l.change(ctx, func() error {
		return l.commitNodes(nil, func(v *atlas.View) (records []nodeRecord, err error) {
			for _, id := range ids {
				node := l.nodes[id]
				if node == nil {
					return nil, noSuchNode(id)
				}
				if node.record.State == atlas.Removed {
					return nil, fmt.Errorf("%w: %w", ErrRefused, removed(id))
				}
				records = append(records, node.record)
				edit(&records[len(records)-1])
			}
			if check != nil {
				err = check(v)
			}
			return records, err
		})
	})
}
