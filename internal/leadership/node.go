// Package leadership decides which member may hand out timestamps: Raft, the lease, witnesses, and the
// return of a member whose disk may be old. It is a core: events and the time go in, a Ready comes out,
// and it touches no socket, file, goroutine or clock.
package leadership

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerline/meridian/internal/oracle"
)

// ErrNotLeader carries the words that PD's clients look for.
var ErrNotLeader = errors.New("not leader")

// Config is a member's command line.
type Config struct {
	Name  string
	Peers Members
	// LeaseOnly serves without witnesses, which is right only while this member's steady clock runs.
	LeaseOnly bool
	// Networked says that other machines can reach this member.
	Networked bool
	// SharedCluster is one that the machine remembers this member sharing with others, or 0. If so, it founds none alone.
	SharedCluster uint64
	// Seed must differ at every start.
	Seed uint64
}

// Time is a reading of both of the host's clocks.
type Time struct {
	Now        time.Duration
	WallMillis int64
}

// Ready is what the shell must do, in the order of the fields.
type Ready struct {
	// Stance must be visible to doors before any message leaves: a vote may not precede its term.
	Stance *Stance
	// Write is the only one in flight until Stored is called.
	Write    *Write
	Messages []Message
	// Applied are the tickets of this term's commands that have taken effect.
	Applied []uint64
	// Err says why this member must stop for good.
	Err error
}

// Node is one member. It is not safe for concurrent use.
type Node struct {
	config Config
	self   Member
	id     ID
	random *rand.Rand
	// incarnation names this start of the process. A reply addressed to another was meant for a member
	// that may have remembered more.
	incarnation uint64
	Time

	standing Standing
	// rejoin is nil once the member is Current. Until then raft is nil, so it can neither vote nor acknowledge.
	rejoin *rejoin
	raft   *raft.RawNode
	log    memoryLog
	state  State
	ballot Ballot
	disk   disk

	peers    []*peer
	election election
	// reign is nil unless Raft has made this member the leader.
	reign *reign
	clock oracle.Clock

	startedAt, nextBeat time.Duration
	// shakyUntil follows a start or a long pause, and lets steadier members win elections.
	shakyUntil time.Duration
	retiring   bool
	// firstRefused and lastRefused span a run of refusals from a leader.
	firstRefused, lastRefused time.Duration

	ready  Ready
	stance *Stance
}

const (
	beatEvery = 10 * time.Millisecond
	// quorumBeats is when a leader that hears no majority steps down, and when a handover is given up.
	quorumBeats = 40
	// longPause marks a member as shaky for shakyFor.
	longPause = 200 * time.Millisecond
	shakyFor  = 5 * time.Second
)

// New starts a member from its disk. The standing comes from Log.Standing; if it is Current, the shell has
// synced the log and moved the mark to its stamp.
func New(t Time, config Config, log Log, standing Standing) (*Node, error) {
	self, listed := config.Peers.Find(IDOf(config.Name))
	if !listed {
		return nil, fmt.Errorf("--name %s is not in --peers %s: list every member, this one too", config.Name, config.Peers)
	}
	n := &Node{
		config: config, self: self, id: self.ID(), Time: t, standing: standing,
		random: rand.New(rand.NewPCG(config.Seed, uint64(self.ID()))), startedAt: t.Now, shakyUntil: t.Now + shakyFor,
		ballot: log.Ballot,
	}
	n.incarnation = n.random.Uint64() | 1
	if log.founded() {
		n.state = log.StateAt(log.Commit)
		if err := checkList(config.Peers.String(), log.Last()); err != nil {
			return nil, err
		}
	}
	if standing == Current {
		n.startRaft(log)
	} else {
		n.startRejoin(log)
	}
	n.Tick(t)
	return n, nil
}

func checkList(list string, state State) error {
	if slices.Contains(state.Lists, list) {
		return nil
	}
	return fmt.Errorf("peer lists disagree: --peers is %s, but cluster %d is %s: correct --peers and --data, or use `meridian member add`",
		list, state.Cluster, state.Members)
}

// Tick lets time pass. Call it at Wake, or earlier.
func (n *Node) Tick(t Time) {
	n.advance(t)
	if n.Now >= n.nextBeat {
		n.nextBeat = n.Now + beatEvery
		if n.reign != nil {
			n.raft.Tick() // Followers are never ticked: election.go keeps their timers.
			n.lead()
		}
		n.greetPeers()
	}
	n.settle()
}

// Wake is when Tick is next needed.
func (n *Node) Wake() time.Duration {
	if e := n.election; e.suspecting && e.campaignAt > n.Now {
		return min(n.nextBeat, e.campaignAt)
	}
	return n.nextBeat
}

// advance does not hold this process's own pauses against its peers.
func (n *Node) advance(t Time) {
	if pause := t.Now - n.Now - beatEvery; pause > beatEvery {
		n.election.heardLeader += pause
		for _, p := range n.peers {
			p.excused += pause
		}
		if pause > longPause {
			n.shakyUntil = t.Now + shakyFor
		}
	}
	n.Time = t
}

// settle runs everything that the last event has made possible.
func (n *Node) settle() {
	if n.raft == nil {
		n.weighEvidence()
		return
	}
	n.drainRaft()
	n.watchLeader()
	n.open()
	n.drainRaft()
}

// Ready collects what the events so far ask for. Messages stay valid until the next call.
func (n *Node) Ready() Ready {
	ready := n.ready
	n.ready = Ready{Err: ready.Err}
	ready.Write = n.nextWrite()
	ready.Stance = n.takeStance()
	return ready
}

// State is the log as applied here.
func (n *Node) State() State { return n.state }

func (n *Node) majority() int { return majorityOf(len(n.state.Members.Voters())) }

func (n *Node) jitter(upTo time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(upTo)))
}
