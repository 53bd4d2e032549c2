package protocol

import (
	"reflect"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/model"
)

func overTheWire[T any, M interface {
	*T
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}](t testing.TB, sent M) M {
	encoded, err := sent.Marshal()
	received := M(new(T))
	if err != nil || received.Unmarshal(encoded) != nil {
		t.Fatal("cannot send", sent)
	}
	return received
}

func TestExtrasSurviveTheWire(t *testing.T) {
	fence := model.Fence{Generation: 2, Term: 9}
	node := Node{1, 2, 64, 3, 4, 5, true, LogFailing}
	join := Join{5, 6}
	command := &pdpb.RegionHeartbeatResponse{Header: new(pdpb.ResponseHeader)}
	heartbeat := &pdpb.StoreHeartbeatRequest{
		Header: new(pdpb.RequestHeader),
		Stats:  new(pdpb.StoreStats),
	}
	store := new(metapb.Store)
	if _, fenced := FenceOf(command.Header); fenced {
		t.Fatal("PD's own header has a fence")
	}
	SetFence(command.Header, fence)
	SetCopyRate(command, 7)
	SetKnownFence(heartbeat.Header, model.Fence{})
	setNode(heartbeat.Stats, node)
	SetJoin(store, join)

	command = overTheWire(t, command)
	heartbeat = overTheWire(t, heartbeat)
	store = overTheWire(t, store)
	gotFence, _ := FenceOf(command.Header)
	_, knowsOfFences := KnownFence(heartbeat.Header)
	got := []any{
		gotFence, CopyRateOf(command), knowsOfFences, nodeOf(heartbeat.Stats), JoinOf(store),
	}
	if want := []any{fence, uint64(7), true, node, join}; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func sample() *pdpb.RegionHeartbeatRequest {
	peers := []*metapb.Peer{
		{Id: 11, StoreId: 1},
		{Id: 12, StoreId: 2},
		{Id: 13, StoreId: 3, Role: metapb.PeerRole_Learner},
	}
	return &pdpb.RegionHeartbeatRequest{
		Region: &metapb.Region{
			Id:          10,
			StartKey:    []byte("a"),
			EndKey:      []byte("b"),
			RegionEpoch: &metapb.RegionEpoch{Version: 2, ConfVer: 3},
			Peers:       peers,
		},
		Leader:          peers[0],
		DownPeers:       []*pdpb.PeerStats{{Peer: peers[1], DownSeconds: 1 << 40}},
		PendingPeers:    peers[2:],
		Term:            4,
		ApproximateSize: 5,
		BytesWritten:    600,
		Interval:        &pdpb.TimeInterval{StartTimestamp: 40, EndTimestamp: 100},
	}
}

func TestPackedAndPlainReportsSayTheSame(t *testing.T) {
	want := model.Range{
		ID:     10,
		Start:  []byte("a"),
		End:    []byte("b"),
		Epoch:  model.Epoch{Version: 2, ConfVer: 3},
		Term:   4,
		Leader: 1,
		Bytes:  5,
		Load:   model.Load{WriteBytes: 10},
		Replicas: []model.Replica{
			{ID: 11, Node: 1},
			{ID: 12, Node: 2, DownSeconds: 1<<32 - 1},
			{ID: 13, Node: 3, Learner: true, Pending: true},
		},
	}
	var got []model.Range
	for _, message := range []*pdpb.RegionHeartbeatRequest{
		sample(), Pack(nil, []*pdpb.RegionHeartbeatRequest{sample(), sample()}),
	} {
		err := Unpack(overTheWire(t, message), func(r model.Range) {
			got = append(got, r.Clone())
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(got, []model.Range{want, want, want}) {
		t.Fatalf("got %v, want three of %v", got, want)
	}
}

func FuzzReport(f *testing.F) {
	for _, message := range []*pdpb.RegionHeartbeatRequest{
		sample(), Pack(nil, []*pdpb.RegionHeartbeatRequest{sample()}),
	} {
		encoded, _ := message.Marshal()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		nodeOf(&pdpb.StoreStats{XXX_unrecognized: encoded})
		if message := new(pdpb.RegionHeartbeatRequest); message.Unmarshal(encoded) == nil {
			KnownFence(message.Header)
			Unpack(message, func(r model.Range) { r.Check() })
		}
	})
}
