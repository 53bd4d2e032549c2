package recovery

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestWhoseWordKeepsARevocation(t *testing.T) {
	type entries = []trust.Revocation
	type word struct {
		holder  string
		cluster uint64
		lists   entries
	}
	admin := entries{"admin/x"}
	for name, c := range map[string]struct {
		words           []word
		confirmed, want entries
	}{
		"two names":                {[]word{{"a", 7, admin}, {"b", 7, admin}}, nil, admin},
		"two certificates of one":  {[]word{{"a", 7, admin}, {"a", 7, admin}}, nil, nil},
		"one name, and a stranger": {[]word{{"a", 7, admin}, {"b", 8, admin}}, nil, nil},
		"one, and the operator":    {[]word{{"a", 7, admin}}, admin, admin},
		"the operator's mistake":   {[]word{{"a", 7, admin}}, entries{"admin/y"}, nil},
		"a thief, and a revoked one": {[]word{
			{"a", 7, admin}, {"b", 7, admin},
			{"c", 7, entries{"store/a"}}, {"d", 7, entries{"store/a"}},
		}, nil, entries{"store/a"}},
	} {
		s := nodes()
		s.Holders = map[string]string{}
		s.nodeCerts = map[string]*x509.Certificate{}
		s.Confirmed = c.confirmed
		for i, w := range c.words {
			addr := string(rune('1' + i))
			s.Nodes[addr] = node(now, 0)
			s.Nodes[addr].Cluster = w.cluster
			s.Nodes[addr].Revoked = w.lists
			s.Holders[addr] = w.holder
			s.nodeCerts[addr] = &x509.Certificate{
				SerialNumber: big.NewInt(int64(i + 1)),
				Subject: pkix.Name{
					CommonName: w.holder, OrganizationalUnit: []string{"store"},
				},
			}
		}
		s.learnRevocations(backup.Cluster, nil)
		plan, err := s.Restoration(backup, members, now)
		if kept := revocation.Among(plan.State.Records); err != nil || !slices.Equal(kept, c.want) {
			t.Errorf("%s: the plan keeps %q, and the error is %v", name, kept, err)
		}
	}
}
