package contact

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

func TestANoticeSparesAnApplicationOnlyIfItFollowsOn(t *testing.T) {
	const addr = "m1:1"
	overheard := make(chan revoked.Hearsay, maxAdditions+1)
	w := NewWallet(t.Context(), Config{
		Overhear: func(h revoked.Hearsay) { overheard <- h },
		Changed:  func(string) {},
		Spread:   func() time.Duration { return 0 },
	}, nil)
	subject := pkix.Name{CommonName: "m1", OrganizationalUnit: []string{"member"}}
	ticket := &fastlane.HeldTicket{Certificate: &x509.Certificate{Subject: subject}}
	e := &entry{held: ticket, appliedAt: time.Now().Add(-time.Minute)}
	e.contents.Revocations = 1
	w.entries[addr] = e
	add := func(since, version uint64) (versionNow uint64) {
		added := []string{"relay/r"}
		w.Added(addr, ticket, fastlane.NoticeBody{Revocations: version, Since: since, Added: added})
		return e.contents.Revocations
	}

	if add(2, 3) != 1 {
		t.Fatal("a Notice has hidden the version before it")
	}
	w.needs[addr] = &need{addr: addr, wantsMembers: true, cancel: func() {}}
	add(1, 2)
	w.Heard(addr, ticket, 2, time.Time{})
	if w.needs[addr] != nil || !slices.Equal(e.contents.Revoked, []string{"relay/r"}) {
		t.Errorf("it still applies, or has the list %v", e.contents.Revoked)
	}
	h := <-overheard
	if !slices.Equal(h.Revoked, []string{"relay/r"}) || h.AskedAt.After(e.appliedAt) {
		t.Errorf("a Notice counts as a fresh word, or as none: %+v", h)
	}
	for version := uint64(2); version < 2*maxAdditions; version++ {
		add(version, version+1)
	}
	if len(e.contents.Revoked) > maxAdditions {
		t.Errorf("Notices have added %d entries", len(e.contents.Revoked))
	}
}
