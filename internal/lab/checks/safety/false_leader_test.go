package safety

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// The thief sends each node of another range a lock of 8 MB, thousands of heartbeats that read
// it, and two changes of membership, which need not even be valid. The nodes must not apply all of
// that in one iteration of their loops. The control has the same entries without the two changes.
//
//suite:quiet
func TestOneStoreCertificateCannotStallARangeThatItHasNoReplicaOf(t *testing.T) {
	labtest.Heavy(t)
	const (
		heartbeats = 100_000
		allowed    = 10 * time.Second
	)
	for name, changes := range map[string]int{"control": 0, "two changes": 2} {
		t.Run(name, func(t *testing.T) {
			s := newForgerScene(t)
			for _, replica := range s.foreign.Peers {
				region, commit := s.followerOf(replica.StoreId, *s.roomOn(replica.StoreId))
				key, _, _ := keycodec.Decode(region.StartKey)
				key = append(key, 'x')
				version := region.RegionEpoch.Version
				lock := forgeWrite(version, &kvrpcpb.PrewriteRequest{
					Mutations:   []*kvrpcpb.Mutation{{Key: key, Value: make([]byte, 8e6)}},
					PrimaryLock: key, StartVersion: 1,
				})
				beat := forgeWrite(version,
					&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: key, StartVersion: 1})
				entries := []*raftpb.Entry{{Data: lock}}
				for range heartbeats {
					entries = append(entries, &raftpb.Entry{Data: beat})
				}
				for range changes {
					stale := forgeChange(rangedesc.Change{Kind: rangedesc.AddLearner})
					data, _ := proto.Marshal(&raftpb.ConfChangeV2{Context: stale})
					entries = append(entries,
						&raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data})
				}
				commit(entries...)
			}
			time.Sleep(time.Second)
			began := time.Now()
			for time.Since(began) < 3*allowed {
				if _, err := s.read(s.key); err == nil {
					break
				}
			}
			t.Logf("the read took %v", time.Since(began))
			if time.Since(began) > allowed {
				t.Errorf("after one message to each of its nodes, range %d, of which the thief "+
					"has no replica, answered no read for %v", s.foreign.Id, time.Since(began))
			}
		})
	}
}
