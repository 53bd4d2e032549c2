package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/traffic"
)

func TestLongKeysThatAreReadGiveAShortSplitKeyBetweenThem(t *testing.T) {
	for kind, positionOf := range map[string]func([]byte) []byte{
		"raw":           bytes.Clone,
		"transactional": keycodec.Encode,
	} {
		m := traffic.NewMeter()
		var positions [][]byte
		for i := range traffic.MaxSamples {
			key := fmt.Sprintf("%02d/", i) + strings.Repeat("x", 2*rangemap.MaxKeyBytes)
			positions = append(positions, positionOf([]byte(key)))
			m.Add(1, mvcc.Load{Position: positions[i]}, mvcc.Load{}, time.Millisecond)
		}
		m.EndWindow()
		middle := m.Of(1).BusiestMiddle(func([]byte) bool { return true })
		divides := bytes.Compare(positions[traffic.MaxSamples/4], middle) < 0 &&
			bytes.Compare(middle, positions[3*traffic.MaxSamples/4]) < 0
		if !divides || len(middle) > rangemap.MaxKeyBytes {
			t.Errorf("%s: the split key has %d bytes, and begins %.20q", kind, len(middle), middle)
		}
	}
}

// A coordinator of an earlier version passes on a key of any length.
func TestANodeRefusesToSplitAtALongKey(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.awaitQuiescence()
	long := bytes.Repeat([]byte("k"), rangemap.MaxKeyBytes+1)
	var err error
	c.await("a leader has answered", func() bool {
		for node := range uint64(3) {
			served := c.hostOf(node + 1).running.Load().ranges
			if route, leads := served.Leading(long); leads {
				_, err = served.Split(t.Context(), route, [][]byte{long})
				return err == nil || strings.Contains(err.Error(), "give a shorter key")
			}
		}
		return false
	})
	if err == nil {
		t.Error("the range was split")
	}
}
