package groupsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// In these tests one link between two members is cut, and stays so. Whatever the group could do
// without the cut, it must still do, and then come to rest.

// cutLink is the link from one member to another, which may be cut the other way too.
type cutLink struct {
	from, to int
	bothWays bool
}

// everyCutLink lists all links among three members, and among more those of the first two by name.
func everyCutLink(size int) (links []cutLink) {
	for from := range size {
		for to := range size {
			if from != to && (size == 3 || from+to == 1) {
				links = append(links, cutLink{from, to, false})
			}
			if from < to && (size == 3 || to == 1) {
				links = append(links, cutLink{from, to, true})
			}
		}
	}
	return links
}

func (l cutLink) cut(w *World) {
	w.Cut(w.Members[l.from], w.Members[l.to])
	if l.bothWays {
		w.Cut(w.Members[l.to], w.Members[l.from])
	}
}

// allRunningVote says that the processes which run are just those that the leader lists as voters.
func (w *World) allRunningVote() bool {
	leader := w.Leader()
	return leader != nil && !slices.ContainsFunc(w.Members, func(m *Member) bool {
		listed, _ := leader.node.State().Members.Find(m.listed().ID())
		votes := !listed.Learner && listed.Voter != 0 && listed.Voter == m.disk.Voter
		return m.node != nil && !(votes && m.lastHeader.DiskState == leadership.Verified)
	})
}

// mustSettle requires that every running member gets a vote, and that nothing changes after that.
func (s scene) mustSettle(within time.Duration) {
	s.t.Helper()
	s.Run(100 * time.Millisecond)
	if !s.RunUntil(within, s.allRunningVote) {
		s.t.Fatalf("after %v, a running member has no vote", within)
	}
	s.Run(time.Second)
	s.mustCommit()
	members := s.checker.members
	s.keepsServing(2*time.Second, func() {})
	if !slices.Equal(members, s.checker.members) {
		s.t.Fatal("the members still change")
	}
	if v := s.Violations(); v != nil {
		s.t.Fatal(v)
	}
}

var besideACutLink = map[string]func(s scene, m *Member){
	"reboots":              func(s scene, m *Member) { s.powerCut(m) },
	"comes back empty":     func(s scene, m *Member) { s.rollBack(m, leadership.Log{}) },
	"outlasts a power cut": func(s scene, m *Member) { s.powerCut(s.allBut(m)...) },
	"starts last after a power cut": func(s scene, m *Member) {
		m.Reboot()
		s.powerCut(s.allBut(m)...)
		s.Run(2 * time.Second)
		m.Start()
	},
	"is away for long": func(s scene, m *Member) {
		m.Kill()
		s.Quiet = true
		s.Run(12 * time.Second)
		s.Quiet = false
		m.Start()
	},
	"is replaced": func(s scene, m *Member) {
		if s.Leader() != m {
			s.AddMember(s.Leader())
			s.Run(time.Second)
			s.remove(s.Leader(), m)
		}
	},
}

func (w *World) allBut(members ...*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(w.Members), func(m *Member) bool {
		return slices.Contains(members, m)
	})
}

func TestOneCutLinkKeepsNoMemberFromItsVote(t *testing.T) {
	seed := *first
	for _, size := range []int{3, 5} {
		for _, link := range everyCutLink(size) {
			for victim := range 3 {
				seed++
				for name, befall := range besideACutLink {
					name := fmt.Sprintf("%d of %d %s %v", victim, size, name, link)
					t.Run(name, func(t *testing.T) {
						s := scene{New(seed, size), t}
						s.mustServe(time.Second)
						link.cut(s.World)
						s.Run(pick(s.World, time.Second, 3*time.Second))
						befall(s, s.Members[victim])
						s.mustSettle(4 * time.Second)
					})
				}
			}
		}
	}
}

func TestAGroupIsFoundedBesideACutLink(t *testing.T) {
	for i, link := range everyCutLink(3) {
		s := scene{New(*first+uint64(i), 3), t}
		link.cut(s.World)
		s.mustSettle(4 * time.Second)
	}
}

// Only the member that reaches both of the others can lead.
func TestThreeOfFiveServeBesideACutLink(t *testing.T) {
	for i, link := range everyCutLink(3) {
		for _, cutFor := range []time.Duration{-time.Second, 0, time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(link, cutFor), func(t *testing.T) {
				s := scene{New(*first+uint64(i), 5), t}
				s.mustServe(time.Second)
				s.three()
				s.after(5*time.Second-cutFor, func() { link.cut(s.World) })
				s.Run(5 * time.Second)
				s.Members[3].Kill()
				s.Members[4].Kill()
				s.Run(3 * time.Second)
				s.mustSettle(2 * time.Second)
			})
		}
	}
}

func TestThreeOfFiveServeThoughTheLongestLogIsBesideACutLink(t *testing.T) {
	play(t, 5, func(s scene) {
		a, _, _ := s.three()
		s.Isolate(a)
		s.propose()
		s.Members[3].Kill()
		s.Members[4].Kill()
		s.Run(time.Second)
		s.Heal()
		cutLink{0, 1, true}.cut(s.World)
		s.Run(3 * time.Second)
		s.mustSettle(2 * time.Second)
	})
}

// The two that return are in doubt, and the leader can end that only by a floor.
func TestAVoterThatDoesNotHearTheLeaderKeepsItFromNoFloor(t *testing.T) {
	if violations := lastingFaultStorm(5321, nil); violations != nil {
		t.Fatal(violations)
	}
}
