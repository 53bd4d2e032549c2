package trust

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAChainLastsAsLongAsItsShortestLinkAndOneChainIsEnough(t *testing.T) {
	until := func(name string, second int64) *x509.Certificate {
		subject := pkix.Name{CommonName: name}
		return &x509.Certificate{Subject: subject, NotAfter: time.Unix(second, 0)}
	}
	leaf := until("leaf", 50)
	byOldRoot := []*x509.Certificate{leaf, until("issuing", 60), until("old root", 10)}
	byOldIssuer := []*x509.Certificate{leaf, until("old issuing", 20), until("root", 90)}
	byNew := []*x509.Certificate{leaf, until("issuing", 60), until("root", 90)}
	for want, chains := range map[Expiry][][]*x509.Certificate{
		{At: time.Unix(10, 0), Authority: "CN=old root"}:    {byOldRoot},
		{At: time.Unix(20, 0), Authority: "CN=old issuing"}: {byOldIssuer, byOldRoot},
		{At: time.Unix(50, 0), Authority: ""}:               {byOldRoot, byNew},
	} {
		if got := ExpiryOf(chains); got.At != want.At || got.Authority != want.Authority {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestAnAuthorityIssuesNothingThatOutlastsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := must(NewAuthority(t.TempDir()))
		time.Sleep(authorityLifetime - time.Hour)
		dir := issue(t, ca, t.TempDir(), Caller{Admin, "ann"}, 24*time.Hour)
		if got := must(Load(dir)).Certificate().NotAfter; !got.Equal(ca.Expiry()) {
			t.Errorf("it is valid until %v, and its authority until %v", got, ca.Expiry())
		}
		time.Sleep(2 * time.Hour)
		err := ca.Issue(dir, Caller{Admin, "ann"}, nil, time.Hour)
		if err == nil || !strings.Contains(err.Error(), "the authority expired") {
			t.Errorf("an expired authority gives %v", err)
		}
	})
}

func TestARenewalFallsDueByTheLifetimeOfEachLink(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	lasting := func(name string, lifetime time.Duration) *x509.Certificate {
		subject := pkix.Name{CommonName: name}
		return &x509.Certificate{Subject: subject, NotBefore: now, NotAfter: now.Add(lifetime)}
	}
	old := lasting("old", 10*day)
	old.NotBefore = now.Add(-1000 * day)
	for name, c := range map[string]struct {
		chain []*x509.Certificate
		want  Renewal
	}{
		"a year": {[]*x509.Certificate{lasting("", 365*day)}, Renewal{now.Add(351 * day), ""}},
		"8 days": {[]*x509.Certificate{lasting("", 8*day)}, Renewal{now.Add(6 * day), ""}},
		"an old authority": {
			[]*x509.Certificate{lasting("", day), old}, Renewal{now.Add(-4 * day), "CN=old"},
		},
	} {
		if got := ExpiryOf([][]*x509.Certificate{c.chain}).Renewal; got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}
