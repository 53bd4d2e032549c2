package frontend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestARosterListsHundredsOfRelaysWhateverOneCertificateAnnounces(t *testing.T) {
	const honestRelays = 500
	r := roster{heard: map[string]announcement{}}
	announce := func(certificate, addr string) {
		caller := trust.Caller{Role: trust.Relay, Name: certificate}
		from := &tenant{owner: trust.Owner{Caller: caller}}
		r.note(&session{frontend: addr, tenant: from}, fastlane.Frontend{Loops: 1}, 0)
	}
	for i := range 300 {
		announce("thief", fmt.Sprintf("%s%d:1", strings.Repeat("x", 240), i))
	}
	for i := range honestRelays {
		announce(fmt.Sprint("relay", i), fmt.Sprintf("10.0.%d.%d:2379", i/250, i%250))
	}
	r.compile(fastlane.Frontend{Addr: "member:2379"}, nil, 0)
	frontends, _ := fastlane.ParseFrontends(nil, r.encoded(0))
	listed := 0
	for _, frontend := range frontends {
		if strings.HasPrefix(frontend.Addr, "10.0.") {
			listed++
		}
	}
	if size := len(r.encoded(0)); listed != honestRelays || size > maxHeardBytes+100 {
		t.Errorf("%d of %d relays are listed, in %d bytes", listed, honestRelays, size)
	}
}

func TestOnlySessionsThatReadZonesAreSentAny(t *testing.T) {
	r := roster{heard: map[string]announcement{}}
	self := fastlane.Frontend{Addr: "a:1", Loops: 1}
	withoutZone := fastlane.AppendFrontends(nil, self)
	self.Zone = "east"
	r.compile(self, nil, 0)
	if got := r.encoded(0); string(got) != string(withoutZone) {
		t.Errorf("an older caller is sent %q, want %q", got, withoutZone)
	}
	got, ok := fastlane.ParseFrontends(nil, r.encoded(fastlane.FeatureZones))
	if !ok || len(got) != 1 || got[0] != self {
		t.Errorf("a caller that reads zones is sent %v, want %v", got, self)
	}
}
