package client

import (
	"crypto/x509"
	"encoding/binary"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// A thief knows the key of a pass that it has given, whatever secret the pass claims to be from.
func TestAPassGoesWithTheMemberThatGaveIt(t *testing.T) {
	for _, renewal := range []uint64{0, 99} {
		c := &Client{cluster: fastlane.NewClusterChoice(nil), offers: map[string]offer{}}
		c.links.verifier = newVerifier()
		c.cluster.Adopt(1)
		changed := func(_, _ []string) { c.endRevokedSessions() }
		c.revoked = revoked.NewTally(revoked.Seeds{}, changed)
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

// forgery makes a claim now, and returns a function that answers it with a proof of the issuer's.
func forgery(c *Client, serial uint64, issuer proof.SharedIssuer) func() error {
	claim := *c.links.verifier.claimFor(batch.Batch{Serial: serial, Count: 1}, c.now(), &c.keys)
	var grant []byte // That of the leader, and only voter, of a group.
	for _, n := range []uint64{1, issuer.Cluster, issuer.Generation, 1, 7, 1} {
		grant = binary.LittleEndian.AppendUint64(grant, n)
	}
	grant, tag := proof.SplitTags(issuer.AppendTags(grant, proof.Polled, claim[:]))
	reply := fastlane.Reply{Last: 7, Proof: proof.AppendStatement(nil, proof.Polled, grant, tag)}
	relay := &fastlane.CallerSession{Session: &fastlane.Session{MustProve: true}}
	return func() error { return c.verify(relay, serial, reply) }
}

// A recovery keeps the secrets. But the first pass of the new generation comes in a Welcome, which
// is always of the first secret, and a renewed one only with the next answer to a poll.
func TestARecoveryLeadsNoGatewayBackToAStolenSecret(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{cluster: fastlane.NewClusterChoice(nil), offers: map[string]offer{}}
			c.links.verifier = newVerifier()
			c.began = time.Now()
			c.cluster.Adopt(1)
			c.revoked = revoked.NewTally(revoked.Seeds{}, func(_, _ []string) {})
			member := &x509.Certificate{SerialNumber: big.NewInt(1)}
			c.offerPass(member, &proof.Pass{Cluster: 1, Generation: 1, Renewal: 1})

			first := proof.NewSharedIssuer(make([]byte, proof.SecretSize), 1, 2)
			c.offerPass(member, proof.ParsePass(first.Issue([8]byte{1})))
			early := forgery(c, 1, first)
			if early() == nil {
				t.Error("it takes a proof under the first secret at once")
			}
			current := first
			if isRestore {
				time.Sleep(2 * revoked.LongPollTime) // No renewed pass comes.
			} else {
				current.Renewals = current.Renewals.Next()
				renewed := current.IssueRenewed(current.Renewals, [7]byte{1})
				c.offerPass(member, proof.ParseRenewedPass(renewed))
			}
			if early() == nil {
				t.Error("it takes a proof under the first secret that was held back")
			}
			if err := forgery(c, 2, current)(); err != nil {
				t.Errorf("it refuses an honest proof (restore: %v): %v", isRestore, err)
			}
		})
	}
}
