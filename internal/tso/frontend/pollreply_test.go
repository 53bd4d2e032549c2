package frontend

import (
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func FuzzPollReply(f *testing.F) {
	f.Add(appendPollReply(nil, &leadership.PollReply{From: 1, Cluster: 2}))
	f.Add(appendPollReply(nil, &leadership.PollReply{
		From:    1,
		Granted: true,
		Last:    5,
		Voters:  leadership.Voters{1, 2, 3},
	}))
	f.Add(appendPollReply(nil, &leadership.PollReply{
		From:    1,
		Granted: true,
		Last:    5,
		Voters:  leadership.Voters{1, 1, 2},
	}))
	f.Fuzz(func(t *testing.T, body []byte) {
		v, ok := parsePollReply(body)
		var tally leadership.QuorumTally
		if _, confirmed := tally.Add(&v); confirmed && (!ok || !v.Granted || v.Voters.Len() != 1) {
			t.Fatalf("%+v is a majority on its own", v)
		}
	})
}
