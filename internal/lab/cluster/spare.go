package cluster

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/ledgerline/meridian/internal/trust"
)

// AddSpares lays out machines that are not part of the cluster. Start, Settle and the lists of
// nodes leave them out, so a caller can bring them in and take them away while other methods run.
// It may be called once for each role, and not concurrently with any other method.
func (c *Cluster) AddSpares(role Role, count int) ([]*Node, error) {
	members := slices.Clip(c.Members)
	relays := slices.Clip(c.Relays)
	stores := slices.Clip(c.Stores)
	defer func() {
		c.Members = members
		c.Relays = relays
		c.Stores = stores
	}()
	var added []*Node
	for range count {
		n, err := c.Add(role)
		if err != nil {
			return nil, err
		}
		added = append(added, n)
		c.spares = append(c.spares, n)
	}
	return added, nil
}

// Machines lists the nodes and the spares that have one of the roles or, if none is given, all.
func (c *Cluster) Machines(roles ...Role) []*Node {
	return slices.DeleteFunc(slices.Concat(c.Nodes(), c.spares), func(n *Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, n.Role)
	})
}

// SetFlag gives a flag a value from the node's next Start on. An empty value takes the flag away.
func (n *Node) SetFlag(flag, value string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	args := slices.Clone(n.Args)
	if at := slices.Index(args, flag); at >= 0 {
		args = slices.Delete(args, at, at+2)
	}
	if value != "" {
		args = append(args, flag, value)
	}
	n.Args = args
}

// Flag is the value of a flag at the node's next Start, or "" if it has none.
func (n *Node) Flag(flag string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if at := slices.Index(n.Args, flag); at >= 0 {
		return n.Args[at+1]
	}
	return ""
}

// Identity loads the node's own certificate. It is nil without TLS.
func (n *Node) Identity() (*trust.Identity, error) {
	if n.Flag("--certs") == "" {
		return nil, nil
	}
	return trust.Load(n.certsDir())
}

// Command prepares an operator's command, which runs on this node's machine with an admin's
// certificate.
func (c *Cluster) Command(ctx context.Context, on *Node, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.config.Binary, args...)
	cmd.Env = append(os.Environ(),
		"MERIDIAN_BOOT_DIR="+on.bootDir(), "MERIDIAN_CERTS="+c.Certs(trust.Admin),
		"MERIDIAN_TRUST_BOOT_DIR=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd
}
