package door

import (
	"testing"

	"github.com/ledgerline/meridian/internal/leadership"
)

func FuzzVouch(f *testing.F) {
	f.Add(appendVouch(nil, &leadership.Vouch{From: 1, Cluster: 2}))
	f.Add(appendVouch(nil, &leadership.Vouch{From: 1, Granted: true, Last: 5, Voters: leadership.Voters{1, 2, 3}}))
	f.Add(appendVouch(nil, &leadership.Vouch{From: 1, Granted: true, Last: 5, Voters: leadership.Voters{1, 1, 2}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		v, ok := parseVouch(body)
		var tally leadership.Tally
		if _, witnessed := tally.Add(&v); witnessed && (!ok || !v.Granted || v.Voters.Len() != 1) {
			t.Fatalf("%+v is a majority on its own", v)
		}
	})
}
