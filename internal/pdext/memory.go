package pdext

import "github.com/ledgerline/meridian/internal/leadership"

// MemoryPath is where a storage node serves its Memory over HTTP, with or without a coordinator.
const MemoryPath = "/api/memory"

// Memory is all that a storage node knows that a restore or a recovery can use.
type Memory struct {
	// Cluster is zero if the node has never joined one.
	Cluster uint64           `json:"cluster,string"`
	Fence   leadership.Fence `json:"fence"`
	// Timestamp and ID are the highest on its disk.
	Timestamp  uint64 `json:"timestamp,string"`
	ID         uint64 `json:"id"`
	WallMillis int64  `json:"wall_ms"`
	// Leader is the address of a leader of its cluster that it can reach now, if there is one.
	Leader string `json:"leader,omitempty"`
	// Nodes are the addresses of the storage nodes that it has heard of, some perhaps newer than any backup.
	Nodes []string `json:"nodes,omitempty"`
}
