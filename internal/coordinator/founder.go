package coordinator

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

// founderMark keeps leadership.Config.Outgrown outside the disk. It is named for the command line, so that the same
// one cannot found a second cluster, while one with another --data can. A member that lists others has none.
type founderMark struct{ mark *machine.Mark }

func openFounderMark(config Config) (f founderMark, outgrown uint64, err error) {
	dir, err := filepath.Abs(config.Dir)
	if err != nil || len(config.Peers) > 1 {
		return f, 0, err
	}
	if f.mark, err = config.Machine.OpenMark(fmt.Sprintf("founder-%x", leadership.IDOf(config.Peers.String()+" "+dir))); err == nil {
		outgrown, _ = f.mark.Read()
	}
	return f, outgrown, err
}

// follow believes only a current member: an old disk may be from before the group grew.
func (f founderMark) follow(status Status) {
	if f.mark == nil || status.Standing != leadership.Current {
		return
	}
	var outgrown uint64
	if len(status.Members) > 1 {
		outgrown = status.Cluster
		slog.Warn("--peers lists only this member, which could found a rival cluster after losing its disk", "use", status.Peers().String())
	}
	if err := f.mark.Move(outgrown); err != nil {
		slog.Warn("cannot mark that the group has grown: give this member a --peers that lists the others", "why", err)
	}
}

func (f founderMark) close() {
	if f.mark != nil {
		_ = f.mark.Close()
	}
}
