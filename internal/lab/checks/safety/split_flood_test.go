package safety

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// A range's leader can have its followers make replicas, by splits with IDs of its own choosing.
// They are stored, so they outlast the thief's revocation and a restart.
func TestOneStoreCertificateCannotFillAnotherNodeWithSplits(t *testing.T) {
	labtest.Heavy(t)
	const (
		splits    = 100
		pieces    = 2000
		allowedMB = 200
	)
	s := newForgerScene(t)
	node := s.foreign.Peers[0].StoreId
	victim := s.nodes[node]
	region, commit := s.followerOf(node, *s.roomOn(node))
	before := peakMegabytes(t, victim)
	epoch := *region.RegionEpoch
	began := time.Now()
	for left := uint64(splits); left > 0; left-- {
		split := rangedesc.Change{Kind: rangedesc.Split, Epoch: &epoch, Peer: region.Peers[1]}
		for i := range uint64(pieces) {
			n := left*pieces + i
			split.Pieces = append(split.Pieces, rangedesc.Piece{
				Start: binary.BigEndian.AppendUint64(slices.Clone(region.StartKey), n),
				ID:    1<<42 + n, PeerIDs: []uint64{1<<43 + n, 1<<44 + n},
			})
		}
		commit(&raftpb.Entry{Data: forgeChange(split)})
		epoch.Version += pieces
		time.Sleep(100 * time.Millisecond)
	}
	grown := peakMegabytes(t, victim) - before
	t.Logf("%d MB more after %v", grown, time.Since(began))

	s.mustRun("cert", "revoke", "--role", "store", "--yes", "--name", s.dialer.Identity.Self().Name)
	victim.Kill()
	s.must(victim.Start())
	s.awaitLog(victim, "storage node is up", 2)
	time.Sleep(10 * time.Second)
	kept := peakMegabytes(t, victim) - before
	if grown > allowedMB || kept > allowedMB {
		t.Errorf("%d entries from the thief took %d MB of %s. With the thief revoked and the node "+
			"restarted, they take %d MB", splits, grown, victim.Name, kept)
	}
}
