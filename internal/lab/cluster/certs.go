package cluster

import (
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const certLifetime = 365 * 24 * time.Hour

var trustRoles = map[Role]trust.Role{Member: trust.Member, Relay: trust.Relay, Store: trust.Store}

// Certs is the --certs directory of a client with the role trust.Admin or trust.Gateway, or "" without TLS.
func (c *Cluster) Certs(role trust.Role) string {
	if !c.config.TLS {
		return ""
	}
	return filepath.Join(c.config.Dir, string(role)+"-certs")
}

// Dialer calls the nodes as an admin, from a machine that no fault touches.
func (c *Cluster) Dialer() port.Dialer {
	return port.Dialer{Machine: machine.Real(), Identity: c.admin}
}

// GRPC connects to one node as an admin. It reconnects as soon as the node is back, and outwaits a frozen one.
func (c *Cluster) GRPC(n *Node) (*grpc.ClientConn, error) {
	return c.Dialer().GRPC(n.Addr, grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: pollEvery, Multiplier: 1, MaxDelay: pollEvery},
		MinConnectTimeout: time.Minute,
	}))
}

func (n *Node) certsDir() string { return filepath.Join(n.dir, "certs") }

func (c *Cluster) openAuthority() (err error) {
	if !c.config.TLS {
		return nil
	}
	dir := filepath.Join(c.config.Dir, "authority")
	if c.authority, err = trust.OpenAuthority(dir); err != nil {
		if c.authority, err = trust.NewAuthority(dir); err != nil {
			return err
		}
	}
	for _, role := range []trust.Role{trust.Admin, trust.Gateway} {
		if err := c.authority.Issue(c.Certs(role), trust.Caller{Role: role, Name: "lab"}, nil, certLifetime); err != nil {
			return err
		}
	}
	c.admin, err = trust.Load(c.Certs(trust.Admin))
	return err
}

func (c *Cluster) certify(n *Node) error {
	if !c.config.TLS {
		return nil
	}
	holder := trust.Caller{Role: trustRoles[n.Role], Name: n.Name}
	return c.authority.Issue(n.certsDir(), holder, []string{"127.0.0.1", "localhost"}, certLifetime)
}

// DialerAs calls the nodes of a cluster with TLS under a certificate that its authority makes for the purpose.
func (c *Cluster) DialerAs(holder trust.Caller) (port.Dialer, error) {
	dir := filepath.Join(c.config.Dir, "guests", holder.String())
	id, err := trust.Load(dir)
	if err != nil {
		if err = c.authority.Issue(dir, holder, []string{"127.0.0.1"}, certLifetime); err == nil {
			id, err = trust.Load(dir)
		}
	}
	return port.Dialer{Machine: machine.Real(), Identity: id}, err
}
