package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/trust"
)

// checkHolder is the rule that a storage node speaks only for itself. A node belongs to the certificate name
// that first registers it. Without TLS callers have no name, and neither the rule nor the record changes.
func (r *nodeRecord) checkHolder(caller trust.Caller) error {
	if caller.Name == "" || r.Holder == caller.Name {
		return nil
	}
	if r.Holder == "" {
		return fmt.Errorf("%w: node %d has not registered since TLS was turned on: restart it", ErrRefused, r.ID)
	}
	return fmt.Errorf("%w: %s may not speak for node %d, which belongs to the certificate named %s: use that one, or `meridian node remove %[3]d`",
		ErrRefused, caller, r.ID, r.Holder)
}

// claim binds a node to the caller, unless it belongs to another.
func (r *nodeRecord) claim(caller trust.Caller) error {
	r.Holder = cmp.Or(r.Holder, caller.Name)
	return r.checkHolder(caller)
}

// checkLeader refuses a report from anyone but the range's leader. The caller holds the view's lock.
func (l *Leader) checkLeader(caller trust.Caller, r *atlas.Range) error {
	if caller.Name == "" || l.nodes[r.Leader] == nil {
		return nil // The view refuses an unknown node, in the words that its sender knows.
	}
	return l.nodes[r.Leader].record.checkHolder(caller)
}

// checkReplica refuses word of a range from a node that has no part in it. The caller holds the view's lock.
func (l *Leader) checkReplica(caller trust.Caller, r *atlas.Range) error {
	held := func(replica atlas.Replica) bool {
		return l.nodes[replica.Node] != nil && l.nodes[replica.Node].record.Holder == caller.Name
	}
	if caller.Name != "" && !slices.ContainsFunc(r.Replicas, held) {
		return fmt.Errorf("%w: %s may not speak for range %d, of which it has no replica", ErrRefused, caller, r.ID)
	}
	return nil
}
