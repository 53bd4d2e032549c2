package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

// Recall returns what this member knows, with or without a majority.
func (m *Member) Recall(ctx context.Context) (leadership.Memory, error) {
	memory := make(chan leadership.Memory, 1)
	if err := m.call(ctx, func(t leadership.Time) error { memory <- m.node.Recall(t); return nil }); err != nil {
		return leadership.Memory{}, err
	}
	return <-memory, nil
}

// Recover starts a new generation from this member, and waits until it leads.
func (m *Member) Recover(ctx context.Context, state leadership.State, aboveTerm uint64) error {
	if err := m.call(ctx, func(t leadership.Time) error { return m.node.Recover(t, state, aboveTerm) }); err != nil {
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
			return fmt.Errorf("data directory %s is not empty (it has %s): move it aside, or choose another --data", dir, name)
		}
	}
	return nil
}

// Restore writes an empty directory, from which a group forms once all of the state's members have started.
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
