package pdext

import (
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// RecoveryInfoPath is where a storage node serves its RecoveryInfo over HTTP. That needs no
// coordinator. Members serve their own equivalent at the same path.
const RecoveryInfoPath = "/api/memory"

// RecoveryInfo is everything that a storage node knows which `meridian recover` and `meridian
// restore` can use.
type RecoveryInfo struct {
	// Cluster is zero if the node has never joined one.
	Cluster uint64           `json:"cluster,string"`
	Fence   leadership.Fence `json:"fence"`
	// Founding is NoFounding if the node has no fence yet, or runs release 0.3.0.
	Founding protocol.Founding `json:"founding,string,omitempty"`
	// Node is the storage node's own ID, or zero if it has none yet.
	Node uint64 `json:"node,omitempty"`
	// Timestamp and ID are the highest on its disk. If the node has read the oracle since it
	// started, Timestamp is no lower than the oracle's time as the node knows it.
	Timestamp  uint64 `json:"timestamp,string"`
	ID         uint64 `json:"id"`
	WallMillis int64  `json:"wall_ms"`
	// Leader is the address of a leader of its cluster that it can reach now, if there is one.
	Leader string `json:"leader,omitempty"`
	// Nodes are the addresses of the storage nodes that it has heard of, some perhaps newer than
	// any backup.
	Nodes []string `json:"nodes,omitempty"`
	// Banned are the nodes that `meridian range recover` has told it to give up.
	Banned []rangemap.NodeID `json:"banned,omitempty"`
	// Muster is that of the last such command in which it took part, or of which a roll told it.
	Muster protocol.Muster `json:"roll,omitempty"`
	// IsRemoved says that a leader has told it of its removal.
	IsRemoved bool `json:"removed,omitempty"`
	// Issued is above every timestamp on its disk that the oracle has really issued, or is zero if
	// the node cannot tell. It is below Timestamp if a false leader has planted a write.
	Issued uint64 `json:"issued,string,omitempty"`
	// Revoked is its list of revoked certificates.
	Revoked []trust.Revocation `json:"revoked,omitempty"`
	// FormatLevel is the one that its disk has reached, or 0 if it does not say.
	FormatLevel int `json:"format_level,omitempty"`
	// WriteFailure is the error of the trial write that it made for this answer, if that failed.
	// It could then store no promise either. A node whose disk hangs does not answer at all.
	WriteFailure string `json:"write_failure,omitempty"`
	// Kept is nil unless it has been a keeper of the roll.
	Kept *KeptRoll `json:"kept,omitempty"`
}
