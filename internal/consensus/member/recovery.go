package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

// RecoveryInfo returns what this member knows that a recovery can use. It needs no majority.
func (m *Member) RecoveryInfo(ctx context.Context) (leadership.RecoveryInfo, error) {
	memory := make(chan leadership.RecoveryInfo, 1)
	err := m.call(ctx, func(t leadership.Time) error {
		memory <- m.node.RecoveryInfo(t)
		return nil
	})
	if err != nil {
		return leadership.RecoveryInfo{}, err
	}
	return <-memory, nil
}

// Found begins a new cluster, if every member is present and empty. See leadership.Node.Found.
func (m *Member) Found(ctx context.Context) error { return m.call(ctx, m.node.Found) }

// Promise ends the surveyed generation here, and calls on the survivors to promise a later one.
func (m *Member) Promise(
	ctx context.Context, cluster, surveyed, generation uint64, survivors leadership.Members,
) error {
	return m.call(ctx, func(t leadership.Time) error {
		return m.node.Promise(t, cluster, surveyed, generation, survivors)
	})
}

// Recover starts the promised generation from this member, and waits until it has a leader.
func (m *Member) Recover(ctx context.Context, state leadership.State, aboveTerm uint64) error {
	err := m.call(ctx, func(t leadership.Time) error { return m.node.Recover(t, state, aboveTerm) })
	if err != nil {
		return err
	}
	return m.await(ctx, func(v *published) bool { return v.status.Leader != "" })
}

// CheckEmpty fails unless a directory is missing or has nothing in it.
func CheckEmpty(m *machine.Machine, dir string) error {
	names, err := m.FS.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read the data directory: %w", err)
	}
	for _, name := range names {
		if name != lockFile && name != "lost+found" {
			return fmt.Errorf("data directory %s is not empty (it has %s): move it aside, "+
				"or choose another --data", dir, name)
		}
	}
	return nil
}

// Restore writes a founding log with this state into an empty directory. A group forms from it once
// all of the state's members have started.
func Restore(m *machine.Machine, dir, name string, state leadership.State) error {
	d, err := openDisk(m, dir, name)
	if err != nil {
		return err
	}
	defer d.close()
	if err := CheckEmpty(m, dir); err != nil {
		return err
	}
	d.log = leadership.Founding(state)
	return d.rewrite()
}
