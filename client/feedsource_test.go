package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/statement"
)

// newAuthority returns its certificate, and a function that signs as a holder of that role.
func newAuthority() (*x509.Certificate, func(role string, serial int64) statement.Signed) {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	expiry := time.Now().Add(time.Minute)
	ca := &x509.Certificate{NotAfter: expiry, IsCA: true, BasicConstraintsValid: true}
	ca.Subject.CommonName = "authority"
	der, _ := x509.CreateCertificate(rand.Reader, ca, ca, public, private)
	ca, _ = x509.ParseCertificate(der)
	return ca, func(role string, serial int64) statement.Signed {
		leaf := &x509.Certificate{
			SerialNumber: big.NewInt(serial), NotAfter: expiry,
			Subject: pkix.Name{OrganizationalUnit: []string{role}},
		}
		der, _ := x509.CreateCertificate(rand.Reader, leaf, ca, public, private)
		signed := statement.Signed{Statement: []byte("a head"), Chain: [][]byte{der}}
		signed.Signature = ed25519.Sign(private, signed.Text())
		return signed
	}
}

func newTestGuard(t *testing.T) *guard {
	tally := revoked.NewTally(revoked.Seeds{}, func(_, _ []string) {})
	home := revoked.Home{Cluster: func() uint64 { return 1 }}
	return sharedGuard(t.Context(), tally, revoked.Watch(t.Context(), tally, home, nil, true))
}

func TestAHeadCountsOnlyUnderACurrentMembersSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca, sign := newAuthority()
		_, signElsewhere := newAuthority()
		v := &headVerifier{guard: newTestGuard(t), config: &tls.Config{RootCAs: x509.NewCertPool()}}
		v.config.RootCAs.AddCert(ca)
		expect := func(isTaken bool, whose string, signed statement.Signed) {
			encoded, _ := asn1.Marshal(signed)
			if _, err := v.verify(encoded); (err == nil) != isTaken {
				t.Errorf("the head of %s gave %v", whose, err)
			}
		}
		altered := sign("member", 1)
		altered.Statement = []byte("another head")
		expect(true, "a member", sign("member", 1))
		expect(false, "a forger", altered)
		expect(false, "a relay", sign("relay", 2))
		expect(false, "another authority's member", signElsewhere("member", 3))
		v.guard.tally.Confirm([]string{"serial/1"})
		expect(false, "a revoked member", sign("member", 1))
		expect(true, "another member", sign("member", 4))
		time.Sleep(2 * time.Minute)
		expect(false, "an expired member", sign("member", 4))
	})
}

func TestNoFeedComesOverTheSessionOfARevokedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := fastlane.Caller{
			Dial: dialCallTaker, MakesCalls: true, MaxBackoff: time.Second,
			CheckCluster: func(uint64) error { return nil },
			Changed:      func(*fastlane.Link, error) {},
		}
		link := caller.Link(t.Context(), "member:1")
		sources := &feedSources{guard: newTestGuard(t)}
		synctest.Wait()
		source := feedSource{calls: link.Session().Calls}
		if _, err := sources.ask(t.Context(), source, nil); err != nil {
			t.Fatal(err)
		}
		sources.guard.tally.Confirm([]string{"serial/1"})
		if _, err := sources.ask(t.Context(), source, nil); err == nil {
			t.Error("a revoked member's feed is taken")
		}
	})
}

func TestTheFeedComesFromTheLeaderOnlyWhileAllOthersFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := &feedSources{offered: func() []feedSource {
			return []feedSource{{addr: "a", isLeader: true}, {addr: "b"}, {addr: "c"}}
		}}
		choose := func() feedSource {
			source, _ := sources.choose()
			return source
		}
		first := choose()
		for range 20 {
			if first.isLeader || choose() != first {
				t.Fatal("the feed does not stay with one follower")
			}
		}
		sources.shun(first)
		second := choose()
		sources.shun(second)
		if second == first || second.isLeader || !choose().isLeader {
			t.Fatal("the feed does not move to the other follower, and then to the leader")
		}
		time.Sleep(minShunTime)
		if choose().isLeader {
			t.Fatal("the feed stays with the leader")
		}
	})
}

func TestTheFeedPassesOverServersThatHaveBeenSilentSinceItFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		followersHeardAt := time.Now()
		sources := &feedSources{offered: func() []feedSource {
			return []feedSource{
				{addr: "a", isLeader: true, heardAt: time.Now()},
				{addr: "b", heardAt: followersHeardAt}, {addr: "c", heardAt: followersHeardAt},
			}
		}}
		first, _ := sources.choose()
		time.Sleep(feedQuiet + routefeed.CallTimeout)
		sources.leave(first, context.DeadlineExceeded)
		for range 10 {
			if source, _ := sources.choose(); !source.isLeader {
				t.Fatalf("the feed asks %s, which is cut off", source.addr)
			}
			time.Sleep(feedQuiet)
		}
		followersHeardAt = time.Now()
		if source, _ := sources.choose(); source.isLeader {
			t.Error("the feed stays with the leader")
		}
	})
}
