package drill

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The members' disks are lost, and the operator runs `init` where `restore` was needed. Every
// storage node then refuses to start with the same words, so these must be safe to follow on all of
// them. So must those of a member whose disk turns up, since it may have the only log.
func TestAfterAMistakenInitNobodyAdvisesDiscardingTheData(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 1, Ranges: 1})
	node := c.Stores[0]
	survivor := c.Members[2]
	_, err := labtest.Run(t, "ready", node.Addr, "--wait", "1m")
	labtest.Must(t, err)
	labtest.Must(t, node.Stop())
	labtest.Must(t, survivor.SaveDisk())
	for _, member := range c.Members {
		labtest.Must(t, member.Wipe())
	}
	for _, member := range c.Members {
		labtest.Must(t, member.Start())
	}
	labtest.Must(t, c.Init(labtest.Context(t)))
	labtest.Leader(t, c)
	labtest.Must(t, survivor.PutBackDisk())
	for n, remedy := range map[*cluster.Node]string{
		node:     "`meridian restore`",
		survivor: "`meridian recover`",
	} {
		labtest.Must(t, n.Start())
		labtest.Await(t, func() error {
			if n.Crash() == nil {
				return errors.New("it still runs")
			}
			return nil
		})
		said := n.LogTail(1)
		if !strings.Contains(said, "keep this directory") || !strings.Contains(said, remedy) ||
			strings.Contains(said, "empty directory") {
			t.Errorf("%s says: %s", n.Name, said)
		}
	}

	// The member's advice is followed, and the storage node comes back with its data.
	for _, member := range c.Members[:2] {
		labtest.Must(t, member.Wipe())
	}
	for _, member := range c.Members {
		labtest.Must(t, member.Start())
	}
	labtest.Must(t, node.Start())
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, "recover", "--addr", survivor.Addr, "--yes")
		return err
	})
	_, err = labtest.Run(t, "ready", node.Addr, "--wait", "1m")
	labtest.Must(t, err)
}
