package client

import (
	"crypto/x509"
	"math/big"
	"testing"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// A thief knows the key of a pass that it has given, whatever secret the pass claims to be from.
func TestAPassGoesWithTheMemberThatGaveIt(t *testing.T) {
	for _, renewal := range []uint64{0, 99} {
		c := &Client{cluster: fastlane.NewClusterChoice(nil), offers: map[string]offer{}}
		c.cluster.Adopt(1)
		c.revoked = revoked.NewTally(nil, func(_, _ []string) { c.endRevokedSessions() })
		stolen := &proof.Pass{Cluster: 1, Renewal: renewal}
		honest := &proof.Pass{Cluster: 1}
		c.offerPass(&x509.Certificate{SerialNumber: big.NewInt(1)}, stolen)
		c.offerPass(&x509.Certificate{SerialNumber: big.NewInt(2)}, honest)
		c.offerPass(&x509.Certificate{SerialNumber: big.NewInt(3)}, &proof.Pass{Generation: 9})
		v := &c.links.verifier
		if v.pass != stolen || v.isVoid {
			t.Fatalf("before the revocation, it uses %+v", v.pass)
		}
		c.revoked.Confirm([]string{"serial/1"})
		if isReplaced := v.pass == honest; isReplaced != (renewal == 0) || isReplaced == v.isVoid {
			t.Errorf("after the revocation, it uses %+v (void: %v)", v.pass, v.isVoid)
		}
	}
}
