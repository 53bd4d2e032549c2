package health

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Promise is something that holds only with the right nodes. It goes by what they declare, which
// `meridian-lab conform` can test. docs/writing-a-node.md has the table.
type Promise struct {
	// Code is a public interface.
	Code  string `json:"code"`
	Text  string `json:"text"`
	Holds bool   `json:"holds"`
	// Lacking are the storage nodes that do not declare what it needs.
	Lacking []rangemap.NodeID `json:"lacking,omitempty"`
}

// nodePromises each need an ability of every storage node.
var nodePromises = []struct {
	code, text string
	needs      protocol.Abilities
}{
	{"fences", "a deposed leader's commands are refused, and copies keep to their budgets",
		protocol.ReportsAtOnce},
	{"collection", "old versions are collected automatically", protocol.SearchesLocks},
	{"corroboration", "one node cannot change a route alone", protocol.Corroborates},
	{"old-disks", "an old or copied disk is found out, and `range recover` works",
		protocol.Incarnates | protocol.Notarizes},
}

// promisesWith has only the roll's promise if there is no storage node.
func promisesWith(nodes []placement.Node, hasRoll bool) []Promise {
	promises := []Promise{{Code: "roll", Text: "a recovery needs no right clock", Holds: hasRoll}}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n placement.Node) bool {
		return n.Keeper || n.Lost || n.State == rangemap.Removed
	})
	if len(nodes) == 0 {
		return promises
	}
	for _, each := range nodePromises {
		p := Promise{Code: each.code, Text: each.text}
		for _, n := range nodes {
			if !n.Abilities.Has(each.needs) {
				p.Lacking = append(p.Lacking, n.ID)
			}
		}
		p.Holds = len(p.Lacking) == 0
		promises = append(promises, p)
	}
	return promises
}
