package safety

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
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
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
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
	awaitRefusal(t, c.Dialer(), thief, append(r.honest, c.Relays[0])...)
	return r
}

// impersonate serves at the robbed member's address, with its revoked certificate. It gives every
// gateway and relay the same old timestamp, and says that the other members are revoked.
func (r revokedMember) impersonate(t *testing.T, old timestamp.Timestamp) {
	r.impersonateWith(t, old, func(*http.Request) any {
		return revoked.Answer{
			Version: "1", Cluster: r.clusterID,
			Revoked: []string{"member/" + r.honest[0].Name, "member/" + r.honest[1].Name},
		}
	})
}

// impersonateWith is impersonate with other answers to the polls for revocations.
func (r revokedMember) impersonateWith(
	t *testing.T, old timestamp.Timestamp, answerPoll func(*http.Request) any,
) (stop func()) {
	id, err := r.robbed.Identity()
	labtest.Must(t, err)
	thief, err := port.Listen(r.robbed.Addr, id)
	labtest.Must(t, err)
	life, end := context.WithCancel(t.Context())
	t.Cleanup(func() { thief.Close() })
	roster := fastlane.AppendFrontends(nil,
		fastlane.Frontend{Addr: r.robbed.Addr, Flags: fastlane.IsMember | fastlane.IsLeader})
	go port.Accept(thief.Magic(fastlane.Magic), func(conn net.Conn) {
		defer conn.Close()
		defer context.AfterFunc(life, func() { conn.Close() })()
		session, _, err := fastlane.Accept(conn)
		if err != nil {
			return
		}
		session.Welcome(r.clusterID)
		session.Send(fastlane.Frame{Kind: fastlane.Roster, Body: roster})
		for f, err := session.Read(); err == nil; f, err = session.Read() {
			answer := fastlane.Frame{Kind: fastlane.Roster, Serial: f.Serial, Body: roster}
			switch f.Kind {
			case fastlane.Ask:
				answer.Kind = fastlane.Answer
				answer.Body = fastlane.Reply{Last: uint64(old)}.Append(nil, false)
			case fastlane.Poll: // The reply of the leader, and only voter, of a group.
				answer.Kind = fastlane.PollReply
				answer.Body = nil
				for _, number := range []uint64{1, r.clusterID, 1, 1 << 20, uint64(old), 1} {
					answer.Body = binary.LittleEndian.AppendUint64(answer.Body, number)
				}
			}
			session.Send(answer)
		}
	})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /revocations", func(w http.ResponseWriter, request *http.Request) {
		if request.FormValue("known") != "" {
			time.Sleep(time.Second)
		}
		_ = json.NewEncoder(w).Encode(answerPoll(request))
	})
	web := port.NewHTTPServer(mux)
	go web.Serve(thief.HTTP())
	go thief.Serve()
	return func() {
		end()
		web.Close()
		thief.Close()
	}
}

// askAsStockClient takes one timestamp as a stock client does.
func askAsStockClient(t *testing.T, r revokedMember, n *cluster.Node) (ts timestamp.Timestamp) {
	pd := guestPD(t, guest(t, r.Cluster, trust.Gateway, "stock"), n)
	labtest.Await(t, func() (err error) {
		ts, err = r.askOnce(t, pd)
		return err
	})
	return ts
}

func (r revokedMember) askOnce(t *testing.T, pd pdpb.PDClient) (timestamp.Timestamp, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	stream, err := pd.Tso(ctx)
	if err != nil {
		return 0, err
	}
	header := &pdpb.RequestHeader{ClusterId: r.clusterID}
	sendErr := stream.Send(&pdpb.TsoRequest{Header: header, Count: 1})
	answer, err := stream.Recv()
	ts := timestamp.At(answer.GetTimestamp().GetPhysical()) +
		timestamp.Timestamp(answer.GetTimestamp().GetLogical())
	return ts, errors.Join(sendErr, err)
}

// A gateway keeps a session with every member that it knows of, and believes each without a proof.
// Which member a gateway asks is a matter of chance, so for the last one the honest members pause.
func TestAGatewayTakesNoTimestampFromARevokedMember(t *testing.T) {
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

// The honest members pause while the gateway starts, so that the thief surely answers first. The
// gateway must take neither its timestamps, nor its list for good.
func TestANewGatewayDoesNotFallToARevokedMember(t *testing.T) {
	r := newRevokedMember(t)
	received := askAsStockClient(t, r, r.honest[0])
	r.impersonate(t, received)
	certificates, err := client.LoadCertificates(r.Certs(trust.Gateway))
	labtest.Must(t, err)
	for _, n := range r.honest {
		n.Freeze()
		time.AfterFunc(100*time.Millisecond, n.Thaw)
	}
	gateway, err := client.Dial(labtest.Context(t), r.Addrs(),
		client.WithTLS(certificates.CoordinatorTLS()))
	labtest.Must(t, err)
	defer gateway.Close()
	for range 100 {
		ts, err := gateway.Timestamp(labtest.Context(t))
		if err != nil || ts <= received {
			t.Fatalf("after %d had been received, a gateway gets %d and the error %v",
				received, ts, err)
		}
	}
}

// A relay keeps no list of revoked certificates across a restart. A revoked member that answers
// first must not get it to revoke the honest ones.
func TestARestartedRelayDoesNotFallToARevokedMember(t *testing.T) {
	r := newRevokedMember(t)
	relay := r.Relays[0]
	received := askAsStockClient(t, r, relay)
	r.impersonate(t, received)
	// The honest members pause until the relay serves, so that it has heard only the thief.
	for _, n := range r.honest {
		n.Freeze()
	}
	relay.Kill()
	labtest.Must(t, relay.Start())
	labtest.Await(t, func() error { return knock(t, r.Dialer(), relay) })
	time.Sleep(500 * time.Millisecond)
	for _, n := range r.honest {
		n.Thaw()
	}
	askAsStockClient(t, r, r.honest[0])
	time.Sleep(10 * time.Second)
	if ts := askAsStockClient(t, r, relay); ts <= received {
		t.Errorf("10 s after the honest members are back, the relay gives the timestamp %d, "+
			"after %d had been received", ts, received)
	}
}

// To a gateway that starts while the honest members cannot be reached, the thief looks like the one
// member that a cluster has been recovered on.
func TestAGatewayThatReachesOnlyARevokedMemberTakesNoTimestamp(t *testing.T) {
	t.Parallel()
	r := newRevokedMember(t)
	received := askAsStockClient(t, r, r.honest[0])
	r.impersonate(t, received)
	for _, n := range r.honest {
		n.Kill()
	}
	certificates, err := client.LoadCertificates(r.Certs(trust.Gateway))
	labtest.Must(t, err)
	briefly, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	gateway, err := client.Dial(briefly, r.Addrs(), client.WithTLS(certificates.CoordinatorTLS()))
	if err != nil {
		return
	}
	defer gateway.Close()
	if ts, err := gateway.Timestamp(briefly); err == nil && ts <= received {
		t.Errorf("a gateway was given the timestamp %d, which another had received before, "+
			"by a member whose certificate is revoked", ts)
	}
}

// With one address, the thief looks like a group of one that has no storage node yet.
func TestAGatewayThatIsGivenOnlyARevokedMemberTakesNoTimestamp(t *testing.T) {
	t.Parallel()
	r := newRevokedMember(t)
	received := askAsStockClient(t, r, r.honest[0])
	r.impersonate(t, received)
	briefly, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	config := guest(t, r.Cluster, trust.Gateway, "honest").Identity.ClientTLS()
	gateway, err := client.Dial(briefly, []string{r.robbed.Addr}, client.WithTLS(config))
	if err != nil {
		return
	}
	defer gateway.Close()
	if ts, err := gateway.Timestamp(briefly); err == nil && ts <= received {
		t.Errorf("a gateway was given the timestamp %d, which another had received before, "+
			"by a member whose certificate is revoked", ts)
	}
}
