package networks

import (
	"context"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Random loss stalls TCP only now and then. A link that drops every full packet does so for good,
// and lets datagrams pass in the same way.
func TestALongEntryIsCommittedWhileTCPBetweenTheMembersStalls(t *testing.T) {
	n, err := network.New()
	labtest.Must(t, err)
	t.Cleanup(n.Close)
	c := labtest.Start(t, cluster.Config{Network: n, AdmitsClientGo: true})
	members := cluster.Hosts(c.Members...)
	_, err = n.Impair(network.Impairment{MaxPacketBytes: 1400},
		network.Links{From: members, To: members})
	labtest.Must(t, err)
	labtest.Await(t, func() error {
		conn, err := c.GRPC(labtest.Leader(t, c))
		labtest.Must(t, err)
		defer conn.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		put := &etcdpb.PutRequest{Key: []byte("k"), Value: make([]byte, 3000)}
		_, err = etcdpb.NewKVClient(conn).Put(ctx, put)
		return err
	})
}
