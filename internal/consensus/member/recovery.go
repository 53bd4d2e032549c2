package member

import (
	"context"
	"errors"
	"fmt"
	"io"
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
func (m *Member) Found(ctx context.Context, origin leadership.Origin) error {
	if origin.Cluster != 0 && m.ClusterID() == 0 {
		if err := m.orphans.checkNone(origin.Cluster, m.config.Machine.Now()); err != nil {
			return err
		}
	}
	return m.call(ctx, func(t leadership.Time) error { return m.node.Found(t, origin) })
}

// Promise ends the surveyed generation here, and calls on the survivors to promise a later one.
func (m *Member) Promise(
	ctx context.Context, cluster, surveyed, generation uint64, survivors leadership.Members,
) error {
	return m.call(ctx, func(t leadership.Time) error {
		return m.node.Promise(t, cluster, surveyed, generation, survivors)
	})
}

// PromiseDespiteLeader is Promise for a group that may have a leader, but can never serve again.
func (m *Member) PromiseDespiteLeader(
	ctx context.Context, cluster, surveyed, generation uint64, survivors leadership.Members,
) error {
	return m.call(ctx, func(t leadership.Time) error {
		m.node.Resign(t)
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

// StoredState returns the state at the end of the log in a member's directory, and changes nothing
// there. Its last entries may never have been committed, and the disk may be old. A restore allows
// for both, as a recovery does with a survivor's log.
func StoredState(m *machine.Machine, dir string) (leadership.State, error) {
	file, err := m.FS.Open(m.FS.PathJoin(dir, logFile))
	var data []byte
	if err == nil {
		defer file.Close()
		data, err = io.ReadAll(file)
	}
	if err != nil {
		return leadership.State{}, fmt.Errorf("no member's log can be read (%w): check --data", err)
	}
	first, err := parseLog(data)
	if err == nil && first.Log.Empty() {
		err = errors.New("has never joined a cluster: use another member's")
	}
	if err != nil {
		return leadership.State{}, fmt.Errorf("data directory %s %w", dir, err)
	}
	return first.Log.Last(), nil
}

// EmptyDir is an empty data directory that this process has locked.
type EmptyDir struct{ disk *disk }

// LockEmpty makes a directory if it is missing, and keeps members out of it until Close.
func LockEmpty(m *machine.Machine, dir, name string) (EmptyDir, error) {
	d, err := openDisk(m, dir, name)
	if err != nil {
		return EmptyDir{}, err
	}
	if err := CheckEmpty(m, dir); err != nil {
		d.close()
		return EmptyDir{}, err
	}
	return EmptyDir{d}, nil
}

// Restore writes a founding log with this state. A group forms from it once all of the state's
// members have started.
func (e EmptyDir) Restore(state leadership.State) error {
	e.disk.log = leadership.Founding(state)
	return e.disk.rewrite()
}

// Close releases the directory.
func (e EmptyDir) Close() { e.disk.close() }
