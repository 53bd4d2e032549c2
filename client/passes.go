package client

// The thief of a member's certificate knows the key of every pass that it has given, and can derive
// those of all passes under a secret that it has read. So the client keeps the best pass from each
// member, and uses the latest among those whose members are not revoked. Passes under a renewed
// secret come with the lists of revoked certificates.

import (
	"crypto/tls"
	"crypto/x509"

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

// takeRenewedPass is called with a member's answer to a poll for revocations.
func (c *Client) takeRenewedPass(from *x509.Certificate, encoded []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offerPass(from, proof.ParseRenewedPass(encoded))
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
