package availability

import (
	"testing"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Each letter of a layout is a voter's zone. A ? has no zone, and a - is a dead voter in zone c.
func TestWhichZonesARangeNeeds(t *testing.T) {
	for layout, want := range map[string]string{
		"abc": "", "aab": "a", "aabb": "ab", "aabbc": "", "aaabc": "a",
		"ab-": "ab", "aabb-": "ab", "aabc-": "a", "ab?": "ab", "a??": "abc",
	} {
		nodes := Nodes{}
		numbers := zoneNumbers{}
		r := rangemap.Range{ID: 7, Fresh: true}
		for i, letter := range layout {
			name := map[rune]string{'a': "a", 'b': "b", 'c': "c", '-': "c"}[letter]
			id := rangemap.NodeID(i)
			nodes[id] = Node{
				State: Up, zoneName: name, zone: numbers.of(name),
				Evidence: placement.Evidence{Serving: &protocol.Serving{Served: []uint64{7}}},
			}
			r.Replicas = append(r.Replicas, rangemap.Replica{Node: id})
			if letter == '-' {
				r.Replicas[i].DownSeconds = 9
			}
		}
		var tally ZoneTally
		tally.Add(nodes.Assess(&r))
		var got string
		for _, name := range []string{"a", "b", "c"} {
			if tally.Needing(name, nodes) == 1 {
				got += name
			}
		}
		if got != want {
			t.Errorf("%s needs %q, want %q", layout, got, want)
		}
	}
}
