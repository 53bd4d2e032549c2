package member

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestTheSecretOfLevel1LeavesTheLogAndNothingElseDoes(t *testing.T) {
	m := leadAlone(t).member
	ctx := labtest.Context(t)
	inAnyTerm := func(act func(*Term) error) {
		labtest.Await(t, func() error {
			term, err := m.AwaitTerm(ctx)
			if err != nil {
				return err
			}
			return act(term)
		})
	}
	secrets := []string{"proof/secret", "proof/renewals", "proof/issuing"}
	for _, key := range append(secrets, "other") {
		inAnyTerm(func(term *Term) error { return term.Commit(ctx, map[string][]byte{key: {1}}) })
	}
	backup := WithoutSecret(m.State())
	inAnyTerm(func(term *Term) error { return term.deleteOldSecret(ctx) })
	for name, state := range map[string]leadership.State{"a backup": backup, "the log": m.State()} {
		for _, key := range secrets {
			if state.Records[key] != nil {
				t.Errorf("%s keeps %s", name, key)
			}
		}
		if state.Records["other"] == nil {
			t.Errorf("%s has lost another record", name)
		}
	}
}

func TestAMemberStopsOnceMostVotersReadOnlyLevel1(t *testing.T) {
	peers := leadership.Members{
		{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"},
	}
	for level, want := range []error{leadership.ErrTooOld, leadership.ErrTooOld, nil} {
		var now leadership.Time
		config := leadership.Config{Name: "a", Peers: peers, MaxFormatLevel: 3, OldestPeerLevel: 2}
		node, err := leadership.New(now, config, leadership.Log{}, leadership.Stale)
		labtest.Must(t, err)
		hear := func(from leadership.Member) error {
			header := leadership.Header{From: from, Incarnation: 1, MaxFormatLevel: level}
			node.Step(now, leadership.Message{Header: header, To: peers[0].ID()})
			return node.Ready().Err
		}
		if err := hear(peers[1]); err != nil {
			t.Errorf("one member that reads level %d stops it: %v", level, err)
		}
		if err := hear(peers[2]); !errors.Is(err, want) {
			t.Errorf("beside two that read level %d, it goes on or stops wrongly: %v", level, err)
		}
	}
}

func TestARelayThatIgnoresTheLeadersClockIsRefused(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	labtest.Must(t, err)
	defer listener.Close()
	go leadAlone(t).member.frontend.Serve(listener)
	conn, err := net.Dial("tcp", listener.Addr().String())
	labtest.Must(t, err)
	defer conn.Close()
	const relay = "r:1"
	hello := []byte{byte(18 + len(relay)), 0, fastlane.Version, byte(fastlane.Hello)}
	hello = append(hello, make([]byte, 16)...)
	_, err = conn.Write(append(hello, relay...))
	labtest.Must(t, err)
	answer := make([]byte, 1<<10)
	size, _ := conn.Read(answer)
	if !strings.Contains(string(answer[:size]), "upgrade through 0.2.0") {
		t.Errorf("the relay is let in, or is not told why: %q", answer[:size])
	}
}

func TestEachGuardAgainstLevel1IsMissedWhenRemoved(t *testing.T) {
	for test, m := range map[string]mutant.Mutant{
		"TestTheSecretOfLevel1": {
			File: "internal/consensus/member/level1_secret.go",
			Old:  "t.Commit(ctx, maps.Clone(oldSecret))", New: "nil", Says: "the log keeps",
		},
		"TestAMemberStopsOnce": {
			File: "internal/consensus/leadership/peer.go",
			Old:  "< n.config.OldestPeerLevel", New: "< 0", Says: "stops wrongly: <nil>",
		},
		"TestARelayThatIgnores": {
			File: "internal/tso/frontend/session.go",
			Old:  "&& !s.WantsLeaderClock", New: "&& false", Says: "is let in",
		},
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./internal/consensus/member", "^"+test)
		})
	}
}
