package clienttest

import (
	"testing"

	"github.com/ledgerline/meridian/client/batch"
)

// During an outage, one call waits without a deadline, and all later ones time out.
func TestCallsThatHaveTimedOutDoNotFillTheQueue(t *testing.T) {
	const capacity = 64
	queue := batch.New[int](batch.Policy{Capacity: capacity, InFlight: 1})
	queue.Add(0, 1, 0)
	for i := range 2 * capacity {
		position, ok := queue.Add(0, 1, i)
		if !ok {
			t.Fatalf("the queue is full while one request waits, and %d were withdrawn", i)
		}
		queue.Remove(position)
	}
}
