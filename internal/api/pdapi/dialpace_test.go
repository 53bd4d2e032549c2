package pdapi

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyDialsThatDoNotFailArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := pacedDials(func(_ context.Context, _, addr string) (net.Conn, error) {
			if addr == "dead" {
				return nil, errors.New("refused")
			}
			return nil, nil
		})
		began := time.Now()
		var live, dead sync.WaitGroup
		for range 11 {
			live.Go(func() { _, _ = dial(t.Context(), "tcp", "live") })
			dead.Go(func() { _, _ = dial(t.Context(), "tcp", "dead") })
		}
		dead.Wait()
		if took := time.Since(began); took > 0 {
			t.Errorf("the failures took %v", took)
		}
		live.Wait()
		if took := time.Since(began); took != 10*dialGap {
			t.Errorf("eleven connections took %v", took)
		}
	})
}
