package frontend

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

func TestEachAnswerLeavesTheOutboxOnceWithItsOwnTimestamp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var o outbox
	var added, sent uint64
	for pass := 0; pass < 10_000 || o.waiting() > 0; pass++ {
		for n := random.IntN(4 * udp.Burst); n > 0 && pass < 10_000 && !o.isBehind(); n-- {
			added++
			o.add(&requester{serial: added}, timestamp.Timestamp(added))
		}
		burst := o.takeBurst()
		for _, answer := range burst {
			sent++
			if answer.to.serial != sent || answer.last != timestamp.Timestamp(sent) {
				t.Fatalf("answer %d is %+v", sent, answer)
			}
		}
		if len(burst) > udp.Burst || cap(o.answers) > 8*udp.Burst {
			t.Fatalf("a burst has %d answers, and the outbox holds %d", len(burst), cap(o.answers))
		}
	}
	if sent != added {
		t.Errorf("%d of %d answers were sent", sent, added)
	}
}
