package member

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

// onlyVoter returns the node of a group of one, which has not stood for election yet.
func onlyVoter(t *testing.T, now leadership.Time) *leadership.Node {
	peers := leadership.Members{{Name: "a", Addr: "a:1", Voter: 1}}
	log := leadership.Log{
		Base: leadership.State{
			Cluster:    1,
			Generation: 1,
			Index:      1,
			IndexTerm:  2,
			Members:    peers,
		},
		HardState: leadership.HardState{Term: 2, Commit: 1, Voter: 1},
	}
	config := leadership.Config{Name: "a", Peers: peers}
	node, err := leadership.New(now, config, log, leadership.Verified)
	if err != nil {
		t.Fatal(err)
	}
	return node
}

// A member that voted in a term while its frontend still reported the one before would help a
// deposed leader through a quorum check. The loop is held at the write, which precedes messages.
func TestANewTermIsShownToFrontendsBeforeAnythingLeaves(t *testing.T) {
	m := &Member{
		config:   Config{Machine: machine.Real()},
		writes:   make(chan *leadership.Write),
		stopped:  make(chan struct{}),
		frontend: new(frontend.Frontend),
	}
	m.node = onlyVoter(t, m.time())
	m.servingState.Store(new(quorum.ServingState))
	m.published.Store(&published{next: make(chan struct{})})
	ctx, stop := context.WithCancel(t.Context())
	go m.run(ctx)
	for end := time.Now().Add(5 * time.Second); m.ServingState().Fence().Term <= 2; {
		if time.Now().After(end) {
			t.Error("the only voter stands for election, but does not show its new term")
			break
		}
		time.Sleep(time.Millisecond)
	}
	<-m.writes
	stop()
	<-m.stopped
}

func TestEachMissingSafeguardIsCaught(t *testing.T) {
	const publish = "\t\tm.publish(ready.ServingState, ready.Applied)\n"
	const last = "\t\tm.err = ready.Err\n"
	const file = "internal/consensus/member/member.go"
	t.Run("a new term is published late", func(t *testing.T) {
		mutant.Caught(t, "./internal/consensus/member", "TestANewTermIsShown",
			"does not show its new term",
			mutant.Edit{File: file, Old: publish, New: ""},
			mutant.Edit{File: file, Old: last, New: publish + last})
	})
	t.Run("any term's grant is accepted", func(t *testing.T) {
		mutant.Caught(t, "./internal/consensus/member", "TestASuccessorsGrant",
			"a deposed leader is confirmed",
			mutant.Edit{File: "internal/consensus/member/term.go", Old: " && granted == own"})
	})
	t.Run("any grant is accepted once the context has ended", func(t *testing.T) {
		mutant.Caught(t, "./internal/consensus/member", "TestConfirmRefuses",
			"is confirmed, with the context's error context canceled", mutant.Edit{
				File: "internal/consensus/member/term.go",
				Old:  "case ctx.Err() != nil:\n\t\treturn ctx.Err()",
				New:  "case ctx.Err() != nil:\n\t\treturn err",
			})
	})
}
