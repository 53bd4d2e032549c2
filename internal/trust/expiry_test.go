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
		{time.Unix(10, 0), "CN=old root"}:    {byOldRoot},
		{time.Unix(20, 0), "CN=old issuing"}: {byOldIssuer, byOldRoot},
		{time.Unix(50, 0), ""}:               {byOldRoot, byNew},
	} {
		if got := ExpiryOf(chains); got != want {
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
