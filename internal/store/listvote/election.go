package listvote

import "slices"

// Voter is one replica of a range.
type Voter struct{ ID, Node uint64 }

// Standing is what a replica keeps on its disk about elections. Vote and Leader are replica IDs in
// that term, or 0.
type Standing struct{ Term, Vote, Leader uint64 }

// Tally counts the answers to a candidate. It is kept in memory, and the zero value awaits none.
type Tally struct {
	awaited Step
	term    uint64
	agreed  []uint64
}

// Has says whether a replica is counted.
func (t *Tally) Has(id uint64) bool { return slices.Contains(t.agreed, id) }

// Replica is a plain replica, which the package's comment defines. The methods change its Standing
// and its Tally. The caller must sync a new term or vote, and have that countersigned, before it
// sends the lines.
type Replica struct {
	Range, Self, Last uint64
	// Voters includes this replica.
	Voters []Voter
	Standing
	Tally *Tally
	// TrustsLeader says that the replica knows of a leader whose node works.
	TrustsLeader bool
	// Send queues a line for a node.
	Send func(node uint64, l Line)
}

// Outcome is what a line has led to.
type Outcome int

const (
	// Ignored lines have had no effect.
	Ignored Outcome = iota
	// Underway says that an election has got further.
	Underway
	// Won says that the replica now leads. Its Tally has those that voted for it.
	Won
	// Follows says that the sender leads the replica's term, and has the same log.
	Follows
	// IsFollowed says that the sender is in the term which the replica leads, with the same log.
	IsFollowed
)

// Canvass begins an election.
func (r *Replica) Canvass() { r.ask(Canvass, Willing, r.Term+1) }

// HandOver is for a leader, which stays one until the voter asks for its vote.
func (r *Replica) HandOver(to Voter) { r.tell(to, HandOver, r.Term) }

// Announce is for a leader, and tells a voter of its term.
func (r *Replica) Announce(to Voter) { r.tell(to, Leading, r.Term) }

// Take acts on a line that a node has sent.
func (r *Replica) Take(node uint64, l Line) Outcome {
	sender := Voter{l.From, node}
	if !slices.Contains(r.Voters, sender) || l.From == r.Self || l.Last != r.Last {
		return Ignored
	}
	switch {
	case l.Step == Canvass && l.Term > r.Term && !r.TrustsLeader:
		r.tell(sender, Willing, l.Term)
		return Underway
	case l.Step == Willing && l.Term == r.Term+1 && !r.TrustsLeader && r.counts(l):
		if r.hasMajority() {
			r.stand()
		}
		return Underway
	case l.Step == HandOver && l.Term == r.Term && l.From == r.Leader:
		r.stand()
		return Underway
	case l.Step == Request && l.Term > r.Term:
		r.Standing = Standing{Term: l.Term, Vote: l.From}
		r.tell(sender, Vote, l.Term)
		return Underway
	case l.Step == Vote && l.Term == r.Term && r.Leader == 0 && r.counts(l):
		if !r.hasMajority() {
			return Underway
		}
		r.Leader = r.Self
		r.tellAll(Leading, r.Term)
		return Won
	case l.Step == Leading && r.mayFollow(l):
		if l.Term > r.Term {
			r.Standing = Standing{Term: l.Term}
		}
		r.Leader = l.From
		r.tell(sender, Following, l.Term)
		return Follows
	case l.Step == Following && l.Term == r.Term && r.Leader == r.Self:
		return IsFollowed
	}
	return Ignored
}

func (r *Replica) mayFollow(l Line) bool {
	hasNoOther := r.Leader == 0 || r.Leader == l.From
	return l.Term > r.Term || (l.Term == r.Term && hasNoOther)
}

func (r *Replica) stand() {
	r.Standing = Standing{Term: r.Term + 1, Vote: r.Self}
	r.ask(Request, Vote, r.Term)
}

func (r *Replica) ask(question, answer Step, term uint64) {
	*r.Tally = Tally{awaited: answer, term: term, agreed: []uint64{r.Self}}
	r.tellAll(question, term)
}

// counts adds an answer to the tally, if that awaits it and does not have it yet.
func (r *Replica) counts(l Line) bool {
	t := r.Tally
	if l.Step != t.awaited || l.Term != t.term || t.Has(l.From) {
		return false
	}
	t.agreed = append(t.agreed, l.From)
	return true
}

func (r *Replica) hasMajority() bool { return 2*len(r.Tally.agreed) > len(r.Voters) }

func (r *Replica) tellAll(step Step, term uint64) {
	for _, v := range r.Voters {
		if v.ID != r.Self {
			r.tell(v, step, term)
		}
	}
}

func (r *Replica) tell(to Voter, step Step, term uint64) {
	r.Send(to.Node, Line{Step: step, Range: r.Range, From: r.Self, Last: r.Last, Term: term})
}
