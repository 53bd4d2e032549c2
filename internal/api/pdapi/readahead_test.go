package pdapi

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAStreamIsReadAheadInOrderAndWithinItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var allBytes, read atomic.Int64
		var taken []int
		inboxHasRoom := make(chan struct{})
		go func() {
			ahead := newReadAhead(&allBytes)
			defer ahead.close()
			for i := range 5 {
				ahead.later(maxReadAheadBytes/3, func() {
					<-inboxHasRoom
					taken = append(taken, i)
				})
				read.Add(1)
			}
		}()
		synctest.Wait()
		if read.Load() != 3 {
			t.Errorf("%d messages were read ahead, and there is room for 3", read.Load())
		}
		close(inboxHasRoom)
		synctest.Wait()
		if !slices.Equal(taken, []int{0, 1, 2, 3, 4}) || allBytes.Load() != 0 {
			t.Errorf("the order was %v, and %d bytes are still counted", taken, allBytes.Load())
		}
	})
}
