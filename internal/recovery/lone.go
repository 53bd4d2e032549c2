package recovery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/pdext"
)

// A recovery must start above every timestamp that a storage node holds, and timestamps can never
// be taken back. So a storage node that claims a write in the far future could push the cluster's
// time there for good. This file bounds how far the thief of a storage node's certificate can do
// that. The thief can answer at any number of addresses, so under TLS all the nodes with one
// certificate count as one clock. The thief can also store an invented timestamp on the honest
// replicas of a range that it leads, so several nodes that agree on a write prove nothing. Without
// TLS anyone is an admin anyway, and the bounds only guard against accidents.

const (
	// loneMillis is how far one storage node's word alone may move the floor for time, without TLS.
	// It allows for clocks that were an hour ahead, and for timestamps that were ahead of those, as
	// they are after every restart of the group.
	loneMillis = 3600*1000 + marginMillis
	// securedMillis is how far storage nodes may move the floor under TLS. If a true write is
	// further ahead of the wall clocks, those are too far behind for the floor to be safe anyway.
	securedMillis = 60 * 1000
)

// nodeKey is the same for all the addresses at which one storage node has answered.
type nodeKey struct {
	holder        string
	cluster, node uint64
	// addr is set only for a node that has joined a cluster, and does not tell its ID.
	addr string
}

// keyOf takes an address that has answered. Nothing but a certificate tells apart the nodes that
// have never joined a cluster, so those count as one.
func (s Survey) keyOf(addr string) nodeKey {
	n := s.Nodes[addr]
	key := nodeKey{holder: s.Holders[addr], cluster: n.Cluster, node: n.Node}
	if n.Cluster != 0 && n.Node == 0 {
		key.addr = addr
	}
	return key
}

// nodeClocks returns one wall clock for each certificate, or without TLS for each storage node.
func (s Survey) nodeClocks() (walls []int64) {
	byWitness := map[nodeKey][]int64{}
	for addr, n := range s.Nodes {
		if n == nil {
			continue
		}
		witness := s.keyOf(addr)
		if witness.holder != "" {
			witness = nodeKey{holder: witness.holder}
		}
		byWitness[witness] = append(byWitness[witness], n.WallMillis)
	}
	for _, clocks := range byWitness {
		walls = append(walls, agreedMillis(clocks))
	}
	return walls
}

// checkTwoClocks fails if, under TLS, there are only two wall clocks and they disagree. The later
// would be believed, so one certificate alone could decide the time.
func (s Survey) checkTwoClocks(walls []int64) error {
	if len(s.Holders) == 0 || len(walls) != 2 {
		return nil
	}
	earlier := slices.Min(walls)
	later := slices.Max(walls)
	if later <= earlier+securedMillis {
		return nil
	}
	addrs := slices.Sorted(maps.Keys(s.Holders))
	return fmt.Errorf("this machine's clock and that of the storage nodes at %s disagree, "+
		"one saying %s and the other %s: set the one that is wrong, "+
		"or start nodes that have other certificates%s",
		list(addrs), formatMillis(earlier), formatMillis(later), s.ifItLies(addrs...))
}

func formatMillis(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339) }

// withoutPlantedWrites returns the nodes' answers, but for the writes that would stop the command
// and that the oracle or the roll of most keepers denies. That needs an operator who has named a
// thief, since the oracle also denies true writes once an earlier restore has set it back, and so
// does a roll that is not the last.
func (s Survey) withoutPlantedWrites(
	p *Plan, call rollCall, knownMillis int64,
) map[string]*pdext.RecoveryInfo {
	nodes := maps.Clone(s.Nodes)
	var victims []string
	for _, addr := range slices.Sorted(maps.Keys(s.Holders)) {
		n := *nodes[addr]
		isAhead := timestamp.Timestamp(n.Timestamp).Millis() > knownMillis+securedMillis
		isDenied := (n.Issued != 0 || call.mayBoundTime()) && n.Issued < n.Timestamp
		if len(s.Ignored) > 0 && isAhead && isDenied {
			n.Timestamp = n.Issued
			nodes[addr] = &n
			victims = append(victims, addr)
		}
	}
	if len(victims) > 0 {
		p.caveat("The storage nodes at %s hold a write that is later than the time that the old "+
			"group gave afterwards. It was taken for a thief's, and left out.", list(victims))
	}
	return nodes
}

// checkWrites fails if storage nodes claim writes that are too far ahead of knownMillis.
func (s Survey) checkWrites(cluster uint64, knownMillis int64) error {
	if len(s.Holders) == 0 {
		return s.checkLoneTimestamp(cluster, knownMillis)
	}
	var ahead []string
	var highestMillis int64
	for _, addr := range slices.Sorted(maps.Keys(s.Holders)) {
		n := s.Nodes[addr]
		millis := timestamp.Timestamp(n.Timestamp).Millis()
		absurd := millis >= knownMillis+absurdMillis // The plan leaves that out, and says so.
		if n.Cluster == cluster && millis > knownMillis+securedMillis && !absurd {
			ahead = append(ahead, addr)
			highestMillis = max(highestMillis, millis)
		}
	}
	if len(ahead) == 0 {
		return nil
	}
	return fmt.Errorf("each storage node at %s claims a write that no clock and no log "+
		"comes near, "+
		"the latest at %s: if that time is right, set the clocks, and otherwise stop those nodes "+
		"until this command has run. They may be honest, since a thief can store such a write "+
		"on the other replicas of its ranges%s",
		list(ahead), formatMillis(highestMillis), s.ifItLies(ahead...))
}

// checkLoneTimestamp fails if one storage node claims a write far ahead of knownMillis and of every
// other node's writes. If the claim is false, believing it moves time ahead for good. If it is
// true, leaving it out makes timestamps go back. Nothing in the survey tells which. But a true
// write has a second replica, so the operator can settle it by starting that one, or by stopping
// this one.
func (s Survey) checkLoneTimestamp(cluster uint64, knownMillis int64) error {
	var highestAddr string
	highestMillis := knownMillis
	secondMillis := knownMillis
	counted := map[nodeKey]bool{}
	for addr, n := range s.Nodes {
		if n == nil || n.Cluster != cluster || counted[s.keyOf(addr)] {
			continue
		}
		counted[s.keyOf(addr)] = true
		millis := timestamp.Timestamp(n.Timestamp).Millis()
		if millis >= knownMillis+absurdMillis {
			continue // The plan leaves such a claim out, and says so.
		}
		secondMillis = max(secondMillis, min(millis, highestMillis))
		if millis > highestMillis {
			highestAddr = addr
			highestMillis = millis
		}
	}
	if highestMillis-secondMillis <= loneMillis {
		return nil
	}
	return fmt.Errorf("the storage node at %s claims a write at %s, which no clock and no other "+
		"node comes near: if that time is right, set the clocks or start the nodes that share "+
		"its ranges, and otherwise stop that node",
		highestAddr, formatMillis(highestMillis))
}
