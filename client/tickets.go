package client

// With TLS, a session opens with a ticket, which package contact gets and may keep on disk.

import (
	"crypto/x509"
	"path/filepath"
	"time"

	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// WithStateDir lets the client keep its tickets in a directory, so that its next start needs no TLS
// handshake. The directory is made if it is missing. Each file can be read only by its owner, and
// is sealed under the certificate's key. A directory that is old, copied, shared, damaged or not
// writable costs only time. A client saves nothing more once its certificate has been renewed.
// With WithRouteFeed, the routes are kept there too. They are not sealed.
//
// It makes a large fleet start several times faster. It is off because many gateways have no disk.
// Turn it on wherever one outlasts the process. See journal/first-contact.md.
func WithStateDir(dir string) Option { return func(o *options) { o.stateDir = dir } }

// StateDir is the directory that was given to WithStateDir, as an absolute path, or is empty.
func (c *Client) StateDir() string { return c.stateDir }

// loadState gives the client its key for proofs, and returns the file of its tickets, if any.
func (c *Client) loadState() (file *contact.File, err error) {
	if c.stateDir != "" {
		c.stateDir, err = filepath.Abs(c.stateDir)
	}
	if err != nil || c.tls == nil {
		return nil, err
	}
	if c.stateDir != "" && !c.noDatagrams {
		file = contact.OpenFile(c.stateDir, c.tls, c.seeds)
	}
	if saved := file.Key(); saved != nil {
		c.keys.recipient, err = proof.ParseRecipient(saved)
	} else {
		c.keys.recipient, err = proof.NewRecipient()
	}
	return file, err
}

// openWallet is for a client that has TLS and datagrams.
func (c *Client) openWallet(file *contact.File) {
	c.wallet = contact.NewWallet(c.life, contact.Config{
		Seeds:    c.seeds,
		IsPinned: c.pinned,
		TLS:      c.tls,
		Key:      c.keys.recipient.Private(),
		Dial:     dialTCP,
		Secure:   secureFrontend,
		Refuses: func(frontend *x509.Certificate, cluster uint64) bool {
			isForeign := c.cluster.Chosen() != 0 && c.cluster.Chosen() != cluster
			return isForeign || c.revoked.HasConfirmed(frontend)
		},
		Overhear: func(h revoked.Hearsay) { c.watcher.Overhear(h) },
		Changed: func(addr string) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if link := c.links.linkTo(addr); link != nil {
				link.Wake()
			}
		},
		Spread: func() time.Duration { return c.fleet().ConnectSpread() },
	}, file)
	c.caller.Tickets = unbannedTickets{c.wallet, c}
}

// unbannedTickets has no ticket for a relay that has lied.
type unbannedTickets struct {
	*contact.Wallet
	client *Client
}

func (t unbannedTickets) For(addr string) (*fastlane.HeldTicket, error) {
	if err := t.client.checkBan(addr); err != nil {
		return nil, err
	}
	return t.Wallet.For(addr)
}

// noteSession tells the wallet whether an address still speaks in datagrams. The session is nil if
// there is none.
func (l *links) noteSession(addr string, session *fastlane.CallerSession) {
	if l.wallet != nil && (session == nil || session.HasConnection()) {
		l.wallet.Lost(addr)
	}
}

// wakeAll has each link ask for its ticket again.
func (l *links) wakeAll() {
	for _, f := range l.frontends {
		linkOf(f).Wake()
	}
}
