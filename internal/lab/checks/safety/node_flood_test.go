package safety

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// registerNodes registers nodes from the ID 1000 on, until it has that many or is refused. It
// returns the IDs that were accepted.
func registerNodes(
	t *testing.T, pd pdpb.PDClient, header *pdpb.RequestHeader, count int,
	labels []*metapb.StoreLabel,
) (ids []uint64) {
	for id := uint64(1000); len(ids) < count; id++ {
		store := &metapb.Store{Id: id, Address: fmt.Sprintf("node%d.invalid:1", id), Labels: labels}
		var refusal *pdpb.Error
		labtest.Await(t, func() error {
			request := &pdpb.PutStoreRequest{Header: header, Store: store}
			answer, err := pd.PutStore(t.Context(), request)
			refusal = answer.GetHeader().GetError()
			if refusal.GetType() == pdpb.ErrorType_NOT_BOOTSTRAPPED {
				return fmt.Errorf("%v", refusal)
			}
			return err
		})
		if refusal != nil {
			t.Logf("after %d nodes the thief is refused: %v", len(ids), refusal)
			break
		}
		ids = append(ids, id)
		if len(ids) == 1 {
			time.Sleep(rangemap.AliveWithin) // A name is shared only with a silent node.
		}
	}
	return ids
}

// startWithBulkyNodes has a thief try to register nodes with 8 KiB of labels, which JSON makes
// 48 KiB because they are control characters.
func startWithBulkyNodes(t *testing.T, nodes int) *cluster.Cluster {
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 1})
	var labels []*metapb.StoreLabel
	for i := range 16 {
		text := fmt.Sprintf("%02d%s", i, strings.Repeat("\x01", 254))
		labels = append(labels, &metapb.StoreLabel{Key: text, Value: text})
	}
	thief := guestPD(t, guest(t, c, trust.Store, "thief"), labtest.Leader(t, c))
	registerNodes(t, thief, guestHeader(t, c), nodes, labels)
	return c
}

// One certificate may register 2,000 nodes, and no record is ever deleted. Every member keeps them
// all, and they are in every backup.
func TestOneStoreCertificateCannotSwellTheMembersState(t *testing.T) {
	const (
		nodes = 300
		// allowedBytes is 4 KiB for each node that one certificate may have.
		allowedBytes = 8 << 20
	)
	c := startWithBulkyNodes(t, nodes)
	backup := filepath.Join(t.TempDir(), "backup")
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "backup", backup,
			"--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin))
		return err
	})
	info, err := os.Stat(backup)
	labtest.Must(t, err)
	if info.Size() > allowedBytes {
		t.Errorf("%d nodes of one certificate have swollen the members' state to %d MB",
			nodes, info.Size()/1e6)
	}
}

// The members' state has outgrown what one message between them can carry, and a member that
// reboots needs all of it.
func TestOneStoreCertificateCannotKeepARebootedMemberFromRejoining(t *testing.T) {
	labtest.Heavy(t)
	c := startWithBulkyNodes(t, 1100)
	labtest.Await(t, func() error {
		_, err := certCommand(t, c, "revoke", "--role", "store", "--name", "thief", "--yes")
		return err
	})

	// Two members are rebooted in turn, as for an update of their kernels.
	gateway := guestGateway(t, c, "gw")
	for _, n := range cluster.Except(c.Members, labtest.Leader(t, c)) {
		labtest.Must(t, n.Reboot())
		labtest.Must(t, n.Start())
		minute, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := cluster.Await(minute, func() error { return c.Current(minute, n) })
		cancel()
		if err != nil {
			t.Errorf("member %s is still out a minute after its reboot: %v", n.Name, err)
		}
	}
	briefly, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := gateway.Timestamp(briefly); err != nil {
		t.Errorf("all members run, the thief is revoked, and no timestamp comes: %v", err)
	}
}

// The leader keeps the lists of each node's last heartbeat, of up to 262,144 IDs each. Without a
// budget, the 2,000 nodes of one certificate could make it hold over 20 GB.
// The lists of 100 nodes are 1 GB of live data, however the garbage collector is timed.
func TestOneStoreCertificatesHeartbeatsDoNotFillTheLeader(t *testing.T) {
	const (
		nodes = 100
		// allowedMB is twice what the threat model allows one identity's requests.
		allowedMB = 512
	)
	for name, length := range map[string]int{"control": 6000, "long lists": 1 << 18} {
		t.Run(name, func(t *testing.T) {
			c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Stores: 1})
			leader := c.Members[0]
			header := guestHeader(t, c)
			thief := guestPD(t, guest(t, c, trust.Store, "thief"), leader)
			list := make([]uint64, length)
			lists := &protocol.Serving{
				Served: list, Waiting: list, WaitsFor: list, Unheard: list, Banned: list,
			}
			stats := pdext.Heartbeat{
				Figures: protocol.Figures{
					Stats: new(pdpb.StoreStats), Serving: lists, ServingDigest: lists.Digest(),
				},
			}.Encode(header).Stats
			memory := leader.MemoryGauge()
			before := memory()
			for i, id := range registerNodes(t, thief, header, nodes, nil) {
				stats.StoreId = id
				_, _ = thief.StoreHeartbeat(labtest.Context(t),
					&pdpb.StoreHeartbeatRequest{Header: header, Stats: stats})
				if grownMB := (memory() - before) >> 20; grownMB > allowedMB {
					t.Fatalf("one heartbeat from each of %d nodes has made the leader grow by "+
						"%d MB, and the certificate may have 2,000 nodes", i+1, grownMB)
				}
			}
		})
	}
}
