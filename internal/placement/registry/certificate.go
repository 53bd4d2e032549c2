package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// With TLS, a storage node may speak only for itself. A node belongs to the name in the certificate
// that first registered it, which is called its holder. Without TLS callers have no name, so these
// checks pass, and no holder is recorded. docs/threat-model.md says what this protects against.

// CheckHolder returns an error unless the caller may speak for the node.
func (r *Record) CheckHolder(caller trust.Caller) error {
	if caller.Name == "" || r.Holder == caller.Name {
		return nil
	}
	if r.Holder == "" {
		return fmt.Errorf("%w: node %d has not registered since TLS was turned on: restart it",
			errRefused, r.ID)
	}
	return fmt.Errorf("%w: %s may not speak for node %d, "+
		"which belongs to the certificate named %s: use that one, or `meridian node remove %[3]d`",
		errRefused, caller, r.ID, r.Holder)
}

// bindTo makes the caller the node's holder if it has none, and returns an error if it has another.
func (r *Record) bindTo(caller trust.Caller) error {
	r.Holder = cmp.Or(r.Holder, caller.Name)
	return r.CheckHolder(caller)
}

// checkOwnName refuses a new node that has the certificate name of a live one, since nodes of one
// name are not protected from each other. A name that two nodes share already has nothing left to
// lose. A silent node's name is not refused, because j may be that node on a new disk.
func (t *Table) checkOwnName(m *rangemap.Map, j Joiner) error {
	mayBeForgotten := t.Generation > 1 && j.Claim.Above+j.Claim.Incarnation.Number != 0
	if j.Caller.Name == "" || t.Nodes[j.ID] != nil || mayBeForgotten {
		return nil
	}
	var namesakes []Record
	for id, node := range t.Nodes {
		counts := !node.Record.Gone() || uint64(id) == j.Replaces
		if counts && node.Record.Holder == j.Caller.Name {
			namesakes = append(namesakes, node.Record)
		}
	}
	if len(namesakes) != 1 || namesakes[0].Gone() || !t.heardLately(m, namesakes[0].ID) {
		return nil
	}
	return fmt.Errorf("%w: node %d at %s is running with the certificate name %s: give each node "+
		"a name of its own, with `meridian cert issue --role store --name NAME`",
		errRefused, namesakes[0].ID, namesakes[0].Addr, j.Caller.Name)
}

// CheckLeader refuses a report from anyone but the holder of the range's leader.
func (t Nodes) CheckLeader(caller trust.Caller, r *rangemap.Range) error {
	if caller.Name == "" || t[r.Leader] == nil {
		// The range map refuses an unknown node, with the error that tells the sender to register.
		return nil
	}
	return t[r.Leader].Record.CheckHolder(caller)
}

// CheckReplica refuses a message about a range from a caller that holds none of the range's nodes.
func (t Nodes) CheckReplica(caller trust.Caller, r *rangemap.Range) error {
	held := func(replica rangemap.Replica) bool {
		return t[replica.Node] != nil && t[replica.Node].Record.Holder == caller.Name
	}
	if caller.Name != "" && !slices.ContainsFunc(r.Replicas, held) {
		return fmt.Errorf("%w: %s may not speak for range %d, of which it has no replica",
			errRefused, caller, r.ID)
	}
	return nil
}

// SpeakerOf returns the node, among those of a range, for which a caller speaks. Without TLS, that
// is taken to be the range's leader.
func (t Nodes) SpeakerOf(caller trust.Caller, r *rangemap.Range) rangemap.NodeID {
	for _, replica := range r.Replicas {
		node := t[replica.Node]
		if caller.Name != "" && node != nil && node.Record.Holder == caller.Name {
			return replica.Node
		}
	}
	return r.Leader
}
