package nodekit

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Config says who and where a node is.
type Config struct {
	// Coordinators has the addresses of the cluster's members, as host:port.
	Coordinators []string
	// TLS has the cluster's authority, and a certificate with the role store. The client module's
	// LoadCertificates(dir).CoordinatorTLS() gives one that follows renewals. It is nil only for a
	// cluster without TLS.
	TLS *tls.Config
	// Dir is where the kit keeps the node's ID, in files of its own. Use the engine's directory.
	Dir string
	// Addr is the host:port at which gateways and other nodes reach the engine.
	Addr string
	// Labels say which failures the node shares with others: "zone", "rack" and "host".
	Labels map[string]string
	// CopyBytesPerS is the most that the node can send in all its copies together. If it is 0, only
	// the cluster's budgets apply.
	CopyBytesPerS uint64
}

// maxAnswerBytes has room for the list of as many nodes as a cluster may have.
const maxAnswerBytes = 128 << 20

// Join returns the node that config.Dir belongs to. An empty directory gets a new ID. Join waits
// for the coordinator until ctx ends. It refuses a directory whose Node has not been closed.
func Join(ctx context.Context, config Config) (*Node, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	lock, err := lockDir(config.Dir)
	if err != nil {
		return nil, err
	}
	saved, err := loadState(config.Dir)
	var founding protocol.Founding
	if err == nil && saved.Node == 0 {
		saved.Cluster, founding, err = config.awaitCluster(ctx)
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	n := &Node{config: config, began: time.Now(), state: saved, dirLock: lock}
	n.client = coord.New(coord.Config{Seeds: config.Coordinators, Dial: config.dial, Now: n.now})
	n.client.Joined.Store(saved.Cluster)
	n.client.ChosenFounding.Store(uint64(founding))
	n.copies = newCopies(config.CopyBytesPerS, n.now)
	err = n.client.Retry(ctx, saved.Cluster, func(c *coord.Leader) error { return n.join(ctx, c) })
	if err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// join takes the steps that package coord describes, but for registering. That waits for Run, which
// knows the engine's abilities.
func (n *Node) join(ctx context.Context, c *coord.Leader) error {
	s := &n.state
	if s.Node == 0 {
		nodes, err := c.ListNodes(ctx)
		if err != nil {
			return err
		}
		s.Node, s.Offered, err = c.NewID(ctx, nodes)
		if err == nil {
			err = s.save(n.config.Dir)
		}
		if err != nil {
			return err
		}
	}
	n.id = NodeID(s.Node)
	if s.Offered == nil {
		return nil
	}
	isTaken, err := c.OfferFirstRange(ctx, n.describe(0), s.Offered)
	if err != nil {
		return err
	}
	if isTaken {
		s.First = s.Offered
	}
	s.Offered = nil
	return s.save(n.config.Dir)
}

func (c Config) check() error {
	if len(c.Coordinators) == 0 || c.Dir == "" {
		return errors.New("nodekit.Config needs Coordinators, a Dir and an Addr")
	}
	for _, addr := range append([]string{c.Addr}, c.Coordinators...) {
		host, port, err := net.SplitHostPort(addr)
		if err != nil || host == "" || port == "" || strings.ContainsAny(addr, " \t\r\n/") {
			return fmt.Errorf("%q in nodekit.Config is no address: give host:port", addr)
		}
	}
	return nil
}

func (c Config) dial(addr string) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if c.TLS != nil {
		security = credentials.NewTLS(onlyMembers(c.TLS))
	}
	redial := backoff.DefaultConfig
	redial.BaseDelay = coord.MaxRetryPause / 10
	redial.MaxDelay = coord.MaxRetryPause
	return grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(security),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAnswerBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: 10 * time.Second, Timeout: coord.CallTimeout,
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: redial, MinConnectTimeout: coord.CallTimeout,
		}))
}

var memberID = regexp.MustCompile(`^spiffe://[^/]+(/.*)?/meridian/member/[^/]+$`)

// isMember goes by the organizational unit, or by a SPIFFE ID, as docs/operating.md says.
func isMember(cert *x509.Certificate) bool {
	return slices.Equal(cert.Subject.OrganizationalUnit, []string{"member"}) ||
		(len(cert.URIs) == 1 && memberID.MatchString(cert.URIs[0].String()))
}

// onlyMembers keeps any other holder of one of the cluster's certificates from giving commands.
func onlyMembers(given *tls.Config) *tls.Config {
	config := given.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if cert := state.PeerCertificates[0]; !isMember(cert) {
			return fmt.Errorf("%s is not a member: check Config.Coordinators", cert.Subject)
		}
		if given.VerifyConnection != nil {
			return given.VerifyConnection(state)
		}
		return nil
	}
	return config
}

// awaitCluster finds the cluster that an empty node is to join. Addresses are reused, so to believe
// the first answer would leave that to a race.
func (c Config) awaitCluster(ctx context.Context) (uint64, protocol.Founding, error) {
	for tries := 0; ; tries++ {
		answers, failure := c.askForClusters(ctx)
		cluster, err := chooseCluster(c.Coordinators, answers, func(addr string) []string {
			return resolve(ctx, addr)
		})
		if cluster != 0 || err != nil {
			return cluster, foundingAmong(answers), err
		}
		if tries%60 == 0 {
			slog.Warn("waiting for the coordinator, at most of its addresses", "why", failure)
		}
		select {
		case <-time.After(coord.MaxRetryPause):
		case <-ctx.Done():
			return 0, 0, errors.Join(context.Cause(ctx), failure)
		}
	}
}

// foundingAmong returns the first founding that an answer tells, if any does.
func foundingAmong(answers []*pdpb.GetMembersResponse) (first protocol.Founding) {
	for _, answer := range answers {
		first = cmp.Or(first, protocol.ToldFounding(answer.GetHeader()))
	}
	return first
}

// chooseCluster takes the answer from each address, which is nil if none has named a cluster. It
// returns zero until a cluster has answered at most addresses, or lists the rest of those as its
// members'. While the node's own cluster is down, another may be the only one to answer.
func chooseCluster(
	addrs []string, answers []*pdpb.GetMembersResponse, targetsOf func(addr string) []string,
) (uint64, error) {
	var cluster uint64
	var foundAt string
	isOwn := map[string]bool{}
	for i, answer := range answers {
		if answer == nil {
			continue
		}
		isNamesake := protocol.ToldFounding(answer.Header).Contradicts(foundingAmong(answers))
		if cluster != 0 && (answer.Header.ClusterId != cluster || isNamesake) {
			return 0, fmt.Errorf("%s and %s are of different clusters: take the other cluster's "+
				"out of Config.Coordinators", foundAt, addrs[i])
		}
		cluster = answer.Header.ClusterId
		foundAt = addrs[i]
		isOwn[addrs[i]] = true
		for _, member := range answer.Members {
			for _, url := range member.ClientUrls {
				_, addr, _ := strings.Cut(url, "://")
				isOwn[addr] = true
			}
		}
	}
	isListed := func(addr string) bool { return isOwn[addr] }
	own := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool {
		return !isOwn[addr] && (cluster == 0 || !slices.ContainsFunc(targetsOf(addr), isListed))
	})
	if 2*len(own) <= len(addrs) {
		return 0, nil
	}
	return cluster, nil
}

// resolve returns the addresses that a host:port stands for, or none if the lookup fails.
func resolve(ctx context.Context, addr string) (targets []string) {
	ctx, cancel := context.WithTimeout(ctx, coord.CallTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(addr)
	ips, _ := net.DefaultResolver.LookupHost(ctx, host)
	for _, ip := range ips {
		targets = append(targets, net.JoinHostPort(ip, port))
	}
	return targets
}

// askForClusters returns the answer from each address, and why some have named no cluster.
func (c Config) askForClusters(ctx context.Context) ([]*pdpb.GetMembersResponse, error) {
	answers := make([]*pdpb.GetMembersResponse, len(c.Coordinators))
	failures := make([]error, len(c.Coordinators))
	var asking sync.WaitGroup
	for i, addr := range c.Coordinators {
		asking.Go(func() { answers[i], failures[i] = c.askForCluster(ctx, addr) })
	}
	asking.Wait()
	return answers, errors.Join(failures...)
}

func (c Config) askForCluster(ctx context.Context, addr string) (*pdpb.GetMembersResponse, error) {
	conn, err := c.dial(addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	answer, err := coord.Call(ctx, pdpb.NewPDClient(conn).GetMembers, new(pdpb.GetMembersRequest))
	if answer.GetHeader().GetClusterId() != 0 {
		return answer, nil
	}
	return nil, errors.Join(fmt.Errorf("%s names no cluster", addr), err)
}
