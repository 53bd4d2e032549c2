package safety

import (
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// The thief leads a range that it shares with node 2, and commits a lock that is a day ahead.
func TestIgnoringTheThiefIsEnoughToRestoreAfterItHasPlantedAWrite(t *testing.T) {
	labtest.AtFirstLevel(t)
	labtest.Heavy(t) // On a crowded machine, the node may need over 2 s to ask the oracle.
	restoreAfterPlanting(t, func(forgerScene) {})
}

// With the coordinator gone, only the roll shows that the oracle's time has not leapt by a day.
func TestIgnoringTheThiefIsEnoughToRestoreAfterItHasPlantedAWriteInTheOutage(t *testing.T) {
	restoreAfterPlanting(t, func(s forgerScene) { s.Members[0].Kill() })
}

func restoreAfterPlanting(t *testing.T, beforePlanting func(forgerScene)) {
	s := newForgerScene(t)
	backup := s.backUp()
	region, commit := s.followerOf(2, *s.roomOn(2))
	key := append(firstKeyOf(region), 'b')
	beforePlanting(s)
	commit(&raftpb.Entry{Data: forgeWrite(region.RegionEpoch.Version, &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Key: key}}, PrimaryLock: key,
		StartVersion: uint64(timestamp.At(time.Now().Add(24 * time.Hour).UnixMilli())),
	})})
	time.Sleep(2 * time.Second)

	member := s.Members[0]
	s.must(member.Wipe())
	out, err := labtest.RunNaming(t, "restore", backup, "--dry-run", "--name", member.Name,
		"--data", member.DataDir(), "--certs", s.Certs(trust.Admin),
		"--ignore-store", s.dialer.Identity.Self().Name)
	if err != nil {
		t.Errorf("only honest nodes were asked, but: %v: %s", err, strings.TrimSpace(out))
	}
}
