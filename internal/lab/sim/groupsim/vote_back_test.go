package groupsim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// pauseUntilDemoted freezes c for long enough to lose its vote, and to miss more entries than a
// small message holds. It returns at the moment before c wakes.
func (s scene) pauseUntilDemoted(c *Member) {
	const pause = 14 * time.Second
	wakes := s.Now() + pause
	c.Freeze(pause, false)
	s.Run(time.Second)
	for i := range 10 {
		s.store(fmt.Sprint("setting/", i), 500)
	}
	s.Run(wakes - s.Now() - time.Microsecond)
	if s.voters() != 2 {
		s.t.Fatal("nobody was demoted")
	}
}

func (s scene) mustRegainVote(within time.Duration) {
	s.t.Helper()
	if !s.RunUntil(within, func() bool { return s.Leader() != nil && s.voters() == 3 }) {
		s.t.Fatalf("the member is still without its vote after %v", within)
	}
}

// A leader that wakes answers the oldest messages first, so that its successor measures round trips
// of many seconds. The first batch of entries is lost, and must not wait for such a round trip.
func TestAPausedMemberGetsItsVoteBackThoughItsFirstBatchIsLost(t *testing.T) {
	play(t, 3, func(s scene) {
		c := s.Leader()
		var piledUp []leadership.Message
		s.watch = func(_ *Member, ready leadership.Ready) {
			for _, m := range ready.Messages {
				if m.To == c.listed().ID() && m.Raft.GetType() == pb.MsgHeartbeat {
					piledUp = append(piledUp, m)
				}
			}
		}
		s.pauseUntilDemoted(c)
		c.deferred = nil
		s.Cut(s.Leader(), c)
		s.Run(time.Microsecond)
		for i, m := range piledUp[:100] {
			if i < 20 {
				m.Raft = nil // Pings have piled up too.
				m.WantsReply = true
			}
			c.Do(func(n *leadership.Node, now leadership.Time) { n.Step(now, m) })
			s.Run(20 * time.Microsecond)
		}
		s.Run(time.Millisecond)
		s.Heal()
		s.mustRegainVote(500 * time.Millisecond)
	})
}

// The others have given up one connection to the paused member in each second. It finds them all
// closed as it wakes, which must not make it deaf to a leader that is well.
func TestAPausedMemberTakesNoAbandonedConnectionForACrash(t *testing.T) {
	play(t, 3, func(s scene) {
		a, _, c := s.three()
		s.pauseUntilDemoted(c)
		abandoned := a.lastHeader
		for i := range 14 {
			s.after(time.Microsecond+time.Duration(8*i)*time.Millisecond, func() {
				c.Do(func(n *leadership.Node, now leadership.Time) { n.LinkDown(now, abandoned) })
			})
		}
		s.mustRegainVote(100 * time.Millisecond)
	})
}
