package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/syncedfile"
	"github.com/ledgerline/meridian/internal/version"
)

type backupCmd struct {
	File string `arg:"" help:"Where to write the backup, or - for standard output."`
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
	// Position orders the backups of a cluster, which their times do not.
	Position string `json:"position"`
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
	err = c.api.Verbatim().Post(ctx, "/api/backup", nil, &s)
	return s, err
}

func (c backupCmd) Run(ctx context.Context, m *machine.Machine) error {
	isStream := isStream(c.File)
	existing, err := os.Stat(c.File)
	if err == nil && existing.Mode().Type() == fs.ModeDevice {
		return cmdline.BadInput(
			fmt.Errorf("%s is a disk: mount it, and give the name of a file there", c.File))
	}
	if err == nil && !isStream {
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
	write := replaceTarget
	if isStream {
		write = writeToStream
	}
	if err := write(c.File, recovery.EncodeBackup(state)); err != nil {
		return fmt.Errorf("cannot write %s (%w): choose another place", c.File, err)
	}
	summary := backupSummary{
		c.File,
		state.Cluster,
		time.UnixMilli(state.ClockMillis).UTC(),
		len(registry.NodeAddrs(state.Records)),
		positionOf(state),
	}
	if isStdout(c.File) {
		fmt.Fprintln(os.Stderr, summary)
		return nil
	}
	return present(c.operatorFlags, summary, func(s backupSummary) { fmt.Println(s) })
}

func (s backupSummary) String() string {
	return fmt.Sprintf("Wrote %s: cluster %d, with %s, as of %s, at position %s.", s.File,
		s.Cluster, words.Count(s.Nodes, "storage node"), s.Time.Format(time.RFC3339), s.Position)
}

// positionOf has the numbers by which logs are compared, the weightiest first, as a version has.
func positionOf(state leadership.State) string {
	at := state.Position()
	return fmt.Sprintf("%d.%d.%d.%d", state.Generation, at.RegroupTerm, at.Term, at.Index)
}

// isStream says whether path is a pipe, a device or standard output, which must not be replaced.
func isStream(path string) bool {
	info, err := os.Stat(path)
	return (err == nil && !info.Mode().IsRegular()) || isStdout(path)
}

func isStdout(path string) bool {
	info, err := os.Stat(path)
	stdout, _ := os.Stdout.Stat() // Nil is the same as no file.
	return path == "-" || (err == nil && os.SameFile(info, stdout))
}

func writeToStream(path string, content []byte) (err error) {
	// Standard output is not opened again, which would fail for a socket, and rewind a file.
	stream := os.Stdout
	if !isStdout(path) {
		stream, err = os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer stream.Close()
	}
	if _, err := stream.Write(content); err != nil {
		return err
	}
	if err := stream.Sync(); !errors.Is(err, syscall.EINVAL) { // A pipe cannot be synced.
		return err
	}
	return nil
}

// replaceTarget replaces the file that path leads to, and leaves any link as it is.
func replaceTarget(path string, content []byte) error {
	if _, err := os.Lstat(path); err == nil {
		path, err = filepath.EvalSymlinks(path)
		if err != nil {
			return err
		}
	}
	return syncedfile.Replace(path, content, 0o600)
}
