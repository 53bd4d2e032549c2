package torture

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/ledgerline/meridian/internal/lab/checks/wiretap"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	churnEvery        = 100 * time.Millisecond
	replicationFactor = 3
	// forgedCopyBytesPerS makes copies last long enough for faults to meet them.
	forgedCopyBytesPerS = 20_000_000

	// A forged split that must be refused names a key with one of these suffixes. If a range ever
	// starts at such a key, the split was applied.
	staleEpochSuffix = "!stale-epoch"
	staleFenceSuffix = "!stale-fence"
	// staleReplicaID does the same for a change of replicas: only a command that must be refused
	// adds a replica with this ID.
	staleReplicaID = 1 << 40
)

// churnRanges keeps the ranges changing, in competition with the planner. It forges single steps
// from routes that may be out of date, and relies on the storage nodes to refuse any that is stale
// or unsafe.
func (s *storage) churnRanges(ctx context.Context) {
	random := rand.New(rand.NewPCG(s.Seed, 3))
	for machine.Sleep(ctx, churnEvery) {
		s.churnMu.Lock()
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		if ranges, nodes, err := s.survey(ctx); err == nil && len(ranges) > 0 {
			i := random.IntN(len(ranges))
			if step := s.nextStep(ctx, random, ranges, i, nodes); step != nil {
				s.tap.Forge(addressToLeader(step, ranges[i], 0), 0)
			}
			s.probeWithStaleEpochs(ctx, ranges[random.IntN(len(ranges))], nodes)
		}
		cancel()
		s.churnMu.Unlock()
	}
}

// nextStep draws a step for ranges[i]. It first finishes any move that is under way, and otherwise
// merges, splits, adds a learner or moves the leader. Merges get likelier as the ranges multiply.
func (s *storage) nextStep(
	ctx context.Context, random *rand.Rand, ranges []*pdpb.Region, i int, nodes nodesByID,
) *wiretap.Command {
	peers := ranges[i].Region.Peers
	somePeer := peers[random.IntN(len(peers))]
	if at := slices.IndexFunc(peers, isLearner); at >= 0 {
		return change(eraftpb.ConfChangeType_AddNode, peers[at].Id, peers[at].StoreId)
	}
	if len(peers) > replicationFactor {
		return change(eraftpb.ConfChangeType_RemoveNode, somePeer.Id, somePeer.StoreId)
	}
	for _, j := range []int{i + 1, i - 1} {
		if j >= 0 && j < len(ranges) && random.IntN(2*laidOutRanges) < len(ranges) &&
			slices.Equal(nodesOf(ranges[i]), nodesOf(ranges[j])) {
			return &wiretap.Command{Merge: &pdpb.Merge{Target: ranges[j].Region}}
		}
	}
	switch random.IntN(3) {
	case 0:
		if len(ranges) < 2*laidOutRanges {
			return &wiretap.Command{
				SplitRegion: &pdpb.SplitRegion{Policy: pdpb.CheckPolicy_APPROXIMATE},
			}
		}
	case 1:
		for node := range nodes {
			if !slices.Contains(nodesOf(ranges[i]), node) {
				if id := s.allocID(ctx); id != 0 {
					add := change(eraftpb.ConfChangeType_AddLearnerNode, id, node)
					protocol.SetCopyRate(add, forgedCopyBytesPerS)
					return add
				}
			}
		}
	}
	return &wiretap.Command{TransferLeader: &pdpb.TransferLeader{Peer: somePeer}}
}

func change(how eraftpb.ConfChangeType, replica, node uint64) *wiretap.Command {
	peer := &metapb.Peer{Id: replica, StoreId: node}
	if how == eraftpb.ConfChangeType_AddLearnerNode {
		peer.Role = metapb.PeerRole_Learner
	}
	return &wiretap.Command{ChangePeer: &pdpb.ChangePeer{ChangeType: how, Peer: peer}}
}

// addressToLeader addresses a command to the range's leader. The command's epoch is the range's,
// with the version lowered by versionsAgo.
func addressToLeader(
	command *wiretap.Command, r *pdpb.Region, versionsAgo uint64,
) *wiretap.Command {
	epoch := r.Region.RegionEpoch
	command.RegionId = r.Region.Id
	command.TargetPeer = r.Leader
	command.RegionEpoch = &metapb.RegionEpoch{
		Version: epoch.Version - versionsAgo,
		ConfVer: epoch.ConfVer,
	}
	return command
}

// probeWithStaleEpochs tests P3 directly. It sends commands, a read and a write that would be
// valid, except that their epoch or fence is one too old.
func (s *storage) probeWithStaleEpochs(ctx context.Context, r *pdpb.Region, nodes nodesByID) {
	_, start, _ := codec.DecodeBytes(r.Region.StartKey, nil)
	inside := func(suffix string) []byte {
		return codec.EncodeBytes(nil, append(slices.Clone(start), suffix...))
	}
	splitAt := func(suffix string) *wiretap.Command {
		return &wiretap.Command{
			SplitRegion: &pdpb.SplitRegion{
				Policy: pdpb.CheckPolicy_USEKEY,
				Keys:   [][]byte{inside(suffix)},
			},
		}
	}
	s.tap.Forge(addressToLeader(splitAt(staleEpochSuffix), r, 1), 0)
	s.tap.Forge(addressToLeader(splitAt(staleFenceSuffix), r, 0), 1)
	for node := range nodes {
		if !slices.Contains(nodesOf(r), node) {
			add := addressToLeader(
				change(eraftpb.ConfChangeType_AddLearnerNode, staleReplicaID, node),
				r, 0)
			add.RegionEpoch.ConfVer--
			s.tap.Forge(add, 0)
			break
		}
	}

	leader := nodes[r.Leader.GetStoreId()]
	if leader == nil {
		return
	}
	stale := addressToLeader(new(wiretap.Command), r, 1)
	route := &kvrpcpb.Context{
		RegionId:    stale.RegionId,
		RegionEpoch: stale.RegionEpoch,
		Peer:        r.Leader,
	}
	at := onekey.Replica{Node: s.kv[leader], Route: route}
	key := probeKey(r.Region, "stale")
	if _, err := s.keys.Get(ctx, at, key); err == nil {
		s.history.Violate("P3", "%s served a read of range %v by the stale route %v",
			leader.Name, r.Region, route)
	}
	if s.keys.Put(ctx, at, key, []byte("stale")) == nil {
		s.history.Violate("P3", "%s took a write to range %v by the stale route %v",
			leader.Name, r.Region, route)
	}
	s.countOperations("stale route", 2)
}

// forbiddenSplitSuffix returns the suffix of the forged split that made this range boundary, or ""
// if none did.
func forbiddenSplitSuffix(bound []byte) string {
	_, key, _ := codec.DecodeBytes(bound, nil)
	for _, suffix := range []string{staleEpochSuffix, staleFenceSuffix} {
		if bytes.HasSuffix(key, []byte(suffix)) {
			return suffix
		}
	}
	return ""
}

func isLearner(peer *metapb.Peer) bool { return peer.Role == metapb.PeerRole_Learner }

func nodesOf(r *pdpb.Region) []uint64 {
	var nodes []uint64
	for _, peer := range r.Region.Peers {
		nodes = append(nodes, peer.StoreId)
	}
	slices.Sort(nodes)
	return nodes
}
