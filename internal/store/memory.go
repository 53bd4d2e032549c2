package store

import (
	"encoding/json"
	"errors"
	"net/http"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

// memory answers a recovery from the disk and not from the node: after a disaster there may be no coordinator to
// join, and so no node.
type memory struct {
	mu sync.Mutex
	// db is nil unless it is open.
	db *pebble.DB
}

func (m *memory) use(db *pebble.DB) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.db = db
}

func (m *memory) read() (found pdext.Memory, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.db == nil {
		return found, errors.New("the disk is not open yet: try again")
	}
	d := &disk{db: m.db, batch: m.db.NewIndexedBatch()}
	defer d.batch.Close()
	var who identity
	d.get(key(keyIdentity), func(value []byte) error { return json.Unmarshal(value, &who) })
	d.getNumbers(key(keyFence), &found.Fence.Generation, &found.Fence.Term)
	found.Cluster, found.ID = who.Cluster, max(who.Node, who.HighestLaidOut)
	d.each(keyShape, func(id uint64, value []byte) error {
		var p progress
		d.getNumbers(key(keyProgress, id), p.numbers()...)
		found.Timestamp, found.ID = max(found.Timestamp, p.Marks.Newest, p.Marks.Horizon), max(found.ID, id)
		s, err := decodeShape(value)
		for _, peer := range s.Region.GetPeers() {
			found.ID = max(found.ID, peer.Id, peer.StoreId)
		}
		return err
	})
	return found, d.err
}

func (s *server) serveMemory(w http.ResponseWriter, r *http.Request) {
	if caller := trust.CallerFrom(r.Context()); !caller.Is(trust.Member, trust.Admin) {
		http.Error(w, caller.String()+" may not do this: use a certificate with the role admin", http.StatusForbidden)
		return
	}
	found, err := s.memory.read()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if leader, err := s.coordinator.findLeader(r.Context()); err == nil && leader.cluster == found.Cluster {
		found.Leader = leader.addr
	}
	for _, node := range s.coordinator.nodes() {
		if node.State != metapb.StoreState_Tombstone {
			found.Nodes = append(found.Nodes, node.Address)
		}
	}
	found.WallMillis = s.Machine.Wall().UnixMilli()
	_ = json.NewEncoder(w).Encode(found)
}
