package agent

import (
	"fmt"
	"net"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/stockclient"
)

var ours = &pdpb.RequestHeader{ClusterId: testCluster}

func (w *world) dialPD(t *testing.T, options ...grpc.DialOption) pdpb.PDClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go w.agent.ServePD(t.Context(), listener)
	conn, err := grpc.NewClient(listener.Addr().String(),
		append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return pdpb.NewPDClient(conn)
}

func tso(t *testing.T, pd pdpb.PDClient, request *pdpb.TsoRequest) (*pdpb.TsoResponse, error) {
	stream, err := pd.Tso(t.Context())
	must(t, err)
	must(t, stream.Send(request))
	return stream.Recv()
}

func TestTsoNamesTheLastTimestampOfItsRun(t *testing.T) {
	w := newWorld()
	pd := w.dialPD(t, stockclient.Mark())
	before, err := w.Oracle.Timestamp(t.Context())
	must(t, err)
	answer, err := tso(t, pd, &pdpb.TsoRequest{Header: ours, Count: 1000})
	must(t, err)
	after, err := w.Oracle.Timestamp(t.Context())
	must(t, err)
	last := client.Timestamp(answer.Timestamp.Physical<<18 | answer.Timestamp.Logical)
	if answer.Count != 1000 || last-999 <= before || last >= after {
		t.Errorf("%d up to %d came between %d and %d", answer.Count, last, before, after)
	}
}

func TestPDCallersThatCouldGetWrongAnswersAreRefused(t *testing.T) {
	w := newWorld()
	marked := w.dialPD(t, stockclient.Mark())
	foreign := &pdpb.RequestHeader{ClusterId: 1}
	for who, call := range map[string]func() (any, error){
		"an unmarked Go client": func() (any, error) {
			return tso(t, w.dialPD(t), &pdpb.TsoRequest{Header: ours, Count: 1})
		},
		"client-go": func() (any, error) {
			return marked.GetStore(t.Context(), &pdpb.GetStoreRequest{Header: ours, StoreId: 1})
		},
		"another cluster's Tso": func() (any, error) {
			return tso(t, marked, &pdpb.TsoRequest{Header: foreign, Count: 1})
		},
		"another cluster's lookup": func() (any, error) {
			return marked.GetRegion(t.Context(), &pdpb.GetRegionRequest{Header: foreign})
		},
	} {
		if _, err := call(); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("%s was not refused: %v", who, err)
		}
	}
	_, err := marked.UpdateGCSafePoint(t.Context(), &pdpb.UpdateGCSafePointRequest{Header: ours})
	if status.Code(err) != codes.Unimplemented {
		t.Errorf("moving the safe point gave: %v", err)
	}
}

func TestPDLookupsSeeEverySplit(t *testing.T) {
	w := newWorld()
	pd := w.dialPD(t)
	ctx := t.Context()
	_, err := w.Locate(ctx, []byte("c")) // This route goes stale in the agent's cache.
	must(t, err)
	crowded := string(nearlyBefore([]byte("d"))) + "x" // The walk to "d" takes a second step.
	for _, key := range []string{"b", crowded, "d", "d\x00", "f"} {
		w.Split([]byte(key))
	}
	for key, want := range map[string]string{"c": "", "d": crowded, "e": "d", "z": "d\x00"} {
		query, err := pd.QueryRegion(ctx)
		must(t, err)
		keys := [][]byte{[]byte(key)}
		must(t, query.Send(&pdpb.QueryRegionRequest{Header: ours, Keys: keys, PrevKeys: keys}))
		answer, err := query.Recv()
		must(t, err)
		at := answer.RegionsById[answer.KeyIdMap[0]].Region
		before := answer.RegionsById[answer.PrevKeyIdMap[0]].Region
		if string(before.StartKey) != want || string(before.EndKey) != string(at.StartKey) {
			t.Errorf("%q is in %v, after %v", key, at, before)
		}
	}
	first, err := pd.GetPrevRegion(ctx, &pdpb.GetRegionRequest{Header: ours})
	if err != nil || first.Region != nil {
		t.Errorf("before the first region is %v: %v", first, err)
	}

	for _, c := range []struct {
		bounds []string
		limit  int32
		want   []string
	}{
		{[]string{"", ""}, 0, []string{"", "b", crowded, "d", "d\x00", "f"}},
		{[]string{"", ""}, 2, []string{"", "b"}},
		{[]string{"a", "b"}, 0, []string{""}},
		{[]string{"c", "a"}, 0, nil},
		{[]string{"a", "ba", "bb", "bc", "e", "g"}, 0, []string{"", "b", "d\x00", "f"}},
	} {
		request := &pdpb.BatchScanRegionsRequest{Header: ours, Limit: c.limit}
		for i := 0; i < len(c.bounds); i += 2 {
			request.Ranges = append(request.Ranges,
				&pdpb.KeyRange{StartKey: []byte(c.bounds[i]), EndKey: []byte(c.bounds[i+1])})
		}
		answer, err := pd.BatchScanRegions(ctx, request)
		must(t, err)
		var starts []string
		for _, region := range answer.Regions {
			starts = append(starts, string(region.Region.StartKey))
		}
		if fmt.Sprintf("%q", starts) != fmt.Sprintf("%q", c.want) {
			t.Errorf("a scan of %q found regions that start at %q", c.bounds, starts)
		}
	}
}

// The call is direct, since any call over the network from this test would be a Go caller's.
func TestGetStoreTellsWhatRoutesHaveTold(t *testing.T) {
	p := &pdService{Agent: newWorld().agent}
	ctx := allowancePerConnection{}.TagConn(t.Context(), nil)
	if _, err := p.GetStore(ctx, &pdpb.GetStoreRequest{Header: ours, StoreId: 1}); err == nil {
		t.Error("a store was known before any route")
	}
	region, err := p.GetRegion(ctx, &pdpb.GetRegionRequest{Header: ours})
	must(t, err)
	request := &pdpb.GetStoreRequest{Header: ours, StoreId: region.Leader.StoreId}
	store, err := p.GetStore(ctx, request)
	if err != nil || store.Store.Address != "node-1:1" {
		t.Errorf("the leader's store is %v: %v", store, err)
	}
}
