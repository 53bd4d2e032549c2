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

// keyedClient is a client of cluster 1 that has no sessions.
type keyedClient struct {
	*Client
	serial uint64
}

func newKeyedClient() *keyedClient {
	c := &Client{cluster: fastlane.NewClusterChoice(nil)}
	c.began = time.Now()
	c.cluster.Adopt(1)
	c.links.verifier = newVerifier()
	c.keys.recipient, _ = proof.NewRecipient()
	c.revoked = revoked.NewTally(revoked.Seeds{}, func(_, _ []string) { c.endRevokedSessions() })
	return &keyedClient{Client: c}
}

func certificate(serial byte) *x509.Certificate {
	return &x509.Certificate{
		Raw: []byte{serial}, SerialNumber: big.NewInt(int64(serial)),
		NotAfter: time.Now().Add(time.Duration(serial) * time.Hour),
	}
}

func issuerIn(generation uint64, secret byte) *proof.Issuer {
	issuer := proof.NewIssuer([proof.SecretSize]byte{secret}, 1, generation)
	return &issuer
}

// hear is an answer on a connection with one certificate, whose key is derived from another's.
func (c *keyedClient) hear(from byte, issuer *proof.Issuer, derivedFrom string) {
	sealed, _ := issuer.Seal(c.keys.recipient.Public())
	c.takeKeys(certificate(from), revoked.Answer{
		Cluster: issuer.Cluster, UsesOwnSecret: true,
		Keys: []revoked.SealedKey{{Sealed: sealed, VoidedBy: []string{derivedFrom}}},
	})
}

// claim makes a claim now, and returns a function that has a relay answer it with one member's tag.
func (c *keyedClient) claim(by *proof.Issuer) func() error {
	c.serial++
	serial := c.serial
	claim := *c.links.verifier.claimFor(batch.Batch{Serial: serial, Count: 1}, c.now(), &c.keys)
	var grant []byte // That of the leader, and only voter, of a group.
	for _, n := range []uint64{1, 1, 1, 1, 7, 1} {
		grant = binary.LittleEndian.AppendUint64(grant, n)
	}
	grant, tag := proof.SplitTags(by.AppendTags(grant, proof.Polled, claim[:]))
	reply := fastlane.Reply{Last: 7, Proof: proof.AppendStatement(nil, proof.Polled, grant, tag)}
	relay := &fastlane.CallerSession{Session: &fastlane.Session{MustProve: true}}
	return func() error { return c.verify(relay, serial, reply) }
}

func TestAKeyCountsOnlyWhileItsGiverIsInGoodStanding(t *testing.T) {
	for name, lose := range map[string]func(c *keyedClient){
		"the giver is revoked": func(c *keyedClient) {
			c.revoked.Confirm([]string{"serial/1"})
		},
		"its source is revoked": func(c *keyedClient) {
			c.revoked.Confirm([]string{"serial/9"})
		},
		"the giver is accused": func(c *keyedClient) {
			c.revoked.Hear("", certificate(2), []string{"serial/1"})
		},
		"the giver has expired": func(c *keyedClient) {
			time.Sleep(time.Hour)
			c.hear(2, issuerIn(1, 2), "serial/2")
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newKeyedClient()
			stolen := issuerIn(1, 1)
			c.hear(1, stolen, "serial/9")
			c.hear(2, issuerIn(1, 2), "serial/2")
			heldBack := c.claim(stolen)
			if err := heldBack(); err != nil {
				t.Fatalf("a member's tag is refused: %v", err)
			}
			lose(c)
			if heldBack() == nil || c.claim(stolen)() == nil {
				t.Errorf("%s, and its key still counts", name)
			}
			if err := c.claim(issuerIn(1, 2))(); err != nil {
				t.Errorf("%s, and another's tag is refused: %v", name, err)
			}
		})
	}
}

func TestOnlyKeysOfTheOwnClustersLatestGenerationCount(t *testing.T) {
	c := newKeyedClient()
	foreign := proof.NewIssuer([proof.SecretSize]byte{4}, 2, 7)
	c.hear(1, issuerIn(1, 1), "")
	c.hear(2, issuerIn(2, 2), "")
	c.hear(4, &foreign, "")
	if c.claim(&foreign)() == nil {
		t.Error("another cluster's key counts")
	}
	c.revoked.Hear("", certificate(1), []string{"serial/2"})
	if c.claim(issuerIn(1, 1))() == nil {
		t.Error("a replaced group's key counts")
	}

	// A thief's false generation ends with its certificate.
	c = newKeyedClient()
	c.hear(1, issuerIn(1, 1), "")
	c.hear(3, issuerIn(99, 3), "")
	c.revoked.Confirm([]string{"serial/3"})
	if err := c.claim(issuerIn(1, 1))(); err != nil {
		t.Errorf("an honest tag is refused: %v", err)
	}
}

// Release 0.2.0 hands out keys at format level 1 too, but makes no tag under them.
func TestAMemberThatStillSharesItsSecretGivesNoKey(t *testing.T) {
	c := newKeyedClient()
	sealed, _ := issuerIn(1, 1).Seal(c.keys.recipient.Public())
	keys := []revoked.SealedKey{{Sealed: sealed}}
	c.takeKeys(certificate(1), revoked.Answer{Cluster: 1, Keys: keys})
	if !c.lacksKeys() {
		t.Error("the gateway would open a session in which it can check no answer")
	}
	c.hear(1, issuerIn(1, 1), "serial/1")
	if c.lacksKeys() {
		t.Error("the gateway stays away from relays after finalizing")
	}
}
