package routefeed

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
)

// edition has a range for each letter, in pages of two. All are at that version.
func edition(t testing.TB, letters string, version uint64) Edition {
	d := NewDraft(new(Table))
	bounds := slices.Concat([][]byte{nil}, bytes.Split([]byte(letters), nil), [][]byte{nil})
	for i := 0; i+2 < len(bounds); i += 2 {
		for j, start := range bounds[i : i+2] {
			d.AddRoute(start, &Route{uint64(i + j + 1), version, 1, []Replica{{9, 1}}, 0})
		}
		page, err := d.EndPage(Span{bounds[i], bounds[i+2]})
		if err != nil {
			t.Fatal(err)
		}
		d.PutPage(page)
	}
	table, err := d.Seal(maps.All(map[uint64]string{1: "node:1"}))
	if err != nil {
		t.Fatal(err)
	}
	head := Head{Cluster: 7, Date: 100, Contents: table.contents}
	return Edition{head, head.Encode(), table}
}

// verifyOnly stands in for the members' signatures.
func verifyOnly(editions ...Edition) Verify {
	return func(signed []byte) ([]byte, error) {
		for _, e := range editions {
			if bytes.Equal(signed, e.Signed) {
				return signed, nil
			}
		}
		return nil, ErrFalse
	}
}

func follow(t testing.TB, f *Follower, from *Archive) {
	for q := f.Poll(0); q != nil; q = f.Fetch() {
		if err := f.Take(q, slices.Concat(from.Answer(q)...)); err != nil {
			t.Fatal(err)
		}
	}
}

func FuzzAnswersForgeNothing(f *testing.F) {
	first := edition(f, "bdf", 1)
	second := edition(f, "bcdfg", 2)
	before := new(Archive).With(first)
	after := before.With(second)
	poll := &Request{Contents: first.Head.Contents, WantsSignature: true}
	fetch := &Request{Contents: second.Head.Contents, Positions: []Position{{Level: Root}}}
	f.Add(slices.Concat(after.Answer(poll)...), []byte{busy})
	f.Add(after.signedHead, slices.Concat(after.Answer(fetch)...))
	f.Fuzz(func(t *testing.T, toPoll, toFetch []byte) {
		follower := NewFollower(7, verifyOnly(first, second), math.MaxInt)
		follow(t, follower, before)
		_ = follower.Take(follower.Poll(0), toPoll)
		if q := follower.Fetch(); q != nil {
			_ = follower.Take(q, toFetch)
		}
		for level := range levelCount {
			for b := range follower.table.overlapping(level, Span{}) {
				ref := reference{b.Span, level, hashOf(b.encoded)}
				if first.Table.find(ref) == nil && second.Table.find(ref) == nil {
					t.Fatalf("the block %q is in no edition", b.encoded)
				}
			}
		}
		follow(t, follower, after)
		if follower.table.routes != second.Table.routes {
			t.Fatalf("an honest server has left %d routes", follower.table.routes)
		}
	})
}

func FuzzRequest(f *testing.F) {
	e := edition(f, "bdf", 1)
	archive := new(Archive).With(e)
	f.Add((&Request{After: 5, QuietUntil: 9, WantsSignature: true}).Encode())
	f.Add((&Request{Contents: e.Head.Contents, Positions: []Position{{Page, 0, 1}}}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		q, err := ParseRequest(encoded)
		if err != nil {
			return
		}
		archive.Answer(q)
		if again, err := ParseRequest(q.Encode()); err != nil || !reflect.DeepEqual(q, again) {
			t.Fatalf("%+v came back as %+v: %v", q, again, err)
		}
	})
}

func FuzzBlocksAndPatches(f *testing.F) {
	first := edition(f, "bdf", 1).Table
	second := edition(f, "bcdfg", 2).Table
	for level := range levelCount {
		f.Add(first.holder(level, nil).encoded, second.holder(level, nil).encoded, []byte("b"))
	}
	f.Fuzz(func(t *testing.T, encodedOld, encodedNext, key []byte) {
		old, err := parseBlock(encodedOld)
		if err != nil {
			return
		}
		var table Table
		table.put(old)
		span, isKnown := table.At(key, new(Route))
		if isKnown && (bytes.Compare(key, span.Start) < 0 || !span.EndsAfter(key)) {
			t.Fatalf("%q is not in %q", key, span)
		}
		applyPatch(old, encodedNext)
		if next, err := parseBlock(encodedNext); err == nil {
			if got := applyPatch(old, makePatch(old, next)); got == nil || got.hash != next.hash {
				t.Fatalf("the patch has made %+v", got)
			}
		}
	})
}

func TestAHeadOfAnotherClusterIsRefused(t *testing.T) {
	e := edition(t, "b", 1)
	follower := NewFollower(8, verifyOnly(e), math.MaxInt)
	err := follower.Take(follower.Poll(0), new(Archive).With(e).signedHead)
	if !errors.Is(err, ErrFalse) {
		t.Fatalf("another cluster's head gave %v", err)
	}
}
