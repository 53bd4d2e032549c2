package listvote

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

const lastIndex = 7

// group is a range whose replica i is on node 10+i. Replica 1 has led term 3, and is dead.
type group struct {
	replicas []*Replica
	// lines are under way, in order.
	lines []addressed
}

type addressed struct {
	to uint64
	Line
}

func newGroup(size uint64) *group {
	g := new(group)
	var voters []Voter
	for id := uint64(1); id <= size; id++ {
		voters = append(voters, Voter{id, 10 + id})
	}
	send := func(node uint64, l Line) { g.lines = append(g.lines, addressed{node - 10, l}) }
	for _, v := range voters {
		g.replicas = append(g.replicas, &Replica{
			Range: 100, Self: v.ID, Last: lastIndex, Voters: voters, Tally: new(Tally),
			Standing: Standing{Term: 3, Vote: 1, Leader: 1},
			Send:     send,
		})
	}
	return g
}

func (g *group) at(id uint64) *Replica { return g.replicas[id-1] }

// run delivers the lines for these replicas until there are no more, and loses the others.
func (g *group) run(reached ...uint64) {
	for len(g.lines) > 0 {
		l := g.lines[0]
		g.lines = g.lines[1:]
		if slices.Contains(reached, l.to) {
			g.at(l.to).Take(10+l.From, l.Line)
		}
	}
}

// tell gives replica 2 a line of another's.
func (g *group) tell(step Step, from, term uint64) Outcome {
	return g.at(2).Take(10+from, Line{Step: step, From: from, Last: lastIndex, Term: term})
}

func TestAMajorityElectsAndTheRestFollow(t *testing.T) {
	for size, reached := range map[uint64][]uint64{3: {2, 3}, 5: {2, 3, 4}} {
		g := newGroup(size)
		g.at(2).Canvass()
		g.run(reached...)
		for _, id := range reached {
			if got := g.at(id).Standing; got != (Standing{Term: 4, Vote: 2, Leader: 2}) {
				t.Errorf("of %d voters, %d has %+v", size, id, got)
			}
		}
		g.at(2).Announce(Voter{1, 11})
		g.run(1)
		if got := g.at(1).Standing; got != (Standing{Term: 4, Leader: 2}) {
			t.Errorf("the old leader of %d voters has %+v", size, got)
		}
	}
}

func TestALeaderHandsOverWithoutACanvass(t *testing.T) {
	g := newGroup(3)
	for _, r := range g.replicas {
		r.TrustsLeader = true
	}
	g.at(1).HandOver(Voter{3, 13})
	g.run(1, 2, 3)
	for _, r := range g.replicas {
		if r.Standing != (Standing{Term: 4, Vote: 3, Leader: 3}) {
			t.Errorf("%d has %+v", r.Self, r.Standing)
		}
	}
}

func TestNoTermBeginsWithoutCause(t *testing.T) {
	for cause, play := range map[string]func(*group){
		"a minority": func(g *group) {
			g.at(2).Canvass()
			g.run(2, 3)
		},
		"voters that trust their leader": func(g *group) {
			g.at(3).TrustsLeader = true
			g.at(2).Canvass()
			g.run(2, 3, 4)
		},
		"a leader that is back": func(g *group) {
			g.at(2).Canvass()
			g.at(2).TrustsLeader = true
			g.run(2, 3, 4)
		},
		"another log": func(g *group) {
			g.at(3).Last++
			g.at(2).Canvass()
			g.run(2, 3, 4)
		},
		"a follower's handover": func(g *group) { g.tell(HandOver, 3, 3) },
		"an old handover":       func(g *group) { g.tell(HandOver, 1, 2) },
		"a stranger":            func(g *group) { g.tell(Request, 6, 4) },
		"a borrowed ID": func(g *group) {
			g.at(2).Take(14, Line{Step: Request, From: 3, Last: lastIndex, Term: 4})
		},
		"its own ID": func(g *group) { g.tell(Request, 2, 4) },
	} {
		g := newGroup(5)
		play(g)
		if g.at(2).Term != 3 {
			t.Errorf("a term has begun on %s", cause)
		}
	}
}

func TestEachVoteIsCastAndCountedOnce(t *testing.T) {
	g := newGroup(5)
	g.tell(Request, 3, 4)
	g.tell(Request, 4, 4)
	if g.at(2).Vote != 3 {
		t.Error("it has voted twice")
	}
	g.tell(Leading, 4, 4)
	if g.at(2).Vote != 3 {
		t.Error("it has forgotten its vote")
	}
	g.tell(Leading, 5, 4)
	g.tell(Leading, 4, 3)
	if got := g.at(2).Standing; got.Leader != 4 || got.Term != 4 {
		t.Errorf("it has left its leader, and has %+v", got)
	}

	g.tell(HandOver, 4, 4)
	g.tell(Vote, 3, 5)
	for what, outcome := range map[string]Outcome{
		"a repeated vote": g.tell(Vote, 3, 5),
		"an old vote":     g.tell(Vote, 4, 4),
		"a mere pre-vote": g.tell(Willing, 5, 6),
	} {
		if outcome != Ignored {
			t.Errorf("it has counted %s", what)
		}
	}
	if g.tell(Vote, 1, 5) != Won {
		t.Error("three true votes of five do not win")
	}
	if g.tell(Following, 3, 4) != Ignored || g.tell(Following, 3, 5) != IsFollowed {
		t.Error("it mistakes who follows it")
	}
}

func TestAListIsReadAsFarAsItIsWellFormed(t *testing.T) {
	lines := []Line{{Vote, 1 << 63, 2, 3, 4}, {Leading, 5, 6, 7, 1 << 40}}
	list := lines[1].Append(lines[0].Append(nil))
	if got := slices.Collect(Lines(list)); !slices.Equal(got, lines) {
		t.Errorf("read %v", got)
	}
	if got := slices.Collect(Lines(list[:len(list)-1])); !slices.Equal(got, lines[:1]) {
		t.Errorf("read %v from a list that is cut short", got)
	}
}

func TestEachRuleOfAListIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ says, old, new string }{
		{"on a minority", "> len(r.Voters)", "> 2"},
		{"on voters that trust", "l.Term > r.Term && !r.TrustsLeader", "l.Term > r.Term"},
		{"on a leader that is back", "r.Term+1 && !r.TrustsLeader", "r.Term+1"},
		{"on another log", " || l.Last != r.Last", ""},
		{"on a follower's handover", " && l.From == r.Leader:", ":"},
		{"on an old handover", "HandOver && l.Term == r.Term", "HandOver"},
		{"on a borrowed ID", "!slices.Contains(r.Voters, sender) || ", ""},
		{"on its own ID", "l.From == r.Self || ", ""},
		{"voted twice", "Request && l.Term > r.Term", "Request && l.Term >= r.Term"},
		{"forgotten its vote", "		if l.Term > r.Term {", "if true {"},
		{"left its leader", "l.Term == r.Term && hasNoOther", "l.Term == r.Term || hasNoOther"},
		{"a repeated vote", " || t.Has(l.From)", ""},
		{"a mere pre-vote", "l.Step != t.awaited || l.Term != t.term || ", ""},
		{"mistakes who follows", "Following && l.Term == r.Term", "Following"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/store/listvote/election.go", Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/store/listvote", "TestNoTerm|TestEachVote", m.says, edit)
		})
	}
}
