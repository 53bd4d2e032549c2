package rangemap

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/nodekit/model"
)

const worldNodes = 6

// world is the truth: ranges that split, merge and move as storage nodes do it, and every report
// that one made.
type world struct {
	ranges  []Range
	reports []Range
	lastID  RangeID
}

func drawWorld(t *rapid.T) *world {
	w := &world{lastID: 1}
	w.ranges = []Range{{
		ID:       1,
		Epoch:    Epoch{Version: 1, ConfVer: 1},
		Term:     1,
		Leader:   1,
		Replicas: []Replica{{ID: 1, Node: 1}, {ID: 2, Node: 2}},
	}}
	w.report(0)
	for range rapid.IntRange(10, 60).Draw(t, "changes") {
		i := rapid.IntRange(0, len(w.ranges)-1).Draw(t, "range")
		r := &w.ranges[i]
		key := []byte(rapid.StringMatching("(c{9})?[a-f\\x00]{1,2}").Draw(t, "key"))
		switch rapid.IntRange(0, 4).Draw(t, "change") {
		case 0, 1:
			if r.Contains(key) && !bytes.Equal(key, r.Start) {
				r.Epoch.Version++
				right := r.Clone()
				w.lastID++
				r.End = key
				right.Start = key
				right.ID = w.lastID
				w.ranges = slices.Insert(w.ranges, i+1, right)
				w.report(i + 1)
			}
		case 2:
			if i > 0 {
				left := w.ranges[i-1]
				r.Start = left.Start
				r.Epoch.Version = max(r.Epoch.Version, left.Epoch.Version) + 1
				w.ranges = slices.Delete(w.ranges, i-1, i)
				i = i - 1
			}
		case 3:
			node := NodeID(rapid.IntRange(1, worldNodes).Draw(t, "node"))
			if _, has := r.On(node); !has {
				r.Replicas = append(r.Replicas, Replica{ID: 9, Node: node})
			} else if node != r.Leader {
				r.Replicas = slices.DeleteFunc(r.Replicas, func(each Replica) bool {
					return each.Node == node
				})
			}
			r.Epoch.ConfVer++
		case 4:
			r.Leader = r.Replicas[len(r.Replicas)-1].Node
			r.Term = r.Term + 1
		}
		w.report(i)
	}
	return w
}

func (w *world) report(i int) {
	r := &w.ranges[i]
	r.Bytes = int64(r.Epoch.Version)
	r.Load.ReadKeys = int64(r.Term)
	w.reports = append(w.reports, r.Clone())
}

func describe(ranges ...Range) string {
	var b strings.Builder
	for _, r := range ranges {
		fmt.Fprintf(&b, "%d [%s,%s) %v term %d on", r.ID, r.Start, r.End, r.Epoch, r.Term)
		for _, replica := range r.Replicas {
			fmt.Fprint(&b, " ", replica.Node)
		}
		fmt.Fprintln(&b, ", led by", r.Leader)
	}
	return b.String()
}

func all(v *Map) []Range { return slices.Collect(v.Scan(nil, nil)) }

// audit recomputes everything that the map keeps up as it goes.
func audit(t *rapid.T, v *Map) {
	ranges := all(v)
	totals := map[NodeID]*Totals{}
	fresh := 0
	covered := len(ranges) > 0 && len(ranges[0].Start) == 0 && len(ranges[len(ranges)-1].End) == 0
	for _, n := range v.Nodes() {
		totals[n.ID] = new(Totals)
	}
	for i, r := range ranges {
		if i > 0 && ranges[i-1].EndsAfter(r.Start) {
			t.Fatalf("routes overlap:\n%s", describe(ranges...))
		}
		adjoins := i > 0 && bytes.Equal(ranges[i-1].End, r.Start)
		if before, ok := v.Before(r.Start); ok != adjoins || (ok && before.ID != ranges[i-1].ID) {
			t.Fatalf("before range %d is %d", r.ID, before.ID)
		}
		byID, _ := v.Range(r.ID)
		if byKey, _ := v.At(r.Start); !reflect.DeepEqual(byID, r) || byKey.ID != r.ID {
			t.Fatalf("by ID %v, by key %v, in a scan %v", byID, byKey, r)
		}
		for _, replica := range r.Replicas {
			totals[replica.Node].addReplica(&r, replica, 1)
		}
		covered = covered && (i == 0 || adjoins)
		if r.Fresh {
			fresh++
		}
	}
	if v.Len() != len(ranges) || v.FreshLen() != fresh || (v.Gaps() == 0) != covered {
		t.Fatalf("%d ranges, %d fresh, %d gaps in:\n%s",
			v.Len(), v.FreshLen(), v.Gaps(), describe(ranges...))
	}
	for _, n := range v.Nodes() {
		listed := map[RangeID]bool{}
		for i := range n.Totals.Replicas {
			r := v.RangeOn(n, i)
			if slices.ContainsFunc(r.Replicas, func(each Replica) bool {
				return each.Node == n.ID
			}) {
				listed[r.ID] = true
			}
		}
		if n.Totals != *totals[n.ID] || len(listed) != n.Totals.Replicas {
			t.Fatalf("node %d has %+v and lists %v, want %+v", n.ID, n.Totals, listed, totals[n.ID])
		}
	}
}

func TestReportsInAnyOrderNeverGoBackAndEndAtTheTruth(t *testing.T) {
	defer func(shipped int) { leafLen = shipped }(leafLen)
	leafLen = 4
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		v := mapOfNodes(worldNodes)
		epochOf := map[RangeID]Epoch{}
		versionAt := map[string]uint64{}
		for _, r := range rapid.Permutation(slices.Concat(w.reports, w.reports)).Draw(t, "order") {
			r.Fresh = rapid.Bool().Draw(t, "fresh")
			before := describe(all(v)...)
			err := v.Report(r)
			if err != nil && (!errors.Is(err, ErrStale) || describe(all(v)...) != before) {
				t.Fatalf("%v, leaving:\n%s", err, describe(all(v)...))
			}
			audit(t, v)
			for _, now := range all(v) {
				if now.Epoch.Before(epochOf[now.ID]) {
					t.Fatalf("range %d went back from %v to %v", now.ID, epochOf[now.ID], now.Epoch)
				}
				epochOf[now.ID] = now.Epoch
			}
			for _, key := range []string{"", "b", "cc", "e", "ff"} {
				now, ok := v.At([]byte(key))
				if ok && (now.Epoch.Version < versionAt[key] || !now.Contains([]byte(key))) {
					t.Fatalf("key %q went from version %d to %s",
						key, versionAt[key], describe(now))
				} else if ok {
					versionAt[key] = now.Epoch.Version
				}
			}
		}
		got := describe(all(v)...)
		want := describe(w.ranges...)
		if got != want {
			t.Fatalf("got:\n%swant:\n%s", got, want)
		}
	})
}

func TestMapsThatLearnFromEachOtherAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		maps := [2]*Map{mapOfNodes(worldNodes), mapOfNodes(worldNodes)}
		var cursors [2]Stamp
		pull := func(from int) {
			var page []byte
			page, cursors[from] = maps[from].AppendRoutes(nil, cursors[from], 60)
			if err := model.Decode(page, maps[1-from].Learn); err != nil {
				t.Fatal(err)
			}
		}
		for _, r := range rapid.Permutation(w.reports).Draw(t, "order") {
			maps[rapid.IntRange(0, 1).Draw(t, "told")].Learn(r)
			pull(rapid.IntRange(0, 1).Draw(t, "pulled"))
		}
		for cursors[0] < maps[0].Stamp() || cursors[1] < maps[1].Stamp() {
			pull(0)
			pull(1)
		}
		for _, v := range maps {
			audit(t, v)
			got := describe(all(v)...)
			want := describe(w.ranges...)
			if got != want {
				t.Fatalf("got:\n%swant:\n%s", got, want)
			}
		}
	})
}

func simple(id RangeID, start, end string, version uint64, fresh bool) Range {
	return Range{
		ID:       id,
		Start:    []byte(start),
		End:      []byte(end),
		Epoch:    Epoch{Version: version, ConfVer: 1},
		Leader:   1,
		Replicas: []Replica{{Node: 1}},
		Fresh:    fresh,
	}
}

func TestLateReportOfARangeThatHasMovedToOtherKeysAndBeenEvicted(t *testing.T) {
	v := mapOfNodes(1)
	v.Report(simple(1, "a", "c", 4, true))
	v.Report(simple(2, "b", "c", 5, true))
	if err := v.Report(simple(1, "x", "y", 2, true)); !errors.Is(err, ErrStale) {
		t.Fatalf("got %v", err)
	}
}

func TestFreshnessAndTheFeedOfChanges(t *testing.T) {
	v := mapOfNodes(1)
	expect := func(allFresh bool, changed ...RangeID) {
		t.Helper()
		if got := v.TakeChanged(10); v.AllFresh() != allFresh || !slices.Equal(got, changed) {
			t.Fatalf("allFresh is %v, and %v changed", v.AllFresh(), got)
		}
	}
	v.Report(simple(1, "", "m", 1, true))
	v.Report(simple(1, "", "m", 1, true))
	expect(false, 1)
	v.Report(simple(2, "m", "", 1, true))
	expect(true, 2)
	v.Report(simple(2, "m", "", 1, false)) // It was made before the fresh one.
	expect(true)
	v.Report(simple(2, "", "", 2, true))
	expect(true, 2, 1, 2)
	v.Learn(simple(2, "", "", 3, true))
	expect(false, 2)
	v.Report(simple(2, "", "", 3, true))
	v.BeginTerm(0)
	expect(false)
}

func TestMemoryLevelsOffUnderEndlessChange(t *testing.T) {
	v := mapOfNodes(1)
	// Each round leaves a tombstone, and the last evictedKept of those, at least, must stay.
	const maxEntries = 4*evictedKept + 2*slotsPerPage
	for version := uint64(1); version < 4*maxEntries; version += 2 {
		v.Learn(simple(RangeID(version+1), "", fmt.Sprint(version), version, false))
		v.Learn(simple(1, "", "", version+1, false))
	}
	if len(v.pages) > 1 || len(v.replicas.chunks) > 1 || len(v.tiling.keys.chunks) > 1 ||
		v.routes.entries.len() > maxEntries {
		t.Fatalf("%d pages, %d and %d chunks, %d entries",
			len(v.pages), len(v.replicas.chunks), len(v.tiling.keys.chunks), v.routes.entries.len())
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(flood(3))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		v := mapOfNodes(worldNodes)
		model.Decode(encoded, func(r Range) {
			model.Decode(r.Append(nil), func(again Range) {
				if !reflect.DeepEqual(again, r) {
					t.Fatalf("%v came back as %v", r, again)
				}
			})
			if v.Report(r) != nil {
				v.Learn(r)
			}
		})
		if len(all(v)) != v.Len() {
			t.Fatalf("%d ranges by ID, and by key:\n%s", v.Len(), describe(all(v)...))
		}
	})
}
