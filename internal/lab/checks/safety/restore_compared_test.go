package safety

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// nodeFacts describes each node's record, apart from what belongs to one generation.
func (s *storage) nodeFacts() (map[string]string, error) {
	var state leadership.State
	operator := adminclient.New(s.Addrs(), s.Dialer())
	if err := operator.Post(s.t.Context(), "/api/backup", nil, &state); err != nil {
		return nil, err
	}
	facts := map[string]string{}
	for key := range state.Records {
		if strings.HasPrefix(key, registry.KeyPrefix) {
			var r registry.Record
			s.must(registry.DecodeRecord(state.Records, key, &r))
			facts[key] = fmt.Sprintf("%+v %s %+v %v",
				r.NodeRecord, r.Version, r.Incarnations.Incarnation, r.MaintenanceLasting)
		}
	}
	return facts, nil
}

// After the backup, one node restarts, one joins, and maintenance moves from one node to another.
func TestARestoreEndsWithTheNodesAsTheyWere(t *testing.T) {
	s := startKept(t, 1, false)
	insist := func(args ...string) {
		labtest.Await(t, func() error {
			_, err := s.run(args...)
			return err
		})
	}
	insist("maintenance", "start", "1", "--for", "6h", "--no-wait")
	backup := s.backUp()
	insist("maintenance", "end", "1")
	s.Stores[2].Kill()
	s.must(s.Stores[2].Start())
	joiner := s.addMachine()
	s.must(joiner.Start())
	s.awaitLog(s.Stores[2], "storage node is up", 2)
	s.awaitLog(joiner, "storage node is up", 1)
	insist("maintenance", "start", "2", "--for", "1h", "--no-wait")
	before, err := s.nodeFacts()
	s.must(err)

	s.must(s.Members[0].Wipe())
	s.restoreNaming(backup, "a")
	s.must(s.Members[0].Start())
	s.findLeader()
	labtest.Await(t, func() error {
		after, err := s.nodeFacts()
		if err == nil && !maps.Equal(before, after) {
			err = fmt.Errorf("the nodes were %v, and are now %v", before, after)
		}
		return err
	})
}
