package coordinator

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
)

// openCompany opens the mark that keeps leadership.Config.SharedCluster outside the disk. It is named for the
// directory too, so that a new cluster can still be founded at an address that an old one has used.
func openCompany(config Config) (*machine.Mark, error) {
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return nil, err
	}
	self, _ := config.Peers.Find(leadership.IDOf(config.Name))
	return config.Machine.OpenMark(fmt.Sprintf("company-%x", leadership.IDOf(self.Name+" "+self.Addr+" "+dir)))
}

// markCompany believes only a current member: an old disk may be from before the group grew.
func (m *Member) markCompany(status Status) {
	if status.Standing != leadership.Current {
		return
	}
	var shared uint64
	if len(status.Members) > 1 {
		shared = status.Cluster
	}
	if err := m.company.Move(shared); err != nil {
		slog.Warn("cannot mark that this member has others", "why", err)
	}
	if shared != 0 && len(m.config.Peers) == 1 {
		slog.Warn("--peers lists only this member, which could found a rival cluster after losing its disk", "use", status.Peers().String())
	}
}
