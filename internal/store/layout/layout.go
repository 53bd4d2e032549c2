// Package layout describes a cluster of any size from four numbers, so that each storage node can
// lay out its own share without a word to the others. It is arithmetic only.
package layout

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/client/keycodec"
)

const (
	usualReplicas = 3
	maxNodes      = 10_000
	maxRanges     = 100_000_000 // Key has eight digits.
	// patterns is how many sets of partners a node leads ranges with. It then shares ranges with at
	// most six times as many nodes, if they have three replicas: enough to spread a repair, and few
	// enough to keep a connection to each.
	patterns = 24
)

// Layout is one node's place in a cluster that is laid out directly.
type Layout struct {
	// Index counts from 0.
	Index, Nodes, Racks, Ranges int
	// Replicas is how many each range has. Zero means three.
	Replicas int
	// RangeBytes is the mean size that a range declares. Each is within a third of it.
	RangeBytes uint64
	// FillerBytes is how much real data each range starts with.
	FillerBytes int
}

// Parse reads INDEX/NODES/RACKS/RANGES, which /REPLICAS may follow.
func Parse(text string) (Layout, error) {
	var l Layout
	whole := text
	if strings.Count(text, "/") == 3 {
		whole = fmt.Sprintf("%s/%d", text, usualReplicas)
	}
	_, err := fmt.Sscanf(whole+"\n", "%d/%d/%d/%d/%d\n",
		&l.Index, &l.Nodes, &l.Racks, &l.Ranges, &l.Replicas)
	switch {
	case err != nil:
		return l, fmt.Errorf(
			"layout %q is not INDEX/NODES/RACKS/RANGES: write four numbers, such as 0/6/3/1000",
			text)
	case l.Nodes < 1 || l.Nodes > maxNodes || l.Ranges < 1 || l.Ranges > maxRanges:
		return l, fmt.Errorf("layout %q is out of bounds: give 1 to %d nodes and 1 to %d ranges",
			text, maxNodes, maxRanges)
	case l.Racks < 1 || l.Racks > l.Nodes:
		return l, fmt.Errorf("layout %q has %d racks: give between 1 and the number of nodes",
			text, l.Racks)
	case l.Index < 0 || l.Index >= l.Nodes:
		return l, fmt.Errorf("layout %q has no node %d: the index runs from 0 to %d",
			text, l.Index, l.Nodes-1)
	case l.Replicas != 3 && l.Replicas != 5:
		return l, fmt.Errorf("layout %q has %d replicas: give 3 or 5", text, l.Replicas)
	}
	return l, nil
}

func (l Layout) replicas() int { return cmp.Or(l.Replicas, usualReplicas) }

// Key is the first transactional key of the i-th range. The range before all others starts lower
// still.
func Key(i int) []byte { return fmt.Appendf(nil, "k%08d", i) }

// Name is the same on all nodes of one layout, and differs between layouts.
func (l Layout) Name() string {
	name := fmt.Sprintf("%d-%d-%d-%d-%d", l.Nodes, l.Racks, l.Ranges, l.RangeBytes, l.FillerBytes)
	if l.replicas() != usualReplicas {
		name += fmt.Sprintf("-%d", l.Replicas)
	}
	return name
}

// Node is this node's ID.
func (l Layout) Node() uint64 { return uint64(l.Index + 1) }

// Rack is this node's rack label.
func (l Layout) Rack() string { return fmt.Sprintf("r%d", l.Index%l.Racks+1) }

// HighestID is the highest ID that the layout uses. Nodes come first, then ranges, then replicas.
func (l Layout) HighestID() uint64 { return uint64(l.Nodes + l.Ranges*(1+l.replicas())) }

// ShareBytes is about how much the replicas on one node declare.
func (l Layout) ShareBytes() uint64 { return uint64(l.Ranges*l.replicas()/l.Nodes) * l.RangeBytes }

// Range is a range as laid out. The first of its replicas leads it.
type Range struct {
	Region *metapb.Region
	Bytes  uint64
}

// Share is the ranges that have a replica on this node, in order.
func (l Layout) Share() iter.Seq[Range] {
	return func(yield func(Range) bool) {
		sets := make([][][]int, l.Nodes)
		distances := rand.New(rand.NewPCG(0, 0)).Perm(l.Nodes)
		for leader := range sets {
			sets[leader] = l.holders(leader, distances)
		}
		for i := range l.Ranges {
			set := sets[i%l.Nodes][i/l.Nodes%patterns]
			if slices.Contains(set, l.Index) && !yield(l.rangeAt(i, set)) {
				return
			}
		}
	}
}

// holders returns the sets of nodes that hold one leader's ranges. distances is a permutation of
// the offsets from a node to the others. Every leader goes down that same list, and skips a node
// that would needlessly share a rack. So all nodes hold equally many replicas, and no partner is
// used twice while there are others, which would make it the bottleneck of a repair.
func (l Layout) holders(leader int, distances []int) (sets [][]int) {
	set := []int{leader}
	for next := 0; len(sets) < patterns; next++ {
		node := (leader + distances[next%l.Nodes]) % l.Nodes
		if !slices.ContainsFunc(set, func(held int) bool {
			return held == node || (len(set) < l.Racks && held%l.Racks == node%l.Racks)
		}) {
			set = append(set, node)
		}
		if len(set) == min(l.replicas(), l.Nodes) {
			sets = append(sets, set)
			set = []int{leader}
		}
	}
	return sets
}

func (l Layout) rangeAt(i int, holders []int) Range {
	// The epoch is above that of the Placeholder, which these ranges replace.
	region := &metapb.Region{
		Id:          uint64(l.Nodes + 1 + i),
		RegionEpoch: &metapb.RegionEpoch{Version: 2, ConfVer: 2},
	}
	if i > 0 {
		region.StartKey = keycodec.Encode(Key(i))
	}
	if i+1 < l.Ranges {
		region.EndKey = keycodec.Encode(Key(i + 1))
	}
	for j, node := range holders {
		id := l.Nodes + l.Ranges + 1 + i*l.replicas() + j
		region.Peers = append(region.Peers, &metapb.Peer{Id: uint64(id), StoreId: uint64(node + 1)})
	}
	spread := l.RangeBytes / 3
	return Range{region, l.RangeBytes - spread + rand.NewPCG(uint64(i), 1).Uint64()%(2*spread+1)}
}

// Placeholder is the single range that PD's protocol wants a cluster to start from. No replica of
// it ever exists.
func (l Layout) Placeholder() *metapb.Region {
	return &metapb.Region{
		Id:          uint64(l.Nodes + 1),
		RegionEpoch: &metapb.RegionEpoch{Version: 1, ConfVer: 1},
		Peers:       []*metapb.Peer{{Id: uint64(l.Nodes + l.Ranges + 1), StoreId: l.Node()}},
	}
}

// Filler yields a range's synthetic data, as raw keys and values that do not compress. Each value
// is valid only until the next is yielded.
func (l Layout) Filler(r Range) iter.Seq2[[]byte, []byte] {
	const valueBytes = 4096
	return func(yield func(key, value []byte) bool) {
		if l.FillerBytes <= 0 {
			return
		}
		first := Key(int(r.Region.Id) - l.Nodes - 1)
		noise := rand.NewChaCha8([32]byte(append(slices.Clone(first), make([]byte, 32)...)))
		value := make([]byte, valueBytes)
		for done := 0; done < l.FillerBytes; done += valueBytes {
			value = value[:min(valueBytes, l.FillerBytes-done)]
			_, _ = noise.Read(value)
			if !yield(
				keycodec.Encode(fmt.Appendf(slices.Clip(first), "~filler%09d", done)), value,
			) {
				return
			}
		}
	}
}
