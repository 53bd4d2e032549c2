package frontend

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

func TestTheLeadersClockTravelsBesideTheStatement(t *testing.T) {
	grant := quorum.PollReply{From: 1, Granted: true, Last: 5, Voters: quorum.Voters{1, 2}}
	grant.LeaderClock = time.Minute + 1
	follower := quorum.PollReply{From: 2, LeaderClock: time.Hour, ClockMillis: 7}
	issuer := proof.NewIssuer([proof.SecretSize]byte{}, 0, 0)
	for _, sent := range []quorum.PollReply{grant, follower} {
		for _, features := range []fastlane.Features{0, fastlane.FeatureLeaderClock} {
			for claims := range 3 {
				body := appendPollReply(nil, &sent)
				if claims > 0 {
					claimed := make([]byte, claims*proof.ClaimSize)
					body = issuer.AppendTags(body, proof.Polled, claimed)
				}
				want := sent
				if features != 0 {
					body = appendLeaderClock(body, &sent)
				} else {
					want.LeaderClock = 0
					want.ClockMillis = 0
				}
				frame := fastlane.Frame{Kind: fastlane.PollReply, Body: body}
				got, tags, ok := parseReplyFrame(frame, features)
				if !ok || got != want || len(tags) != claims*proof.TagSize {
					t.Errorf("features %b, %d claims: got %+v, %x", features, claims, got, tags)
				}
			}
		}
	}
}

func FuzzPollReply(f *testing.F) {
	f.Add(appendPollReply(nil, &quorum.PollReply{From: 1, Cluster: 2}))
	f.Add(appendPollReply(nil, &quorum.PollReply{
		From:    1,
		Granted: true,
		Last:    5,
		Voters:  quorum.Voters{1, 2, 3},
	}))
	f.Add(appendPollReply(nil, &quorum.PollReply{
		From:    1,
		Granted: true,
		Last:    5,
		Voters:  quorum.Voters{1, 1, 2},
	}))
	f.Fuzz(func(t *testing.T, body []byte) {
		frame := fastlane.Frame{Kind: fastlane.PollReply, Body: body}
		parseReplyFrame(frame, fastlane.FeatureLeaderClock) // It must not panic.
		v, ok := parsePollReply(body)
		var tally quorum.Tally
		_, confirmed := tally.Add(&v, 0)
		if confirmed && (!ok || !v.Granted || v.Voters.Len() != 1) {
			t.Fatalf("%+v is a majority on its own", v)
		}
	})
}
