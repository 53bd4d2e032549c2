package placement_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/pdapi"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
)

// alone is the leader of a group of one, with three nodes and a range. It has no port, so a fuzzer
// can afford many.
func alone(t *testing.T) (*member, *pdapi.Placement) {
	g := &group{t: t, ctx: labtest.Context(t), records: map[string][]byte{}}
	m := &member{group: g, addr: "a:1", elected: make(chan *term, 1)}
	host := machine.Real()
	g.members = []*member{m}
	host.FS = vfs.NewMem()
	m.service = placement.New(m, port.Dialer{Machine: host}, "/")
	go m.service.Run(g.ctx)
	m.lead()
	pd := &pdapi.Placement{Service: m.service}
	g.accepted(pd.Bootstrap(g.ctx, &pdpb.BootstrapRequest{
		Header: header(),
		Store:  store(1),
		Region: report(100, "", "", 1, 1).Region,
	}))
	for _, id := range []uint64{2, 3} {
		g.accepted(pd.PutStore(g.ctx, &pdpb.PutStoreRequest{Header: header(), Store: store(id)}))
	}
	return m, pd
}

// checkMap has the planner look at the range map, whose ranges must be in order.
func checkMap(t *testing.T, l *placement.Leader) {
	labtest.Must(t,
		l.Inspect(t.Context(), func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
			p.Plan(now)
			ranges := slices.Collect(v.Scan(nil, nil))
			for i, r := range ranges {
				if i > 0 && ranges[i-1].EndsAfter(r.Start) {
					return errors.New("two ranges overlap")
				}
				if _, err := p.ExplainRange(r.ID); err != nil || r.Check() != nil {
					return errors.Join(err, r.Check())
				}
			}
			return nil
		}))
}

// query is a stream that brings one request.
type query struct {
	pdpb.PD_QueryRegionServer
	ctx     context.Context
	request []byte
}

func (q *query) Context() context.Context { return q.ctx }
func (q *query) SendMsg(any) error        { return nil }

func (q *query) Recv() (*pdpb.QueryRegionRequest, error) {
	request := new(pdpb.QueryRegionRequest)
	if q.request == nil || request.Unmarshal(q.request) != nil {
		return nil, io.EOF
	}
	q.request = nil
	return request, nil
}

// Whatever any of PD's calls is sent, the next leader can read the records, and has a sound range
// map.
func FuzzCalls(f *testing.F) {
	left := report(200, "", "m", 2, 1).Region
	right := report(100, "m", "", 2, 1).Region
	for method, request := range map[string]interface{ Marshal() ([]byte, error) }{
		"PutStore": &pdpb.PutStoreRequest{Store: store(4)},
		"StoreHeartbeat": &pdpb.StoreHeartbeatRequest{
			Stats: &pdpb.StoreStats{StoreId: 1, Capacity: 9, UsedSize: 5},
		},
		"AskBatchSplit": &pdpb.AskBatchSplitRequest{Region: right, SplitCount: 2},
		"ReportBatchSplit": &pdpb.ReportBatchSplitRequest{
			Regions: []*metapb.Region{left, right},
		},
		"QueryRegion": &pdpb.QueryRegionRequest{
			Keys:     [][]byte{[]byte("k")},
			PrevKeys: [][]byte{nil},
			Ids:      []uint64{100},
		},
		"BatchScanRegions": &pdpb.BatchScanRegionsRequest{
			Ranges:             []*pdpb.KeyRange{{EndKey: []byte("k")}},
			ContainAllKeyRange: true,
		},
		"ScatterRegion": &pdpb.ScatterRegionRequest{RegionsId: []uint64{100, 5}},
		"UpdateServiceGCSafePoint": &pdpb.UpdateServiceGCSafePointRequest{
			ServiceId: []byte("backup"),
			TTL:       60,
			SafePoint: 9,
		},
	} {
		body, _ := request.Marshal()
		f.Add(uint8(slices.Index(calls, method)), body)
	}
	for i := range calls {
		f.Add(uint8(i), []byte{})
	}
	// Every request has its header in the same field.
	ours, _ := (&pdpb.AllocIDRequest{Header: header()}).Marshal()
	f.Fuzz(func(t *testing.T, which uint8, body []byte) {
		m, pd := alone(t)
		call, _ := reflect.TypeOf(pd).MethodByName(calls[int(which)%len(calls)])
		body = slices.Concat(ours, body)
		// A split waits for storage nodes, of which there are none, until its term ends.
		impatience := time.AfterFunc(50*time.Millisecond, m.term.Load().end)
		if call.Name == "QueryRegion" {
			_ = pd.QueryRegion(&query{ctx: m.ctx, request: body})
		} else if request := reflect.New(
			call.Type.In(2).Elem(),
		); request.Interface().(interface{ Unmarshal([]byte) error }).Unmarshal(body) == nil {
			call.Func.Call([]reflect.Value{reflect.ValueOf(pd), reflect.ValueOf(m.ctx), request})
		}
		impatience.Stop()
		m.lead()
		checkMap(t, m.leader())
	})
}

// end ends this term as resign does, but does nothing to a later term.
func (t *term) end() {
	if t.member.term.CompareAndSwap(t, nil) {
		close(t.done)
	}
}

// calls are those of PD's that Placement implements, but for the stream of reports, which pdext's
// fuzzer has.
var calls = []string{
	"AllocID", "AskBatchSplit", "AskSplit", "BatchScanRegions", "Bootstrap", "GetAllStores",
	"GetGCSafePoint", "GetOperator",
	"GetPrevRegion", "GetRegion", "GetRegionByID", "GetStore", "IsBootstrapped", "PutStore",
	"QueryRegion", "ReportBatchSplit",
	"ReportMinResolvedTS", "ReportSplit", "ScanRegions", "ScatterRegion", "SplitRegions",
	"StoreHeartbeat", "UpdateGCSafePoint",
	"UpdateServiceGCSafePoint",
}

// Whatever a record holds, a leader either says that it cannot read it, or works.
func FuzzRecords(f *testing.F) {
	keys := []string{
		"placement/first-range", "placement/node/2", "placement/silences", "placement/policy",
		"placement/safe-points", "etcd/k",
	}
	for i, value := range []string{
		`{"id":1,"replicas":[{"id":2,"node":3}]}`,
		`{"id":2,"addr":"n:1","labels":{"rack":"r"},"state":"draining","lost":true}`,
		`{"2":60000000000}`,
		`{"rules":[{"name":"default","replicas":3},{"name":"r","start":"aw==","replicas":1,"spread":"rack"}]}`,
		`{"collected":5,"holds":{"backup":{"timestamp":9,"expires":9999999999}}}`,
		`"dg=="`,
	} {
		f.Add(uint8(i), []byte(value))
		f.Add(uint8(i), []byte(`{}`))
	}
	f.Add(uint8(4), []byte(`{"holds":null}`))
	f.Fuzz(func(t *testing.T, which uint8, value []byte) {
		m, _ := alone(t)
		labtest.Must(t,
			m.term.Load().Commit(m.ctx,
				map[string][]byte{keys[int(which)%len(keys)]: bytes.Clone(value)}))
		m.lead()
		if l, err := m.service.Leader(m.ctx); err == nil {
			_, _ = l.SetServiceSafePoint(m.ctx, "backup", 7, 60)
			_, _ = l.EtcdKeys(m.ctx)
			_, _ = l.Nodes(m.ctx)
			checkMap(t, l)
		}
	})
}
