package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/version"
)

type backupCmd struct {
	File string `arg:"" help:"Where to write the backup."`
	Data string `placeholder:"DIR" help:"Read a stopped member's directory, and call nobody."`
	operatorFlags
	yesFlag
}

func (backupCmd) Help() string {
	return `A backup holds the list of members and storage nodes, the rules and settings, ` +
		`and how far
timestamps and IDs had got. It holds no ranges and no data: those stay on the storage nodes.
'meridian restore' reads it. If no member can start, as when all have new addresses, use --data.

    meridian backup /backups/meridian-$(date +%F)`
}

type backupSummary struct {
	File    string    `json:"file"`
	Cluster uint64    `json:"cluster,string"`
	Time    time.Time `json:"time"`
	Nodes   int       `json:"nodes"`
}

// AfterApply makes the API's client only if it is needed.
func (c *backupCmd) AfterApply(m *machine.Machine) error {
	if c.Data != "" {
		return nil
	}
	return c.operatorFlags.AfterApply(m)
}

func (c backupCmd) read(ctx context.Context, m *machine.Machine) (s leadership.State, err error) {
	if c.Data != "" {
		return member.StoredState(m, c.Data)
	}
	err = c.api.Post(ctx, "/api/backup", nil, &s)
	return s, err
}

func (c backupCmd) Run(ctx context.Context, m *machine.Machine) error {
	if _, err := os.Stat(c.File); err == nil {
		if err := c.confirm(ctx, "%s exists. Replace it?", c.File); err != nil {
			return err
		}
	}
	state, err := c.read(ctx, m)
	if err != nil {
		return err
	}
	// The file is written from what this program has decoded, so it must have understood it all.
	if err := state.CheckFormat(version.MaxFormatLevel); err != nil {
		return cmdline.Refused(fmt.Errorf("the cluster %w", err))
	}
	if err := writeAtomically(c.File, recovery.EncodeBackup(state)); err != nil {
		return fmt.Errorf("cannot write %s (%w): choose another place", c.File, err)
	}
	summary := backupSummary{
		c.File,
		state.Cluster,
		time.UnixMilli(state.ClockMillis).UTC(),
		len(registry.NodeAddrs(state.Records)),
	}
	return present(c.operatorFlags, summary, func(s backupSummary) {
		fmt.Printf("Wrote %s: cluster %d, with %s, as of %s.\n",
			s.File, s.Cluster, words.Count(s.Nodes, "storage node"), s.Time.Format(time.RFC3339))
	})
}

// writeAtomically writes a temporary file, syncs it, and renames it over path. So a power failure
// leaves either the old file or the new one, and never a part of a backup.
func writeAtomically(path string, content []byte) error {
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
