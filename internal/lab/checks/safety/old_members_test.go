package safety

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A site with two members and most keepers is stopped, and starts again before its link is back.
// The operator has had its keepers ignored, and says nothing that is false. They empty the members'
// directories only if the command has them state that.
func TestOldMembersDoNotServeAgainBesideIgnoredKeepers(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 3, Stores: 3, Ranges: 1, Faulty: true})
	s.awaitKeepers(3)
	survivor := s.Members[0]
	old := s.Members[1:]
	site := slices.Concat(old, s.Stores[1:])
	for _, n := range site {
		n.Kill()
	}
	cluster.Partition(site, cluster.Except(s.Nodes(), site...))
	command := survivor.OnMachine("recover", "--yes", "--addr", survivor.Addr,
		"--switched-off", "b,c", "--ignore-store", s.Stores[1].Addr+","+s.Stores[2].Addr)
	var refusal error
	labtest.Await(t, func() error {
		_, refusal = labtest.Run(t, slices.Concat(command, cluster.OffByNow())...)
		if strings.Contains(fmt.Sprint(refusal), "add --disk-lost b,c,later-members\n") {
			return nil
		}
		return refusal
	})
	if refusal != nil {
		for _, n := range old {
			s.must(n.Wipe())
		}
		command = append(command, cluster.LostForGood("b,c"))
		s.mustRun(slices.Concat(command, cluster.OffByNow())...)
	}
	for _, n := range site {
		s.must(n.Start())
	}
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); {
		labtest.Await(t, func() error {
			_, err := s.timestampAt(survivor)
			return err
		})
		for _, n := range old {
			if _, err := s.timestampAt(n); err == nil {
				t.Fatalf("both groups serve: %s has given a timestamp", n.Name)
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
	s.Heal()
	for _, n := range old {
		labtest.Await(t, func() error { return s.Current(t.Context(), n) })
	}
}
