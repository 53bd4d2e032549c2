package workgate

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"
)

func TestTheQueueKeepsNothingOfACallerThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(0.1)
		fill(g, workBy("a", Lookups, maxCost), new(job))

		type connKey struct{}
		conn := new([1 << 20]byte)
		kept := weak.Make(conn)
		ctx, leave := context.WithCancel(context.WithValue(context.Background(), connKey{}, conn))
		leave()
		_ = g.Admit(ctx, workBy("b", Lookups, maxCost))
		runtime.GC()
		if kept.Value() != nil {
			t.Error("the connection of a caller that has left is still reachable")
		}

		time.Sleep(time.Minute)
		if abandoned := g.Counts()[Lookups].Abandoned; abandoned != 1 {
			t.Errorf("%d calls were abandoned in the queue, not 1", abandoned)
		}
	})
}
