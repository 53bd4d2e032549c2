package kvapi_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/store/kvapi"
)

// lockScene is a cluster that checks outcomes, with one range below "m" and one above.
type lockScene struct {
	*testing.T
	cluster *standin.Cluster
	txns    *txnkv.Client
	node    tikvpb.TikvClient
}

func newLockScene(t *testing.T) lockScene {
	cluster, txns, _ := start(t)
	cluster.ChecksOutcomes.Store(true)
	cluster.SplitAt(keycodec.Encode([]byte("m")))
	node, _ := direct(t, cluster)
	return lockScene{t, cluster, txns, node}
}

func (s lockScene) now() uint64 { return must(s.txns.GetTimestamp(s.Context())) }

func (s lockScene) route(key string) kvapi.Route {
	route, _ := s.cluster.Leading(keycodec.Encode([]byte(key)))
	return route
}

// leave locks key, and leaves its transaction in some state at primary.
func (s lockScene) leave(state, primary, key string) (startTS, commitTS uint64) {
	ctx := s.Context()
	startTS = s.now()
	lock := func(key string) {
		must(s.node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: s.route(key), StartVersion: startTS, MinCommitTs: startTS + 1,
			PrimaryLock: []byte(primary), LockTtl: 600_000,
			Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("paid")}},
		}))
	}
	lock(key)
	if state != "absent" {
		lock(primary)
	}
	keys := [][]byte{[]byte(primary)}
	switch state {
	case "committed", "deleted":
		commitTS = s.now()
		must(s.node.KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: s.route(primary), Keys: keys, StartVersion: startTS, CommitVersion: commitTS,
		}))
	case "rolled back":
		must(s.node.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{
			Context: s.route(primary), Keys: keys, StartVersion: startTS,
		}))
	}
	if state == "deleted" {
		ok(s.cluster.Replay(keycodec.Encode(keys[0]),
			&kvrpcpb.DeleteRangeRequest{StartKey: keys[0], EndKey: []byte(primary + "!")}))
	}
	return startTS, commitTS
}

// get reads a key, and sums up the reply.
func (s lockScene) get(route kvapi.Route, key string, ts uint64) string {
	request := &kvrpcpb.GetRequest{Context: route, Key: []byte(key), Version: ts}
	switch reply := must(s.node.KvGet(s.Context(), request)); {
	case reply.RegionError != nil:
		return "refused"
	case reply.Error != nil:
		return "locked"
	default:
		return string(reply.Value)
	}
}

func TestALockIsResolvedOnlyAsItsOwnPrimaryKeySays(t *testing.T) {
	s := newLockScene(t)
	wants := map[string]string{
		"committed": "paid", "deleted": "paid", "rolled back": "",
		"undecided": "locked", "absent": "locked",
	}
	for state, want := range wants {
		for variant := range 8 {
			key := fmt.Sprint("z", state, variant)
			primary := "a" + key
			if variant&1 != 0 {
				primary = "n" + key // This is in the lock's own range.
			}
			startTS, commitTS := s.leave(state, primary, key)
			request := &kvrpcpb.ResolveLockRequest{Context: s.route(key), StartVersion: startTS}
			if variant&2 != 0 {
				request.Keys = [][]byte{[]byte(key)}
			}
			if variant&4 != 0 {
				request.CommitVersion = s.now()
			}
			reply := must(s.node.KvResolveLock(t.Context(), request))
			if isRefused := reply.RegionError != nil; isRefused != (want == "locked") {
				t.Errorf("%s: the request %v got %v", state, request, reply)
			}
			readTS := commitTS
			if commitTS == 0 {
				readTS = s.now()
			}
			if got := s.get(s.route(key), key, readTS); got != want {
				t.Errorf("%s: after %v, a read got %q, not %q", state, request, got, want)
			}
		}
	}
}

func TestAReadGetsPastALockOnlyAsItsOwnPrimaryKeySays(t *testing.T) {
	s := newLockScene(t)
	check := func(key string, startTS, readTS uint64, want string) {
		t.Helper()
		ignoring := s.route(key)
		ignoring.ResolvedLocks = []uint64{startTS}
		believing := s.route(key)
		believing.CommittedLocks = []uint64{startTS}
		for _, route := range []kvapi.Route{ignoring, believing} {
			if got := s.get(route, key, readTS); got != want {
				t.Errorf("a read of %q with %v got %q, not %q", key, route, got, want)
			}
		}
	}
	startTS, commitTS := s.leave("committed", "a1", "z1")
	check("z1", startTS, commitTS, "paid")
	check("z1", startTS, commitTS-1, "")
	startTS, _ = s.leave("rolled back", "a2", "z2")
	check("z2", startTS, s.now(), "")
	startTS, _ = s.leave("absent", "a3", "z3")
	check("z3", startTS, s.now(), "refused")
	check("z3", startTS, math.MaxUint64, "")

	startTS, _ = s.leave("undecided", "a4", "z4")
	readTS := s.now()
	check("z4", startTS, readTS, "refused")
	must(s.node.KvCheckTxnStatus(t.Context(), &kvrpcpb.CheckTxnStatusRequest{
		Context: s.route("a4"), PrimaryKey: []byte("a4"), LockTs: startTS, CallerStartTs: readTS,
	}))
	check("z4", startTS, readTS, "")
	check("z4", startTS, readTS+1, "refused")
}

func TestABatchOfResolutionsSettlesWhatIsConfirmed(t *testing.T) {
	s := newLockScene(t)
	request := &kvrpcpb.ResolveLockRequest{Context: s.route("z")}
	for i := range 600 { // That is more than one page.
		state := "committed"
		if i == 599 {
			state = "undecided"
		}
		startTS, _ := s.leave(state, fmt.Sprint("a", i), fmt.Sprintf("z%03d", i))
		request.TxnInfos = append(request.TxnInfos, &kvrpcpb.TxnInfo{Txn: startTS})
	}
	if must(s.node.KvResolveLock(t.Context(), request)).RegionError == nil {
		t.Error("the request succeeded, though it left a lock")
	}
	readTS := s.now()
	for i := range 599 {
		if got := s.get(s.route("z"), fmt.Sprintf("z%03d", i), readTS); got != "paid" {
			t.Fatalf("a read of key %d got %q", i, got)
		}
	}
}

// Each list was true of an earlier read of the same snapshot.
func TestWithoutTLSAReadIsNotMisledByAnOldList(t *testing.T) {
	s := newLockScene(t)
	s.cluster.ChecksOutcomes.Store(false)
	startTS, commitTS := s.leave("committed", "a", "z")
	movedBack := s.route("z")
	movedBack.CommittedLocks = []uint64{startTS}
	if got := s.get(movedBack, "z", commitTS-1); got != "" {
		t.Errorf("a read from before the commit got %q", got)
	}
	usedAgain := s.route("z")
	usedAgain.ResolvedLocks = []uint64{startTS}
	if got := s.get(usedAgain, "z", math.MaxUint64); got != "paid" {
		t.Errorf("a read of the latest version got %q", got)
	}
}

// The primary key's range does not confirm the commit, as when it cannot be asked.
func TestWithoutTLSAReadIsShownALockWhoseCommitIsNotConfirmed(t *testing.T) {
	s := newLockScene(t)
	s.cluster.ChecksOutcomes.Store(false)
	startTS, _ := s.leave("absent", "a", "z")
	believing := s.route("z")
	believing.CommittedLocks = []uint64{startTS}
	if got := s.get(believing, "z", s.now()); got != "locked" {
		t.Errorf("the read got %q", got)
	}
}
