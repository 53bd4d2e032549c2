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
		Spread:   func() time.Duration { return 1 << 62 },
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

	w.Added(addr, ticket, fastlane.NoticeBody{Revocations: 3, Since: 2, ApplyWithin: 1 << 62})
	w.Heard(addr, ticket, 3, time.Time{})
	if w.needs[addr] != nil || e.keyDueAt.IsZero() {
		t.Error("it applies at once for a new certificate, or not at all")
	}
	e.keyDueAt = time.Now().Add(-time.Second)
	w.Heard(addr, ticket, 3, time.Now())
	if w.needs[addr] == nil {
		t.Error("it never applies for a new certificate")
	}

	for version := uint64(3); version < 2*maxAdditions; version++ {
		add(version, version+1)
	}
	if len(e.contents.Revoked) > maxAdditions {
		t.Errorf("Notices have added %d entries", len(e.contents.Revoked))
	}
}
