package cluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// connect moves a new node to a host of its own, if the cluster has a Network. The node keeps its
// port number, because package fault identifies processes by that.
func (c *Cluster) connect(n *Node) (err error) {
	if c.config.Network == nil {
		return nil
	}
	n.Net, err = c.config.Network.AddHost()
	if err != nil {
		return err
	}
	_, number, err := net.SplitHostPort(n.Addr)
	n.Addr = net.JoinHostPort(n.Net.IP.String(), number)
	if c.config.UsesNames {
		n.Addr = net.JoinHostPort(n.Net.Name(), number)
	}
	return err
}

// certifiedIPs lists the addresses that a certificate made now is good for. They are those of all
// hosts so far, because a spare may stand in for any node that was laid out before it.
func (c *Cluster) certifiedIPs() []string {
	ips := []string{"127.0.0.1"}
	if c.config.Network == nil {
		return ips
	}
	for _, h := range c.config.Network.Hosts() {
		ips = append(ips, h.IP.String())
		if c.config.UsesNames {
			ips = append(ips, h.Name())
		}
	}
	return append(ips, c.config.Network.Observer.IP.String())
}

// HomeIP is where the nodes reach this process.
func (c *Cluster) HomeIP() string {
	if c.config.Network == nil {
		return "127.0.0.1"
	}
	return c.config.Network.Home.IP.String()
}

// Listen opens a port that the nodes can reach, on a machine that no fault touches.
func (c *Cluster) Listen(id *trust.Identity) (p *port.Port, err error) {
	if c.config.Network == nil {
		return port.Listen("127.0.0.1:0", id)
	}
	observer := c.config.Network.Observer
	err = observer.Do(func() error {
		p, err = port.Listen(observer.IP.String()+":0", id)
		return err
	})
	return p, err
}

// Hosts returns the nodes' hosts on the Network.
func Hosts(nodes ...*Node) (hosts []*network.Host) {
	for _, n := range nodes {
		hosts = append(hosts, n.Net)
	}
	return hosts
}

// observer is a machine that no fault touches.
func (c *Cluster) observer() *machine.Machine {
	m := machine.Real()
	if c.config.Network != nil {
		m.Dial = c.config.Network.Observer.Dial
	}
	return m
}

func (c *Cluster) dial(ctx context.Context, n *Node) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return c.observer().Dial(ctx, n.Addr)
}

// Metric reads one metric without labels from a node.
func (c *Cluster) Metric(ctx context.Context, n *Node, name string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet,
		"http://"+n.Addr+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(page)) {
		if value, found := strings.CutPrefix(line, name+" "); found {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", n.Name, name)
}
