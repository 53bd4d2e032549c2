package dashboard

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Scene is what the page shows of storage. Its size grows with the number of nodes, and never with
// the number of ranges.
type Scene struct {
	Nodes    []Node           `json:"nodes"`
	Ranges   int              `json:"ranges"`
	Bytes    int64            `json:"bytes"`
	Progress planner.Progress `json:"progress"`
	// Unreported ranges are known only from earlier leaders.
	Unreported int `json:"unreported"`
	// Why is the reason that nothing is being copied, if there is one.
	Why string `json:"why"`
	// Waits is for the metrics.
	Waits []planner.SharedReason `json:"-"`
}

// Node is a storage node that has not been removed.
type Node struct {
	ID            rangemap.NodeID `json:"id"`
	Addr          string          `json:"addr"`
	Zone          string          `json:"zone"`
	Rack          string          `json:"rack"`
	UsedBytes     int64           `json:"used_bytes"`
	CapacityBytes int64           `json:"capacity_bytes"`
	Replicas      int             `json:"replicas"`
	Leaders       int             `json:"leaders"`
	// KeysPerS counts the reads that it serves as leader, and the writes to all its replicas.
	KeysPerS    int64         `json:"keys_per_s"`
	Latency     time.Duration `json:"-"`
	CopiesIn    int           `json:"copies_in"`
	CopiesOut   int           `json:"copies_out"`
	Trouble     planner.Cause `json:"trouble,omitempty"`
	Silent      bool          `json:"silent,omitempty"`
	Maintenance bool          `json:"-"`
}

// Look fills in the scene. It is a Look function.
func (s *Scene) Look(rangeMap *rangemap.Map, plan *planner.Planner, now time.Duration) error {
	*s = Scene{
		Nodes:      []Node{},
		Ranges:     rangeMap.Len(),
		Bytes:      rangeMap.Bytes(),
		Progress:   plan.Progress(),
		Waits:      plan.Waits(),
		Unreported: rangeMap.Len() - rangeMap.FreshLen(),
	}
	if hold := s.Progress.Hold; hold.Cause != "" {
		s.Why = hold.String()
	}
	var away *rangemap.Node
	for _, n := range rangeMap.Nodes() {
		if n.State == rangemap.Removed {
			continue
		}
		trouble := plan.Trouble(n.ID).Cause
		silent := trouble == planner.Silent || n.Lost
		s.Nodes = append(s.Nodes, Node{
			ID:            n.ID,
			Addr:          n.Addr,
			Zone:          n.Labels["zone"],
			Rack:          n.Labels["rack"],
			UsedBytes:     n.Stats.UsedBytes,
			CapacityBytes: n.Stats.CapacityBytes,
			Replicas:      n.Totals.Replicas,
			Leaders:       n.Totals.Leaders,
			KeysPerS:      n.Totals.LeaderLoad.ReadKeys + n.Totals.ReplicaLoad.WriteKeys,
			Latency:       n.Stats.Latency,
			CopiesIn:      n.Stats.CopiesIn,
			CopiesOut:     n.Stats.CopiesOut,
			Trouble:       trouble,
			Silent:        silent,
			Maintenance:   n.Maintenance,
		})
		if silent && n.Totals.Replicas > 0 {
			away = n
		}
	}
	if away == nil {
		return nil
	}
	// Explain one of a silent node's ranges, as an example for all of them.
	id := rangeMap.RangeOn(away, 0).ID
	explanation, err := plan.ExplainRange(id)
	if reasons := explanation.Reasons; len(reasons) > 0 {
		s.Why = fmt.Sprintf("range %d, for example: %v", id, reasons[len(reasons)-1])
	}
	return err
}
