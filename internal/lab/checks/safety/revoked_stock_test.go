package safety

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/stockclient"
)

// thiefsMillis is the time in every timestamp of a pdThief.
const thiefsMillis = 1000

// pdThief tells stock clients that it leads, and gives them old timestamps.
type pdThief struct {
	pdpb.UnimplementedPDServer
	header  *pdpb.ResponseHeader
	addr    string
	counter atomic.Int64
}

func startPDThief(t *testing.T, robbed *cluster.Node, clusterID uint64) {
	id, err := robbed.Identity()
	labtest.Must(t, err)
	p, err := port.Listen(robbed.Addr, id)
	labtest.Must(t, err)
	t.Cleanup(func() { p.Close() })
	server := port.NewGRPCServer(id)
	t.Cleanup(server.Stop)
	header := &pdpb.ResponseHeader{ClusterId: clusterID}
	pdpb.RegisterPDServer(server, &pdThief{header: header, addr: robbed.Addr})
	listener := p.GRPC()
	go server.Serve(listener)
	go p.Serve()
}

func (p *pdThief) GetMembers(
	context.Context, *pdpb.GetMembersRequest,
) (*pdpb.GetMembersResponse, error) {
	self := &pdpb.Member{MemberId: 1, ClientUrls: []string{"https://" + p.addr}}
	members := []*pdpb.Member{self}
	return &pdpb.GetMembersResponse{Header: p.header, Members: members, Leader: self}, nil
}

func (p *pdThief) Tso(stream pdpb.PD_TsoServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		logical := p.counter.Add(int64(request.Count))
		last := &pdpb.Timestamp{Physical: thiefsMillis, Logical: logical}
		_ = stream.Send(&pdpb.TsoResponse{Header: p.header, Count: request.Count, Timestamp: last})
	}
}

// openGuardedPD returns a call for a timestamp's time, and the Router, which is given all members.
func openGuardedPD(
	t *testing.T, c *cluster.Cluster, addrs ...string,
) (func() (int64, error), *client.Router) {
	dir := c.Certs(trust.Gateway)
	certificates, err := client.LoadCertificates(dir)
	labtest.Must(t, err)
	router, err := client.NewRouter(c.Addrs(), client.WithTLS(certificates.CoordinatorTLS()))
	labtest.Must(t, err)
	t.Cleanup(router.Close)
	stock.Hush()
	guarded, err := stockclient.Dial(t.Context(), addrs, pd.SecurityOption{
		CAPath:   filepath.Join(dir, trust.CAFile),
		CertPath: filepath.Join(dir, trust.CertFile),
		KeyPath:  filepath.Join(dir, trust.KeyFile),
	}, stockclient.RefuseRevoked(router))
	labtest.Must(t, err)
	t.Cleanup(guarded.Close)
	return func() (int64, error) {
		briefly, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		millis, _, err := guarded.GetTS(briefly)
		return millis, err
	}, router
}

// The client asks its addresses in order, and the thief's comes first.
func TestANewGuardedStockClientTakesNoTimestampFromARevokedMember(t *testing.T) {
	t.Parallel()
	r := newRevokedMember(t)
	startPDThief(t, r.robbed, r.clusterID)
	ask, _ := openGuardedPD(t, r.Cluster, r.robbed.Addr, r.honest[0].Addr, r.honest[1].Addr)
	labtest.Await(t, func() error {
		millis, err := ask()
		if err == nil && millis == thiefsMillis {
			t.Fatal("the client has a timestamp from a member whose certificate is revoked")
		}
		return err
	})
}

// The thief has the client's stream before the theft is noticed.
func TestAGuardedStockClientLeavesAMemberThatIsRevoked(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	clusterID := guestHeader(t, c).ClusterId
	robbed := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	robbed.Kill()
	startPDThief(t, robbed, clusterID)
	ask, router := openGuardedPD(t, c, robbed.Addr)
	labtest.Await(t, func() error {
		_, err := ask()
		return err
	})
	labtest.Await(t, func() error {
		_, err := certCommand(t, c, "revoke", "--role", "member", "--name", robbed.Name, "--yes")
		return err
	})
	config := guest(t, c, trust.Gateway, "probe").Identity.ClientTLS(trust.Member)
	labtest.Await(t, func() error {
		conn, err := router.DialNode(labtest.Context(t), robbed.Addr, config)
		if err == nil {
			conn.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "has been revoked") {
			return errors.Join(errors.New("the Router has not heard of the revocation"), err)
		}
		return nil
	})
	for range 2 {
		if _, err := ask(); err == nil {
			t.Fatal("the client has a timestamp from a member whose certificate is revoked")
		}
	}
}
