package lease

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
)

// This is spec/lease.pml once more, with the shipped code in place of the model's rules, and random
// walks in place of a complete search. Raft is only a row of committed eras and at most one that is
// proposed. Anyone may claim at any moment, and any message may come late, twice or never.

var walks = flag.Uint64("walks", 200_000, "how many random walks to make")

const (
	stepsInWalk = 300
	// Each era's ceiling is eraMillis above the one before.
	eraMillis = 30
)

type process struct {
	*Member
	// applied is an index of group.log.
	applied int
	stored  Entry
}

type proposal struct {
	Log
	by           *process
	acknowledged map[VoterID]bool
}

// check is a quorum check. It remembers the highest timestamp from before its request.
type check struct {
	mustExceed timestamp.Timestamp
	shown      map[VoterID]Ballot
	granted    timestamp.Timestamp
	ballot     Ballot
	voters     []VoterID
}

type group struct {
	random    *rand.Rand
	processes []*process
	log       []Log
	term      uint64
	proposal  *proposal
	// sent can each be delivered to any process.
	sent    []func(to *process)
	slow    check
	highest timestamp.Timestamp
	given   map[timestamp.Timestamp]bool
	wrong   error
}

func newGroup(seed uint64) *group {
	g := &group{random: rand.New(rand.NewPCG(seed, 0)), given: map[timestamp.Timestamp]bool{}}
	voters := []VoterID{1, 2, 3, 4, 5}[:[]int{3, 3, 3, 4, 5}[seed%5]]
	g.log = []Log{g.nextEra(voters)}
	for _, id := range voters {
		p := &process{Member: New(id), stored: g.log[0].Era.Entry}
		g.processes = append(g.processes, p)
		g.observe(p)
	}
	g.slow = g.newCheck()
	return g
}

func (g *group) nextEra(voters []VoterID) Log {
	sealed := timestamp.At(eraMillis * int64(len(g.log)+1))
	era := Era{Entry: Entry{uint64(len(g.log) + 1), g.term}, Sealed: sealed, IsOpen: true}
	return Log{Era: era, Voters: voters, Ceiling: sealed + timestamp.At(eraMillis)}
}

func (g *group) committed() Log { return g.log[len(g.log)-1] }

func (g *group) observe(p *process) {
	log := g.log[p.applied]
	log.Stored = p.stored
	p.Observe(log)
}

func (g *group) oneIn(n int) bool { return g.random.IntN(n) == 0 }

func (g *group) wanted(p *process) timestamp.Timestamp {
	return p.safeBound() + timestamp.At(g.random.Int64N(6))
}

// send delivers a message to some processes at once, and keeps it for later.
func (g *group) send(from *process, deliver func(to *process)) {
	toOthers := func(to *process) {
		if to != from {
			deliver(to)
		}
	}
	g.sent = append(g.sent, toOthers)
	for _, to := range g.processes {
		if g.oneIn(2) {
			toOthers(to)
		}
	}
}

func (g *group) deliverLate(to *process) {
	if len(g.sent) > 0 {
		g.sent[len(g.sent)-1-g.random.IntN(min(len(g.sent), 8))](to)
	}
}

func (g *group) report(p *process) {
	report := p.Report(0)
	g.send(p, func(to *process) { to.Hear(p.self, report) })
}

func (g *group) claim(p *process) {
	claim, isMade := p.Claim(Rank(g.random.IntN(2)), g.wanted(p))
	if !isMade {
		return
	}
	g.send(p, func(voter *process) {
		promise, isMade := voter.Promise(claim, 0)
		if !isMade {
			return
		}
		g.send(voter, func(to *process) {
			if to == p {
				p.Count(voter.self, promise)
			}
		})
	})
}

func (g *group) raise(p *process) {
	p.Raise(g.wanted(p))
	g.report(p)
}

// propose keeps the voters, or adds or removes one.
func (g *group) propose(p *process) {
	if g.proposal != nil || p.applied < len(g.log)-1 || !p.isVoter(p.self) {
		return
	}
	voters := slices.Clone(g.committed().Voters)
	if other := g.any().self; other != p.self && g.oneIn(2) {
		voters = slices.DeleteFunc(voters, func(id VoterID) bool { return id == other })
		if !p.isVoter(other) {
			voters = append(voters, other)
		}
	}
	g.proposal = &proposal{g.nextEra(voters), p, map[VoterID]bool{}}
	p.Propose(g.proposal.Era.Entry, false)
}

// store brings a disk up to date. That drops an entry which the present leader lacks.
func (g *group) store(p *process) {
	if g.proposal == nil || !g.proposal.acknowledged[p.self] {
		p.stored = g.committed().Era.Entry
		g.observe(p)
	}
}

func (g *group) acknowledge(p *process) {
	if g.proposal == nil {
		return
	}
	p.stored = g.proposal.Era.Entry
	g.observe(p)
	g.report(p)
	g.proposal.acknowledged[p.self] = true
}

func (g *group) commit(*process) {
	if g.proposal != nil && isMajority(g.proposal.acknowledged, g.committed().Voters) {
		g.log = append(g.log, g.proposal.Log)
		g.proposal = nil
	}
}

// elect has Raft choose a leader, which may or may not have the proposed entry.
func (g *group) elect(*process) {
	g.term++
	if g.proposal == nil {
		return
	}
	g.proposal.by.Withdraw()
	clear(g.proposal.acknowledged)
	if g.oneIn(4) {
		g.proposal = nil
	}
}

// apply may come before the disk has the entry, as it does with a snapshot.
func (g *group) apply(p *process) {
	p.applied = min(p.applied+1, len(g.log)-1)
	g.observe(p)
	if g.oneIn(2) {
		p.HoldFirstBallot()
	}
}

// restart may forget that the last era was committed.
func (g *group) restart(p *process) {
	p.applied = max(p.applied-g.random.IntN(2), 0)
	for p.applied > 0 && !hasStored(p, g.log[p.applied].Era.Entry) {
		p.applied--
	}
	p.Member = New(p.self)
	g.observe(p)
	p.Abstain()
}

func hasStored(p *process, era Entry) bool {
	return p.stored == era || p.stored.Number > era.Number
}

func (g *group) newCheck() check {
	return check{mustExceed: g.highest, shown: map[VoterID]Ballot{}}
}

// poll takes a process's reply. A holder's clock may be anything, so it grants either its lowest
// timestamp or about its highest.
func (g *group) poll(c *check, p *process, mayGrant bool) {
	ballot, counts := p.Shown()
	if _, hasReplied := c.shown[p.self]; counts && !hasReplied {
		c.shown[p.self] = ballot
	}
	if p.tenure == nil || !mayGrant {
		return
	}
	last, isGranted := p.tenure.Oracle.Take(1, 0)
	for takesAll := g.oneIn(3); isGranted; isGranted = isGranted && takesAll {
		c.granted = last
		c.ballot = ballot
		c.voters = p.log.Voters
		if takesAll {
			last, isGranted = p.tenure.Oracle.Take(timestamp.MaxCount, 0)
		}
	}
}

func (g *group) settle(c *check) (isConfirmed bool) {
	supporters := map[VoterID]bool{}
	for id, ballot := range c.shown {
		supporters[id] = ballot <= c.ballot
	}
	if c.granted == 0 || !isMajority(supporters, c.voters) {
		return false
	}
	if c.granted <= c.mustExceed || g.given[c.granted] {
		g.wrong = fmt.Errorf("P1: ballot %v gave %d after %d", c.ballot, c.granted, g.highest)
	}
	g.given[c.granted] = true
	g.highest = max(g.highest, c.granted)
	return true
}

// serve makes a whole quorum check at one moment.
func (g *group) serve(holder *process) {
	if holder.tenure == nil {
		return
	}
	c := g.newCheck()
	for _, p := range g.processes {
		g.poll(&c, p, p == holder)
	}
	g.settle(&c)
}

// serveSlowly adds one reply to a check. A process may reply again, and only then grant.
func (g *group) serveSlowly(p *process) {
	g.poll(&g.slow, p, true)
	isSettled := g.oneIn(2) && g.settle(&g.slow)
	if isSettled || g.oneIn(20) {
		g.slow = g.newCheck()
	}
}

func isMajority(set map[VoterID]bool, voters []VoterID) bool {
	count := 0
	for _, id := range voters {
		if set[id] {
			count++
		}
	}
	return 2*count > len(voters)
}

func (g *group) any() *process { return g.processes[g.random.IntN(len(g.processes))] }

// walk gives each kind of step a random weight, which may be zero for a fault (swarm testing).
func (g *group) walk() {
	steps := []func(*process){g.claim}
	for _, step := range []func(*process){
		g.deliverLate, g.report, g.raise, g.store, g.acknowledge, g.commit, g.apply,
		g.serve, g.serve, g.serveSlowly,
	} {
		steps = append(steps, slices.Repeat([]func(*process){step}, 1+g.random.IntN(8))...)
	}
	for _, step := range []func(*process){g.claim, g.propose, g.elect, g.restart} {
		steps = append(steps, slices.Repeat([]func(*process){step}, g.random.IntN(3))...)
	}
	for i := 0; i < stepsInWalk && g.wrong == nil; i++ {
		steps[g.random.IntN(len(steps))](g.any())
	}
}

func TestNoOrderOfEventsRepeatsATimestampOrGoesBack(t *testing.T) {
	var answers, eras uint64
	for seed := range *walks {
		g := newGroup(seed)
		g.walk()
		if g.wrong != nil {
			t.Fatalf("seed %d: %v", seed, g.wrong)
		}
		answers += uint64(len(g.given))
		eras += uint64(len(g.log))
	}
	t.Logf("%d walks, %d answers, %d eras", *walks, answers, eras)
	if answers < *walks || eras < 2**walks {
		t.Error("the walks give too few answers, or begin too few eras, to prove anything")
	}
}
