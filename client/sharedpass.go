package client

// This file is for a group whose upgrade from release 0.1.1 has not been finalized, and whose
// members therefore make their tags under one shared secret. The next release can delete it.
//
// The thief of a member's certificate knows the key of every pass that it has given, and can derive
// those of all passes under a secret that it has read. So the client keeps the best pass from each
// member, and uses the latest among those whose members are not revoked. Passes under a renewed
// secret come with the lists of revoked certificates. No pass counts unless most members vouch that
// they still share the secret (revoked/sharing.go).

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// A new generation's first pass is of the first secret, which a recovery keeps. A client that has
// had a renewed pass gives the members renewalWait to send another. After a restore none comes.
const renewalWait = 2 * revoked.LongPollTime

// offer is a pass, and the member that gave it.
type offer struct {
	pass *proof.Pass
	from *x509.Certificate
}

// sharedPass is the part of a verifier that is for the shared secret.
type sharedPass struct {
	// pass is nil until a member has given one.
	pass *proof.Pass
	// isVoid says that the member which gave the pass is revoked, and that none has replaced it.
	isVoid bool
	// Until doubtedUntil, a pass of the first secret proves nothing.
	doubtedUntil time.Duration
}

// takePass keeps the first of the latest passes. It never goes back to an earlier generation,
// because a group that a recovery has replaced may still be running, and must not be believed.
func (v *verifier) takePass(pass *proof.Pass) {
	if pass == nil || (v.pass != nil && !pass.IsAfter(v.pass)) {
		return
	}
	v.pass = pass
	// A relay which said that the pass was old has been proved right, so that ban does not count.
	for addr, old := range v.bans {
		if old.outdated != nil {
			old.length = 0
			v.bans[addr] = old
		}
	}
}

func (v *verifier) claimUnderPass(b batch.Batch, now time.Duration) sentClaim {
	var nonce [proof.PassNonceSize]byte
	_, _ = v.nonces.Read(nonce[:])
	sent := sentClaim{serial: b.Serial, claim: v.pass.Claim(nonce, b.Count), pass: v.pass}
	sent.isVoid = v.isVoid || (v.pass.Renewal == 0 && now < v.doubtedUntil)
	return sent
}

// errOvertaken drops the answer to a claim from before the upgrade was finalized. It says nothing
// of the relay, and the batch is sent again.
var errOvertaken = errors.New("its claim was made under the shared secret")

func (c *Client) verifyUnderPass(sent *sentClaim, reply fastlane.Reply) error {
	if c.keys.hasLeftSharedSecret {
		return errOvertaken
	}
	if c.links.verifier.isVoid || sent.isVoid {
		return proof.ErrOldPass
	}
	err := sent.pass.Verify(&sent.claim, reply.Last, reply.Proof)
	if errors.Is(err, proof.ErrForged) && proof.HasMarkOf(c.keys.usable, reply.Proof) {
		return proof.ErrUnknownKey
	}
	if errors.Is(err, proof.ErrForged) && len(c.keys.usable) < c.keys.groupSize {
		return errForgedUnlessFinalized
	}
	if err == nil && c.lacksVouchers() {
		return errUnvouched
	}
	return err
}

// errForgedUnlessFinalized is for a client that could not recognize tags under the members' own
// secrets, as when it last heard them on release 0.1.1. It asks them before it blames the relay.
var errForgedUnlessFinalized = fmt.Errorf("%w", proof.ErrForged)

// errUnvouched does not call the relay a liar, since an honest one can cause it too.
var errUnvouched = fmt.Errorf("%w: too few members have said lately that their upgrade is yet "+
	"to be finalized", proof.ErrOldSecret)

// lacksVouchers says whether the client has a pass that may have outlasted finalizing. The lock
// must be held.
func (c *Client) lacksVouchers() bool {
	usesPass := c.links.verifier.pass != nil && !c.keys.hasLeftSharedSecret
	return usesPass && c.watcher != nil && !c.watcher.IsSecretShared()
}

// gatherVouchers precedes a session with a relay, for a client that may reach no member directly.
// If it finds too few, the relay's first answer is refused, and the next session tries again.
func (c *Client) gatherVouchers(relay string) {
	c.searchThrough(relay, func() bool { return !c.lacksVouchers() })
}

// lacksKeys says whether the client has neither a member's own key in use, nor a pass other than
// the outdated one. Before it has chosen its cluster, any member's key will do.
func (c *Client) lacksKeys(outdated *proof.Pass) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chooseKeys()
	usesOwnSecret := func(g *giver) bool { return g.usesOwnSecret && !c.revoked.Refuses(g.cert) }
	if c.cluster.Chosen() == 0 && slices.ContainsFunc(c.keys.givers, usesOwnSecret) {
		return false
	}
	pass := c.links.verifier.pass
	return !c.keys.hasLeftSharedSecret && (pass == nil || pass == outdated)
}

// offerPassOf takes the pass, if any, from a Welcome on a connection. The lock must be held.
func (c *Client) offerPassOf(conn *tls.Conn, encoded []byte) {
	if conn != nil {
		c.offerPass(conn.ConnectionState().PeerCertificates[0], proof.ParsePass(encoded))
	}
}

func (c *Client) offerPass(from *x509.Certificate, pass *proof.Pass) {
	if pass != nil {
		serial := from.SerialNumber.String()
		old := c.offers[serial].pass
		if old == nil || old.Cluster != pass.Cluster || pass.IsAfter(old) {
			c.offers[serial] = offer{pass, from}
		}
	}
	c.choosePass()
}

// choosePass never goes back to an earlier pass. If only those are left, the one in use is void
// until a member gives another. The lock must be held.
func (c *Client) choosePass() {
	v := &c.links.verifier
	var best *proof.Pass
	for _, o := range c.offers {
		if o.pass.Cluster != c.cluster.Chosen() || c.revoked.Refuses(o.from) {
			continue
		}
		if best == nil || o.pass.IsAfter(best) || (o.pass == v.pass && !best.IsAfter(o.pass)) {
			best = o.pass
		}
	}
	before := v.pass
	v.takePass(best)
	if before != nil && before.Renewal > 0 && v.pass.Renewal == 0 {
		v.doubtedUntil = c.now() + renewalWait
	}
	v.isVoid = best == nil || v.pass.IsAfter(best)
	if !v.isVoid {
		v.pass = best // It is as late as the other, whose member may have been revoked.
	}
	// A thief could hold its answers back until the second word has been renewed.
	if (v.isVoid || v.pass != before) && c.hasLapsed(c.now()) {
		for i := range v.claims {
			v.claims[i].isVoid = true
		}
	}
}

// fetchPassThrough gets a pass for a client that may be able to reach only relays. The relay
// tunnels to a member, and a second TLS handshake inside the tunnel hides the pass from the relay.
func (c *Client) fetchPassThrough(ctx context.Context, relay net.Conn, relayAddr string) error {
	defer context.AfterFunc(ctx, func() { relay.Close() })()
	member, err := enterTunnel(ctx, relay, c.tls)
	if err != nil {
		return err
	}
	name := member.ConnectionState().PeerCertificates[0].Subject.CommonName
	encoded, err := fastlane.FetchPass(member)
	if err == nil {
		err = c.checkRevocation(member)
	}
	if err != nil {
		return err
	}
	pass := proof.ParsePass(encoded)
	if pass == nil {
		return fmt.Errorf("%q is no member, or has had no leader yet", name)
	}
	// The relay has chosen the member, so this is the relay's vote.
	if err := c.cluster.Vote(ctx, relayAddr, pass.Cluster, true); err != nil {
		return err
	}
	if err := c.cluster.Check(pass.Cluster); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offerPassOf(member, encoded)
	if c.links.verifier.pass == nil {
		return fmt.Errorf("%q has just been revoked", name)
	}
	return nil
}
