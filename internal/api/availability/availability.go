// Package availability judges whether clients can use a range, from what storage nodes report.
//
// The obvious test is whether the coordinator hears the range's nodes, and it is wrong both ways.
// Nodes that send heartbeats may be unable to reach each other, or may be waiting for a peer to
// verify their disks after a reboot. Nodes that are silent may be serving their clients, and be cut
// off only from the coordinator. So each of the two definite answers needs its own evidence:
//
//   - A range is served if its leader reports that a majority of its voters has recently followed
//     it.
//   - A range is unavailable if no voter could gather a majority, even assuming that every node and
//     link about which nothing is known is working.
//   - Otherwise its availability is unknown.
//
// The result is shown to operators and drives alerts. No decision about data depends on it.
// journal/status.md has the measurements, and the options that were rejected.
package availability

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// MaxEvidenceAge is the longest time from a follower's answer to its leader until we last use
	// that answer to call the range served.
	MaxEvidenceAge = protocol.QuorumWindow + placement.EvidenceLifetime
	// usualVoters is how many voters a range can have before assessing it allocates memory.
	usualVoters = 5
	// probeTimeout is how long we wait for a silent node's machine to refuse a connection.
	probeTimeout = 200 * time.Millisecond
)

// Availability says whether clients can use something.
type Availability string

// Served and Unavailable each need evidence. Unknown is the answer without any.
const (
	Served      Availability = "served"
	Unavailable Availability = "unavailable"
	Unknown     Availability = "unknown"
)

// Nodes is a snapshot of what is known about every storage node, against which ranges are assessed.
type Nodes map[rangemap.NodeID]Node

// Node is what is known about one storage node.
type Node struct {
	State    planner.Cause
	Replicas int
	// rack numbers the node's rack. Nodes without a rack label all share one number, because
	// nothing shows that they fail independently.
	rack int
	// machine numbers the node's machine, or is 0 if that is not known.
	machine  int
	zoneName string
	zone     zoneNumber
	addr     string
	Evidence placement.Evidence
	// stopped means that the process is known not to run. See FindStopped.
	stopped bool
	// lacksRoutes means that the leader gives out the route of none of this node's ranges until
	// that range has reported, as after a recovery. No new gateway can use it meanwhile.
	lacksRoutes bool
}

func has[ID ~uint64](sorted []uint64, id ID) bool {
	_, found := slices.BinarySearch(sorted, uint64(id))
	return found
}

// reporting says whether the coordinator has a recent report of the ranges that the node serves.
func (p Node) reporting() bool { return p.Evidence.Serving != nil }

// cannotHear says whether the node has reported that it hears nothing from a peer.
func (p Node) cannotHear(peer rangemap.NodeID) bool {
	return p.reporting() && has(p.Evidence.Unheard, peer)
}

// takesNoPartIn says whether the node is known not to vote in a range: it is gone, or it is waiting
// for its disk to be verified.
func (p Node) takesNoPartIn(r rangemap.RangeID) bool {
	gone := p.stopped || p.State == planner.Lost || p.State == planner.Removed
	return gone || (p.reporting() && has(p.Evidence.Waiting, r))
}

// SameAs says whether two snapshots of a node agree on its state, place, links and waits. It
// ignores the list of served ranges, which changes all the time in a healthy cluster.
func (p Node) SameAs(q Node) bool {
	if p.State != q.State || p.rack != q.rack || p.zone != q.zone ||
		p.machine != q.machine || p.lacksRoutes != q.lacksRoutes {
		return false
	}
	if !p.reporting() || !q.reporting() {
		return p.reporting() == q.reporting()
	}
	return p.Evidence.JustBack == q.Evidence.JustBack &&
		slices.Equal(p.Evidence.Unheard, q.Evidence.Unheard) &&
		slices.Equal(p.Evidence.Waiting, q.Evidence.Waiting)
}

// ReplicasOnWorse bounds the number of ranges whose assessment against an earlier snapshot has
// become too favourable. It counts the replicas of the nodes that are worse off. A link that has
// failed matters only to the ranges on both of its ends, so it is enough to count one end.
func (nodes Nodes) ReplicasOnWorse(earlier Nodes) (replicas int) {
	isWorse := map[rangemap.NodeID]bool{}
	for id, now := range nodes {
		isWorse[id] = now.isWorseThan(earlier[id])
	}
	deaf := map[rangemap.NodeID]bool{}
	unheard := map[rangemap.NodeID]bool{}
	for id, now := range nodes {
		if isWorse[id] {
			replicas += now.Replicas
		} else if now.reporting() {
			for _, each := range now.Evidence.Unheard {
				if peer := rangemap.NodeID(each); !earlier[id].cannotHear(peer) && !isWorse[peer] {
					deaf[id] = true
					unheard[peer] = true
				}
			}
		}
	}
	return replicas + min(nodes.replicasOn(deaf), nodes.replicasOn(unheard))
}

func (nodes Nodes) replicasOn(some map[rangemap.NodeID]bool) (replicas int) {
	for id := range some {
		replicas += nodes[id].Replicas
	}
	return replicas
}

// isWorseThan leaves out the node's links.
func (p Node) isWorseThan(then Node) bool {
	if p.State != then.State && IsAway(p.State) {
		return true
	}
	if !p.reporting() {
		return then.reporting()
	}
	return len(p.Evidence.Waiting) > 0 &&
		(!then.reporting() || !slices.Equal(p.Evidence.Waiting, then.Evidence.Waiting))
}

// NodesOf takes a snapshot of every storage node. Call it only from within Leader.Inspect.
func NodesOf(
	leader *placement.Leader, v *rangemap.Map, p *planner.Planner, now time.Duration,
) Nodes {
	nodes := Nodes{}
	racks := map[outage.Place]int{}
	machines := map[string]int{"": 0}
	zones := zoneNumbers{}
	lacksRoutes := !leader.HasLatestRoutes()
	for _, n := range v.Nodes() {
		// The nodes of a zone that have no rack may all share one, but no rack spans two zones.
		rack := outage.RackOf(n.Labels["zone"], n.Labels["rack"])
		if racks[rack] == 0 {
			racks[rack] = len(racks) + 1
		}
		machine := label.MachineOf(n.Labels)
		if _, isNumbered := machines[machine]; !isNumbered {
			machines[machine] = len(machines)
		}
		nodes[n.ID] = Node{
			State:    StateOf(leader, n, p, now),
			Replicas: n.Totals.Replicas,
			rack:     racks[rack],
			machine:  machines[machine],
			zoneName: n.Labels["zone"],
			zone:     zones.of(n.Labels["zone"]),
			addr:     n.Addr,
			Evidence: leader.Evidence(n.ID),

			lacksRoutes: lacksRoutes,
		}
	}
	return nodes
}

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, addr string) (net.Conn, error)

// FindStopped marks the nodes whose processes are known not to run. It dials each node that neither
// the coordinator nor some peer hears, and takes a refused connection as proof. A refusal without
// the peer's report would not be enough, since it could come from a firewall in front of the
// coordinator. A timeout proves nothing.
func (nodes Nodes) FindStopped(ctx context.Context, dial DialFunc) {
	suspects := map[rangemap.NodeID]*bool{}
	for _, peer := range nodes {
		if !peer.reporting() {
			continue
		}
		for _, id := range peer.Evidence.Unheard {
			if n, known := nodes[rangemap.NodeID(id)]; known && !n.reporting() {
				suspects[rangemap.NodeID(id)] = new(bool)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for id, refused := range suspects {
		probes.Go(func() {
			conn, err := dial(ctx, nodes[id].addr)
			if err == nil {
				conn.Close()
			}
			*refused = errors.Is(err, syscall.ECONNREFUSED)
		})
	}
	probes.Wait()
	for id, refused := range suspects {
		n := nodes[id]
		n.stopped = *refused
		nodes[id] = n
	}
}

// Assessment says whether one range is served, and which further failures it would survive.
type Assessment struct {
	Availability Availability
	// unchecked means that the availability is unknown only because the range's leader is on a node
	// that never reports it, such as a TiKV node. Nothing suggests a fault.
	unchecked bool
	// spare is how many more voters the range is known to be able to lose.
	spare int
	// inOneRack is the largest number of its dependable voters that share a rack.
	inOneRack int
	// onOneMachine means that it has several voters, and that most of them share a machine.
	onOneMachine bool
	// needs has the zones whose loss might stop it. It is empty unless the range is served.
	needs zoneSet
	// Short means that at least one of its voters is down, behind or out of touch.
	Short bool
}

// voter is a replica that has a vote, with what is known of its node.
type voter struct {
	id rangemap.NodeID
	Node
	// healthy means that nothing is known to be wrong with the replica. A replica that is far
	// behind is not healthy: it can still vote, but writes would stall until it had caught up.
	healthy bool
	// dependable is set by countDependable.
	dependable bool
}

// linked says that neither voter has reported that it does not hear the other.
func linked(a, b *voter) bool { return !a.cannotHear(b.id) && !b.cannotHear(a.id) }

// Assess judges one range. It runs for each of up to millions of ranges, so it should not allocate.
func (nodes Nodes) Assess(r *rangemap.Range) Assessment {
	voters := make([]voter, 0, usualVoters)
	healthy := 0
	for _, replica := range r.Replicas {
		if replica.Learner {
			continue
		}
		v := voter{id: replica.Node, Node: nodes[replica.Node]}
		v.healthy = !replica.Down() && !replica.Pending && !IsAway(v.State) &&
			!v.takesNoPartIn(r.ID)
		if v.healthy {
			healthy++
		}
		voters = append(voters, v)
	}
	majority := len(voters)/2 + 1
	s := Assessment{Availability: Unknown, Short: healthy < len(voters)}
	s.onOneMachine = majority > 1 && mostOnOneMachine(voters) >= majority
	switch {
	case !r.Fresh && isServed(r, voters) && voters[0].lacksRoutes:
		// Only the gateways that still have its route can use it.
	case isServed(r, voters):
		s.Availability = Served
	case !mayElect(r, voters):
		s.Availability = Unavailable
	default:
		leader := nodes[r.Leader]
		looksSound := r.Fresh && !IsAway(leader.State) && healthy >= majority
		s.unchecked = leader.Evidence.Unsupported && looksSound
	}
	// Replicas' health is not replicated to followers, so we know it only if the range has reported
	// to this leader, which is what Fresh means.
	if s.Availability == Served && r.Fresh {
		dependable, inOneRack := countDependable(voters)
		s.spare = max(dependable-majority, 0)
		s.inOneRack = inOneRack
		s.needs = neededZones(voters, dependable-majority)
	}
	return s
}

// mostOnOneMachine is the largest number of voters that are known to share a machine.
func mostOnOneMachine(voters []voter) (most int) {
	for i := range voters {
		together := 1
		for j := range i {
			if voters[i].machine != 0 && voters[i].machine == voters[j].machine {
				together++
			}
		}
		most = max(most, together)
	}
	return most
}

// isServed says whether there is evidence that a majority has recently followed the range's leader.
func isServed(r *rangemap.Range, voters []voter) bool {
	for _, v := range voters {
		if v.id != r.Leader || !v.reporting() {
			continue
		}
		// A range that has just split, changed a replica or elected a leader sends its own report
		// before its node's next list of served ranges includes it. That report is evidence too,
		// because the range could not have made the change without a majority.
		justChanged := r.Fresh && r.Stamp > v.Evidence.Stamp
		if justChanged || has(v.Evidence.Served, r.ID) {
			return true
		}
	}
	// The range may have a new leader whose report is still queued, so accept any voter's list.
	return slices.ContainsFunc(voters, func(v voter) bool {
		return v.reporting() && has(v.Evidence.Served, r.ID)
	})
}

// mayElect says whether some voter could gather a majority, assuming that every node and link about
// which nothing is known is working.
func mayElect(r *rangemap.Range, voters []voter) bool {
	needed := len(voters)/2 + 1
	if len(voters) >= 4 && len(voters)%2 == 0 {
		// The range may be in joint consensus, where two of its four voters can be enough.
		needed--
	}
	for i := range voters {
		reached := 0
		for j := range voters {
			mayHaveHealed := voters[i].Evidence.JustBack || voters[j].Evidence.JustBack
			if !voters[j].takesNoPartIn(r.ID) && (mayHaveHealed || linked(&voters[i], &voters[j])) {
				reached++
			}
		}
		// A node that waits for verification may be a clone, whose original still runs on the far
		// side of a partition. A voter that we do not hear may be on that side too, and may be
		// getting the original's vote.
		waits := func(v voter) bool { return v.reporting() && has(v.Evidence.Waiting, r.ID) }
		if !voters[i].reporting() && slices.ContainsFunc(voters, waits) {
			reached++
		}
		if !voters[i].takesNoPartIn(r.ID) && reached >= needed {
			return true
		}
	}
	return false
}

// countDependable counts healthy, reporting voters that all hear each other, so that any majority
// of them could go on without the rest. It also returns the largest number of them that share a
// rack. The choice is greedy, so it may count too few, but never too many.
func countDependable(voters []voter) (count, inOneRack int) {
	chosen := make([]int, 0, usualVoters)
	for i := range voters {
		v := &voters[i]
		dependable := v.healthy && v.reporting()
		together := 1
		for _, j := range chosen {
			earlier := &voters[j]
			dependable = dependable && linked(v, earlier)
			if earlier.rack == v.rack {
				together++
			}
		}
		v.dependable = dependable
		if dependable {
			chosen = append(chosen, i)
			inOneRack = max(inOneRack, together)
		}
	}
	return len(chosen), inOneRack
}

// Apart lists the nodes that report to the coordinator, but that another reporting node cannot
// hear. They show a partition between storage nodes.
func (nodes Nodes) Apart() []rangemap.NodeID {
	unheard := map[rangemap.NodeID]bool{}
	for _, n := range nodes {
		if !n.reporting() {
			continue
		}
		for _, id := range n.Evidence.Unheard {
			if nodes[rangemap.NodeID(id)].reporting() {
				unheard[rangemap.NodeID(id)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(unheard))
}

// IsRackBound says whether the loss of one rack might stop the range.
func (s Assessment) IsRackBound() bool { return s.spare == 0 || s.inOneRack > s.spare }

// SeemsServed is true of a range that is served, and of one that shows no fault on nodes that never
// report evidence. The usual case takes a third of the time of an assessment.
func (nodes Nodes) SeemsServed(r *rangemap.Range) bool {
	replica, isLed := r.On(r.Leader)
	if lists := nodes[r.Leader].Evidence.Serving; isLed && !replica.Learner && r.Fresh {
		if lists != nil && has(lists.Served, r.ID) {
			return true
		}
	}
	assessed := nodes.Assess(r)
	return assessed.Availability == Served || assessed.unchecked
}
