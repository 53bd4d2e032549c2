package reportqueue

import (
	"slices"
	"testing"
)

// pack takes up to size ranges, and returns them with the pack's serial number.
func pack(q *Queue[int], size int) (ranges []int, serial uint64) {
	for r, urgency := range q.Take() {
		q.Include(urgency)
		ranges = append(ranges, r)
		if len(ranges) == size {
			break
		}
	}
	if len(ranges) > 0 {
		serial = q.Seal()
	}
	return ranges, serial
}

func withBacklog() *Queue[int] {
	q := New[int]()
	for r := range 1000 {
		q.Add(r, Bulk)
	}
	return q
}

func TestUrgentReportsOvertakeABacklog(t *testing.T) {
	q := withBacklog()
	q.NoteReceipt(q.Seal())
	pack(q, 10)
	expect := func(want ...int) uint64 {
		t.Helper()
		isReady := q.IsReady()
		got, serial := pack(q, 10)
		if !slices.Equal(got, want) || isReady != (len(want) > 0) {
			t.Fatalf("sent %v, want %v; it was ready: %v", got, want, isReady)
		}
		return serial
	}
	expect()
	q.Add(-1, Changed)
	expect(-1)
	q.Add(-2, Changed)
	q.Add(-2, Bulk)
	expect()
	q.Postpone(-3, Awaited)
	q.Add(-3, Bulk)
	q.NoteReceipt(expect(-3))
	if got, _ := pack(q, 10); len(got) != 10 || got[0] != -2 {
		t.Fatalf("sent %v, want the changed range and then the backlog", got)
	}
}

func TestRangesOfOneUrgencyKeepTheirOrder(t *testing.T) {
	q := withBacklog()
	q.Add(1, Bulk)
	q.Add(2, Changed)
	if got, _ := pack(q, 5); !slices.Equal(got, []int{2, 0, 1, 3, 4}) {
		t.Fatalf("sent %v", got)
	}
}

func TestALeaderWithoutReceiptsIsSentEverything(t *testing.T) {
	q := withBacklog()
	first := q.Seal()
	q.NoteReceipt(first)
	_, lost := pack(q, 10)
	if got := q.BeginStream(); got != first {
		t.Fatalf("packs after %d count as lost, want those after %d", got, first)
	}
	q.NoteReceipt(lost) // It comes late, from the old stream.
	for range 99 {
		if got, _ := pack(q, 10); len(got) != 10 {
			t.Fatalf("sent %v, want a full pack", got)
		}
	}
}
