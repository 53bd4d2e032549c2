package safety

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// revokedMember is a cluster in which one member's machine was broken into. The operator has done
// what the threat model says: its certificate is revoked, and every server knows of that.
type revokedMember struct {
	*cluster.Cluster
	robbed    *cluster.Node
	honest    []*cluster.Node
	clusterID uint64
}

func newRevokedMember(t *testing.T) revokedMember {
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	r := revokedMember{Cluster: c, clusterID: guestHeader(t, c).ClusterId}
	r.robbed = cluster.Except(c.Members, labtest.Leader(t, c))[0]
	r.honest = cluster.Except(c.Members, r.robbed)
	r.robbed.Kill()
	labtest.Await(t, func() error {
		_, err := certCommand(t, c, "revoke", "--role", "member", "--name", r.robbed.Name, "--yes")
		return err
	})
	id, err := r.robbed.Identity()
	labtest.Must(t, err)
	thief := c.Dialer()
	thief.Identity = id
	awaitRefusal(t, c.Dialer(), thief, r.honest...)
	return r
}

// impersonate serves at the robbed member's address, with its revoked certificate. It gives every
// gateway the same old timestamp.
func (r revokedMember) impersonate(t *testing.T, old timestamp.Timestamp) {
	id, err := r.robbed.Identity()
	labtest.Must(t, err)
	thief, err := port.Listen(r.robbed.Addr, id)
	labtest.Must(t, err)
	t.Cleanup(func() { thief.Close() })
	roster := fastlane.AppendFrontends(nil,
		fastlane.Frontend{Addr: r.robbed.Addr, Flags: fastlane.IsMember | fastlane.IsLeader})
	go port.Accept(thief.Magic(fastlane.Magic), func(conn net.Conn) {
		defer conn.Close()
		session, _, err := fastlane.Accept(conn)
		if err != nil {
			return
		}
		session.Welcome(r.clusterID)
		session.Send(fastlane.Frame{Kind: fastlane.Roster, Body: roster})
		for f, err := session.Read(); err == nil; f, err = session.Read() {
			answer := fastlane.Frame{Kind: fastlane.Roster, Serial: f.Serial, Body: roster}
			if f.Kind == fastlane.Ask {
				answer.Kind = fastlane.Answer
				answer.Body = fastlane.Reply{Last: uint64(old)}.Append(nil, false)
			}
			session.Send(answer)
		}
	})
	go thief.Serve()
}

// askAsStockClient takes one timestamp as a stock client does.
func askAsStockClient(t *testing.T, r revokedMember, n *cluster.Node) (ts timestamp.Timestamp) {
	pd := guestPD(t, guest(t, r.Cluster, trust.Gateway, "stock"), n)
	labtest.Await(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		stream, err := pd.Tso(ctx)
		if err != nil {
			return err
		}
		header := &pdpb.RequestHeader{ClusterId: r.clusterID}
		sendErr := stream.Send(&pdpb.TsoRequest{Header: header, Count: 1})
		answer, err := stream.Recv()
		ts = timestamp.At(answer.GetTimestamp().GetPhysical()) +
			timestamp.Timestamp(answer.GetTimestamp().GetLogical())
		return errors.Join(sendErr, err)
	})
	return ts
}

// Gateways never get the list of revoked certificates, and keep a session with every member that
// they know of. So revoking a member's certificate does not stop its thief from serving them.
// Which member a gateway asks is a matter of chance, so for the last one the honest members pause.
func TestAGatewayTakesNoTimestampFromARevokedMember(t *testing.T) {
	knownbug.Expect(t, "revoked-member", "by a member whose certificate is revoked")
	r := newRevokedMember(t)
	received := askAsStockClient(t, r, r.honest[0])
	r.impersonate(t, received)
	certificates, err := client.LoadCertificates(r.Certs(trust.Gateway))
	labtest.Must(t, err)
	const gateways = 40
	for i := range gateways {
		gateway, err := client.Dial(labtest.Context(t), r.Addrs(),
			client.WithTLS(certificates.CoordinatorTLS()))
		labtest.Must(t, err)
		// This is ample time to hear of the revocation from the two honest members.
		time.Sleep(200 * time.Millisecond)
		if i == gateways-1 {
			for _, n := range r.honest {
				n.Freeze()
				defer n.Thaw()
			}
		}
		briefly, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		ts, err := gateway.Timestamp(briefly)
		cancel()
		gateway.Close()
		if err == nil && ts <= received {
			t.Fatalf("gateway %d was given the timestamp %d, which another had received "+
				"before, by a member whose certificate is revoked", i+1, ts)
		}
	}
}
