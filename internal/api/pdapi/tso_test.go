package pdapi_test

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// openTso returns a stream to n that has had one answer, and a request for it.
func openTso(
	t *testing.T, c *cluster.Cluster, n *cluster.Node,
) (pdpb.PD_TsoClient, *pdpb.TsoRequest) {
	conn, err := c.GRPC(n)
	labtest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	ctx := labtest.Context(t)
	client := pdpb.NewPDClient(conn)
	var members *pdpb.GetMembersResponse
	labtest.Await(t, func() (err error) {
		members, err = client.GetMembers(ctx, new(pdpb.GetMembersRequest))
		return err
	})
	stream, err := client.Tso(ctx)
	labtest.Must(t, err)
	request := &pdpb.TsoRequest{
		Header: &pdpb.RequestHeader{ClusterId: members.Header.ClusterId},
		Count:  1,
	}
	labtest.Must(t, stream.Send(request))
	_, err = stream.Recv()
	labtest.Must(t, err)
	return stream, request
}

// This is tikv/pd issue 7955. Any error other than "not leader" costs a stock client a failed
// request, or a wait of half a second.
func TestAStoppingProcessEndsItsStreamsWithNotLeader(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1})
	for _, n := range []*cluster.Node{c.Relays[0], labtest.Leader(t, c)} {
		idle, _ := openTso(t, c, n)
		busy, request := openTso(t, c, n)
		stopped := make(chan error)
		go func() { stopped <- n.Stop() }()
		var busyErr error
		for busyErr == nil {
			_ = busy.Send(request) // Recv tells why it failed.
			_, busyErr = busy.Recv()
		}
		_, idleErr := idle.Recv()
		for _, err := range []error{busyErr, idleErr} {
			if !strings.Contains(err.Error(), "not leader") {
				t.Errorf("a stream to %s ended with %v", n.Name, err)
			}
		}
		labtest.Must(t, <-stopped)
	}
}

func TestAClientThatNeverReadsLosesOnlyItsOwnStream(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1})
	other, _ := openTso(t, c, c.Members[0])
	unread, request := openTso(t, c, c.Members[0])
	for unread.Send(request) == nil {
	}
	var err error
	for err == nil {
		_, err = unread.Recv()
	}
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("the stream ended with %v", err)
	}
	labtest.Must(t, other.Send(request))
	_, err = other.Recv()
	labtest.Must(t, err)
}
