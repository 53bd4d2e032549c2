package cluster

import (
	"crypto/tls"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const certLifetime = 365 * 24 * time.Hour

var trustRoles = map[Role]trust.Role{
	Member: trust.Member, Relay: trust.Relay, Store: trust.Store, Keeper: trust.Store,
}

// Certs is the --certs directory of a client with the role trust.Admin or trust.Gateway, or ""
// without TLS.
func (c *Cluster) Certs(role trust.Role) string {
	if !c.config.TLS {
		return ""
	}
	return filepath.Join(c.config.Dir, string(role)+"-certs")
}

// IsLone says whether the cluster is a group of one under TLS, which its callers must be told.
func (c *Cluster) IsLone() bool { return c.config.TLS && c.config.Members == 1 }

// OperatorFlags returns the flags with which an admin's command calls the cluster.
func (c *Cluster) OperatorFlags() []string {
	flags := []string{"--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin)}
	if c.IsLone() {
		flags = append(flags, "--lone-member")
	}
	return flags
}

// GatewayOptions returns the options of a client or a Router that calls with a TLS configuration.
func (c *Cluster) GatewayOptions(config *tls.Config) []client.Option {
	options := []client.Option{client.WithTLS(config)}
	if c.IsLone() {
		options = append(options, client.WithLoneMember())
	}
	return options
}

// Dialer calls the nodes as an admin, from a machine that no fault touches.
func (c *Cluster) Dialer() port.Dialer {
	return port.Dialer{Machine: c.observer(), Identity: c.admin}
}

// GRPC connects to one node as an admin. The connection is made again as soon as the node is back,
// and waits up to a minute for a frozen node to answer.
func (c *Cluster) GRPC(n *Node) (*grpc.ClientConn, error) { return GRPCWith(c.Dialer(), n) }

// GRPCWith is like Cluster.GRPC, but uses the dialer's certificate.
func GRPCWith(dialer port.Dialer, n *Node) (*grpc.ClientConn, error) {
	return dialer.GRPC(n.Addr, grpc.WithConnectParams(grpc.ConnectParams{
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
	c.authority, err = trust.OpenAuthority(dir)
	if err != nil {
		c.authority, err = trust.NewAuthority(dir)
		if err != nil {
			return err
		}
	}
	for _, role := range []trust.Role{trust.Admin, trust.Gateway} {
		err := c.authority.Issue(c.Certs(role),
			trust.Caller{Role: role, Name: "lab"}, nil, certLifetime)
		if err != nil {
			return err
		}
	}
	c.admin, err = trust.Load(c.Certs(trust.Admin))
	return err
}

// Certify issues a node its certificate, or renews it.
func (c *Cluster) Certify(n *Node) error {
	if !c.config.TLS {
		return nil
	}
	holder := trust.Caller{Role: trustRoles[n.Role], Name: n.Name}
	hosts := append(c.certifiedIPs(), "localhost")
	return c.authority.Issue(n.certsDir(), holder, hosts, certLifetime)
}

// DialerAs returns a dialer with a certificate for the given role and name, which the cluster's
// authority issues if it has not already. The cluster must use TLS.
func (c *Cluster) DialerAs(holder trust.Caller) (port.Dialer, error) {
	dir := filepath.Join(c.config.Dir, "guests", holder.String())
	id, err := trust.Load(dir)
	if err != nil {
		err = c.authority.Issue(dir, holder, c.certifiedIPs(), certLifetime)
		if err == nil {
			id, err = trust.Load(dir)
		}
	}
	return port.Dialer{Machine: machine.Real(), Identity: id}, err
}
