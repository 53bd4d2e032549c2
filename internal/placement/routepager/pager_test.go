package routepager

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	ranges = 100_000
	nodes  = 300
)

// leader is a map of full-sized pages, with its pager and its archive.
type leader struct {
	testing.TB
	ranges  *rangemap.Map
	pager   *Pager
	archive *routefeed.Archive
	date    timestamp.Timestamp
}

func bound(i int) []byte {
	if i == 0 || i == ranges {
		return nil
	}
	return keycodec.Encode(fmt.Appendf(nil, "account/%012d", i*7919))
}

func rangeAt(i int) rangemap.Range {
	r := rangemap.Range{
		ID: rangemap.RangeID(1<<24 + 4*i), Start: bound(i), End: bound(i + 1), Term: 1,
		Epoch: rangemap.Epoch{Version: 20, ConfVer: 5},
	}
	for k := range 3 {
		node := rangemap.NodeID((i+k)%nodes + 1)
		id := uint64(r.ID) + uint64(k+1)
		r.Replicas = append(r.Replicas, rangemap.Replica{ID: id, Node: node})
	}
	r.Leader = r.Replicas[0].Node
	return r
}

func newLeader(t testing.TB) *leader {
	l := &leader{TB: t, ranges: rangemap.New(), archive: new(routefeed.Archive)}
	for id := range rangemap.NodeID(nodes) {
		l.ranges.PutNode(rangemap.NodeRecord{ID: id + 1, Addr: fmt.Sprint("node", id+1, ":1")}, 0)
	}
	for i := range ranges {
		l.ranges.Learn(rangeAt(i))
	}
	l.failOver()
	l.publish()
	return l
}

func (l *leader) must(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *leader) failOver() { l.pager = New(routefeed.NewDraft(l.archive.Latest()), Usual) }

func (l *leader) publish() {
	var table *routefeed.Table
	for l.pager.Begin(); table == nil; {
		var err error
		table, err = l.pager.Step(l.ranges)
		l.must(err)
	}
	l.date++
	head := routefeed.Head{Date: l.date, Contents: table.Contents()}
	l.archive = l.archive.With(routefeed.Edition{Head: head, Signed: head.Encode(), Table: table})
}

func (l *leader) split(i int, suffix []byte) {
	left := rangeAt(i)
	left.Epoch.Version++
	right := left.Clone()
	right.ID += 1 << 28
	right.Start = slices.Concat(left.Start, suffix)
	left.End = right.Start
	l.ranges.Learn(left)
	l.ranges.Learn(right)
}

func newFollower(maxBytes int, spans ...routefeed.Span) *routefeed.Follower {
	unsigned := func(statement []byte) ([]byte, error) { return statement, nil }
	return routefeed.NewFollower(0, unsigned, maxBytes, spans...)
}

// feed brings a follower up to date.
func (l *leader) feed(f *routefeed.Follower) (sentBytes, fetches int) {
	l.Helper()
	fetches = -1
	for q := f.Poll(0); q != nil; q = f.Fetch() {
		parsed, err := routefeed.ParseRequest(q.Encode())
		l.must(err)
		answer := slices.Concat(l.archive.Answer(parsed)...)
		l.must(f.Take(q, answer))
		sentBytes += len(answer)
		fetches++
	}
	return sentBytes, fetches
}

// check compares the wanted routes with the map's, and counts those with another leader.
func (l *leader) check(f *routefeed.Follower) (misled int) {
	l.Helper()
	table := f.Edition().Table
	wanted := f.Selection()
	var got routefeed.Route
	for r := range l.ranges.Scan(nil, nil) {
		if !wanted.Has(r.Start) || max(len(r.Start), len(r.End)) > routefeed.MaxKeyBytes {
			continue
		}
		span, isKnown := table.At(r.Start, &got)
		isSameReplica := func(a routefeed.Replica, b rangemap.Replica) bool {
			return a.ID == b.ID && table.Addr(a.Node) == l.ranges.Node(b.Node).Addr
		}
		if !isKnown || !span.Equal(routefeed.Span{Start: r.Start, End: r.End}) ||
			got.Range != uint64(r.ID) || got.Version != r.Epoch.Version ||
			!slices.EqualFunc(got.Replicas, r.Replicas, isSameReplica) {
			l.Fatalf("range %d has the route %+v in %q", r.ID, got, span)
		}
		if got.Replicas[got.Leader].Node != uint64(r.Leader) {
			misled++
		}
	}
	return misled
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestARouteTakesFewBytesAndTheEstimateIsHonest(t *testing.T) {
	l := newLeader(t)
	before := heapBytes()
	f := newFollower(math.MaxInt)
	sent, _ := l.feed(f)
	taken := heapBytes() - before
	l.check(f)
	estimate := f.Edition().Table.MemoryBytes()
	t.Logf("a route takes %d bytes to send and %d to keep", sent/ranges, taken/ranges)
	if taken > 50*ranges || taken > estimate*11/10 {
		t.Fatalf("%d routes take %d bytes, and are said to take %d", ranges, taken, estimate)
	}
}

func TestAChangeIsSentAsASmallPatchEvenAcrossAFailover(t *testing.T) {
	l := newLeader(t)
	f := newFollower(math.MaxInt)
	l.feed(f)
	for _, change := range []func(){
		func() { l.split(500, []byte("x")) },
		func() { l.ranges.PutNode(rangemap.NodeRecord{ID: 7, Addr: "elsewhere:1"}, 0) },
		l.failOver,
		func() { l.pager = New(routefeed.NewDraft(new(routefeed.Table)), Usual) },
	} {
		change()
		l.publish()
		if sent, fetches := l.feed(f); sent > 250 || fetches > 0 {
			t.Fatalf("a change took %d bytes and %d fetches", sent, fetches)
		}
		l.check(f)
	}
}

func TestAFollowerThatFellBehindFetchesOnlyThePagesThatChanged(t *testing.T) {
	l := newLeader(t)
	f := newFollower(math.MaxInt)
	all, _ := l.feed(f)
	for i := range 200 {
		l.split(50_000+i, []byte("x"))
		l.publish()
	}
	if sent, fetches := l.feed(f); fetches == 0 || sent > all/20 {
		t.Fatalf("catching up took %d bytes and %d fetches", sent, fetches)
	}
	l.check(f)
}

func TestAZonesLeadersMoveAtABoundedCostWhileEpochsPassThem(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		l := newLeader(t)
		f := newFollower(math.MaxInt)
		l.feed(f)
		for i := 0; i < ranges; i += 3 {
			r := rangeAt(i)
			r.Term++
			r.Leader = r.Replicas[1].Node
			l.ranges.Learn(r)
		}
		if failsOver {
			l.failOver()
		}
		l.split(ranges-2, []byte("x"))
		for edition := range 100 {
			l.publish()
			if sent, _ := l.feed(f); sent > 3*Usual.LeaderBytes {
				t.Fatalf("one edition took %d bytes", sent)
			}
			if edition == 0 {
				l.check(f)
			}
		}
		if misled := l.check(f); misled > 0 {
			t.Fatalf("%d leaders never arrived", misled)
		}
	}
}

func TestAFollowerTakesOnlyItsSpansAndOnlyWhatFits(t *testing.T) {
	const maxBytes = 1 << 20
	l := newLeader(t)
	some := newFollower(math.MaxInt,
		routefeed.Span{Start: bound(90_000)}, routefeed.Span{Start: bound(10), End: bound(2000)})
	full := newFollower(maxBytes)
	expect := func(least, most int) {
		t.Helper()
		l.publish()
		for _, f := range []*routefeed.Follower{some, full} {
			l.feed(f)
			l.feed(f) // Memory that one edition frees is used from the next poll on.
			l.check(f)
		}
		if routes := some.Edition().Table.Routes(); routes < least || routes > most {
			t.Fatalf("the spans have %d routes", routes)
		}
		if size := full.Edition().Table.MemoryBytes(); size > maxBytes || size < maxBytes*9/10 {
			t.Fatalf("the table takes %d bytes", size)
		}
	}
	expect(11_990, 14_000)
	for i := 1; i < 10_000; i++ {
		l.split(i, []byte("x"))
	}
	expect(13_980, 17_000)
	merged := rangeAt(0)
	merged.End = bound(15_000)
	merged.Epoch.Version += 2
	l.ranges.Learn(merged)
	expect(10_001, 12_000)
}

func TestARangeWithALongBoundIsLeftOut(t *testing.T) {
	l := newLeader(t)
	l.split(500, bytes.Repeat([]byte("x"), rangemap.MaxKeyBytes))
	l.publish()
	f := newFollower(math.MaxInt)
	l.feed(f)
	l.check(f)
	if _, isKnown := f.Edition().Table.At(bound(500), new(routefeed.Route)); isKnown {
		t.Fatal("the range from before the split is still there")
	}
}

func BenchmarkCut100kRoutes(b *testing.B) {
	l := newLeader(b)
	for b.Loop() {
		l.archive = new(routefeed.Archive)
		l.failOver()
		l.publish()
	}
}

func BenchmarkLoad100kRoutes(b *testing.B) {
	l := newLeader(b)
	for b.Loop() {
		l.feed(newFollower(math.MaxInt))
	}
}
