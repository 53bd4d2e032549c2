package leadership

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/lease"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// ErrNotLeader is returned by a member that does not lead. PD's clients look for these exact words.
var ErrNotLeader = errors.New("not leader")

// Config is a member's command line.
type Config struct {
	Name  string
	Peers Members
	Zone  zone.Name
	// Seed is the source of all of the node's randomness. It must differ at every start, since
	// voter IDs and stamps are drawn from it.
	Seed uint64
	// Release is the program's version, and MaxFormatLevel the newest format that it reads.
	Release        string
	MaxFormatLevel int
	// OldestPeerLevel is the format that another member must read, or it is not heard.
	OldestPeerLevel int
}

// Time is a reading of both of the host's clocks.
type Time struct {
	// Now is the monotonic clock. WallMillis is the wall clock, in Unix milliseconds.
	Now        time.Duration
	WallMillis int64
}

// Ready is what the shell must do after an event, in the order of the fields.
type Ready struct {
	// ServingState must be visible to frontends before any message leaves. Otherwise this member
	// could vote in a new term while its poll replies still name the old one, and so help a deposed
	// leader through a quorum check.
	ServingState *quorum.ServingState
	// Write, if set, must be made durable. No other write is asked for until Stored is called.
	Write    *Write
	Messages []Message
	// Applied are the IDs of the commands that this member proposed in its present term as leader,
	// and that have now been committed and applied.
	Applied []uint64
	// Refused are commands that were accepted in that term, and will not be proposed after all.
	Refused []Refusal
	// SteppedMillis, if set, is for the log. This member led with a clock that was so far behind
	// the others' that it has ended its term.
	SteppedMillis int64
	// Err says why this member must stop for good.
	Err error
}

// Refusal says why a command has been given up.
type Refusal struct {
	CommandID uint64
	Err       error
}

// Node is the state machine of one member. It is not safe for concurrent use.
type Node struct {
	config Config
	self   Member
	id     ID
	// list is --peers as text.
	list   string
	random *rand.Rand
	// incarnation is a random number that names this start of the process. Messages addressed to
	// another incarnation are not acted on, since they were meant for a process that may have
	// remembered more. A rejoining process draws a new incarnation with each fresh voter ID.
	incarnation uint64
	Time

	diskState DiskState
	// Exactly one of rejoin and raft is set. Until the disk is Verified, raft is nil, so the member
	// can neither vote nor acknowledge entries.
	rejoin    *rejoin
	raft      *raft.RawNode
	log       memoryLog
	state     State
	hardState HardState
	writes    writeQueue

	// restoring is set only while Raft is given a snapshot that was fetched.
	restoring *State

	// These parts have their own state and rules. Each is given pointers to what it may read of the
	// rest (New), so a Node must not be copied.
	peers     peerTable
	health    health
	contacts  contacts
	transfers transfers
	horizon   horizonWatch

	election election
	detector detector
	// answering is set only while a message is taken that came by a detour.
	answering detour
	// leading is nil unless Raft has made this member the leader.
	leading *leaderState
	// lease is this voter ID's part in the timestamp lease. It does nothing while rejoining.
	lease      *lease.Member
	eras       eraEntries
	takeover   takeover
	leaseMoves uint64
	// passedMillis is a time that no later timestamp is below (notePassedTime).
	passedMillis int64
	// rollDeadline is zero until this process has learnt one in its generation (deadline.go).
	rollDeadline time.Duration
	// clock is the group's clock, which the physical part of timestamps follows.
	clock oracle.Clock
	lone  loneClock
	// supportEnd is when this member's poll replies stop counting for another member's grants
	// (timekeeping.go). They do not count before this process has heard a leader.
	supportEnd time.Duration
	// lastLed is the latest message that this member has heard from a leader (putback.go).
	lastLed leadersMessage
	// inherited is when this process's predecessor last wrote the disk, if it has kept that one's
	// voter ID (contact.go).
	inherited Moment
	knows     knowledge
	// floor is a timestamp above which this process starts as leader, whatever the log says.
	floor timestamp.Timestamp
	// regrouped says that this process has agreed to a regrouping, and applied no ceiling since.
	regrouped bool

	startedAt, nextTick time.Duration
	// Until wakingUntil, this process is reading what has piled up during a long pause.
	wakingUntil time.Duration
	// proposeAt is the earliest time at which to propose a regrouping, after one that met a rival.
	proposeAt time.Duration
	// wokeAt is when the last long pause ended, or zero. If this member begins to serve before
	// the group's clock has made up for a pause, it is that moment. A leader that has made up
	// for it sets it to zero again (settlePause).
	wokeAt time.Duration
	// listUnknownSince is when the member, though caught up, first did not find its --peers in the
	// log. It is zero at all other times.
	listUnknownSince time.Duration
	// isListAccepted says that it has found it there.
	isListAccepted bool
	refusals       refusals

	ready        Ready
	servingState *quorum.ServingState
}

const (
	tickEvery = 10 * time.Millisecond
	// A group that has handed out no timestamp for idleAfter ticks only every idleTickEvery, to
	// save CPU. The first request after that polls the leader, and so finds a failure as fast as
	// ever.
	idleAfter     = time.Second
	idleTickEvery = 100 * time.Millisecond
	// idleRaiseEvery is how often an idle leader raises the ceiling, which runs 3 s ahead of the
	// clock.
	idleRaiseEvery = time.Second
	// After quorumTicks a leader that has heard no majority steps down (Raft's CheckQuorum), and a
	// handover that has not completed is given up.
	quorumTicks = 40
	// A gap in the monotonic clock of over longPause may be a jump of that clock and not a pause.
	// It is left out of the group's clock until a majority of the wall clocks confirms it.
	longPause = 200 * time.Millisecond
	// unsettledFor is how long a member that has started or paused lets steadier ones win
	// elections.
	unsettledFor = 5 * time.Second
)

// New starts a member from its disk. The diskState comes from Log.DiskState. If it is Verified, the
// shell must have synced the log, and moved the rollback marker to its stamp.
func New(t Time, config Config, log Log, diskState DiskState) (*Node, error) {
	self, listed := config.Peers.Find(IDOf(config.Name))
	if !listed {
		return nil, fmt.Errorf("--name %s is not in --peers %s: list every member, this one too",
			config.Name, config.Peers)
	}
	config.MaxFormatLevel = max(config.MaxFormatLevel, firstFormatLevel)
	if err := log.Last().CheckFormat(config.MaxFormatLevel); err != nil {
		return nil, fmt.Errorf("the log of member %s %w", config.Name, err)
	}
	n := &Node{
		config:    config,
		self:      self,
		id:        self.ID(),
		Time:      t,
		diskState: diskState,
		random:    rand.New(rand.NewPCG(config.Seed, uint64(self.ID()))),
		startedAt: t.Now,
		hardState: log.HardState,
		list:      config.Peers.String(),
	}
	n.peers = peerTable{
		Time: &n.Time, state: &n.state, config: config, self: self, id: n.id, list: n.list,
	}
	n.health = health{
		Time: &n.Time, state: &n.state, peers: &n.peers, writes: &n.writes,
		zone: config.Zone, unsettledUntil: t.Now + unsettledFor,
	}
	n.contacts = contacts{Time: &n.Time, peers: &n.peers, knows: &n.knows}
	n.transfers = transfers{Time: &n.Time, peers: &n.peers, host: n}
	n.horizon = horizonWatch{state: &n.state}
	n.incarnation = n.drawID()
	n.detector = newDetector(t.Now)
	if log.founded() {
		n.state = log.StateAt(log.Commit)
		err := checkAddrs(config.Peers, log.Last())
		if err != nil {
			return nil, err
		}
	}
	if log.Promised > n.state.Generation {
		// A recovery has ended the generation of this log, so the log's state no longer counts.
		members := n.peers.members()
		n.state = State{Cluster: log.Base.Cluster, Generation: log.Promised, Members: members}
	}
	if diskState == Verified {
		n.inherited = log.Written
		n.startRaft(log)
		n.lease.Abstain()
	} else {
		n.startRejoin(log)
	}
	n.Tick(t)
	return n, nil
}

// Tick lets time pass. Call it at the time that Wake returns, or earlier.
func (n *Node) Tick(t Time) {
	n.advanceTime(t)
	if n.Now >= n.nextTick {
		n.nextTick = n.Now + tickEvery
		if n.leading != nil {
			n.updateIdleness()
		}
		if n.idle() && !n.holdsApart() {
			n.nextTick = n.Now + idleTickEvery
		}
		n.raiseLimit()
		n.judgeSlowness()
		votes := n.raft != nil && n.peers.hasVote(n.hardState.Voter)
		n.health.judgeVoters(votes || n.hearsLeader())
		if n.leading != nil {
			n.tickRaft() // Followers are never ticked: election.go keeps their timers.
			n.leaderTick()
			n.judgeClocks()
		}
		n.pingPeers()
		n.transfers.tend()
		n.checkPeersFlag()
	}
	n.react()
}

// idle says whether the leader, as far as this member knows, ticks only every idleTickEvery.
func (n *Node) idle() bool {
	if n.leading != nil {
		return n.leading.idle
	}
	leader := n.leaderPeer()
	return leader != nil && leader.last.Idle
}

// Wake is the time on the monotonic clock at which Tick is next needed.
func (n *Node) Wake() time.Duration {
	wake := min(n.nextTick, n.leaseWake())
	if e := n.election; e.suspecting && e.campaignAt > n.Now {
		wake = min(wake, e.campaignAt)
	}
	if n.raft != nil && n.detector.isTiming() && !n.suspectsGranter() {
		wake = min(wake, n.detector.lookedAt+probeEvery)
	}
	return wake
}

// advanceTime sets the node's time. If this process has overslept its tick, it could not hear its
// peers meanwhile, so that pause is not counted as their silence.
func (n *Node) advanceTime(t Time) {
	if pause := t.Now - max(n.Now, n.nextTick); pause > tickEvery {
		n.election.heardLeader += pause
		n.detector.doubt.paused += pause
		n.takeover.heardAt += pause
		n.writes.paused += pause
		if n.takeover.returnAt != 0 {
			n.takeover.returnAt = t.Now + returnAfter
		}
		for _, p := range n.peers.all {
			p.excused += pause
		}
		if pause > maxSlack {
			n.health.unsettledUntil = t.Now + unsettledFor
		}
		if pause > maxGap {
			n.contacts.paused += pause
		} else if pause > longPause {
			n.contacts.nap = nap{max(pause, n.contacts.napped()), t.Now}
			n.contacts.allNaps += pause
		}
		if pause > longPause {
			n.clock.Skip(pause)
			n.supportEnd = 0 // Its replies now tell a wrong time (quorum/putback.go).
			n.contacts.unsureUntil = t.Now
			n.wokeAt = t.Now
			n.wakingUntil = t.Now + upWithin
		}
	}
	n.Time = t
	n.noteSolitude()
}

// react takes every step that the last event has made possible. Each event ends with it.
func (n *Node) react() {
	assertInvariants(n)
	if n.raft == nil {
		n.regroup()
		return
	}
	n.drainRaft()
	n.judgePolls()
	n.watchLeader()
	n.countVotes()
	n.tendDoubts()
	n.openTerm()
	n.continueRemoval()
	n.confirmChanges()
	n.drainRaft()
	n.renewOwnSupport()
	n.tendLease()
}

// assertInvariants stops a member that has broken a rule of doc.go, since it could go on to confirm
// or grant wrong timestamps. No message from outside can bring that about.
func assertInvariants(n *Node) {
	isRejoining := n.rejoin != nil
	switch {
	case isRejoining == (n.raft != nil):
		panic("a member must either be rejoining or have a Raft node, and never both")
	case isRejoining == (n.diskState == Verified):
		panic("a member must be rejoining exactly while its disk is not verified")
	case isRejoining && (n.leading != nil || n.lease.Tenure() != nil):
		panic("a rejoining member must neither lead nor hold the timestamp lease")
	case n.leading != nil && n.leading.term != n.hardState.Term:
		panic("a leader must grant only under the term that it has won")
	}
}

// Ready returns what the events since the last call ask of the shell.
func (n *Node) Ready() Ready {
	ready := n.ready
	n.ready = Ready{Err: ready.Err}
	ready.Write = n.nextWrite()
	ready.ServingState = n.currentServingState()
	return ready
}

// State is what the entries that this member has applied add up to.
func (n *Node) State() State { return n.state }

func (n *Node) jitter(upTo time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(upTo)))
}
