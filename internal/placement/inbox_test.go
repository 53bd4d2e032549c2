package placement

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestInboxIsBoundedAndKeepsTheNewerReport(t *testing.T) {
	in := inbox{emptied: make(chan struct{}, 1)}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	add := func(id rangemap.RangeID, term uint64) error {
		_, err := in.add(over, rangemap.Range{ID: id, Term: term})
		return err
	}
	for id := range rangemap.RangeID(inboxSize) {
		if err := add(id, 1); err != nil {
			t.Fatal(err)
		}
	}
	newer := add(7, 3)
	older := add(7, 2)
	oneMore := add(inboxSize, 1)
	if newer != nil || !errors.Is(older, rangemap.ErrStale) ||
		!errors.Is(oneMore, context.Canceled) {
		t.Fatalf("a newer report got %v, an older one %v, and one that had to wait %v",
			newer, older, oneMore)
	}
	in.empty(func(reports []rangemap.Range) {
		if len(reports) != inboxSize || reports[7].Term != 3 {
			t.Fatalf("%d reports were waiting, with range 7 in term %d",
				len(reports), reports[7].Term)
		}
	})
}
