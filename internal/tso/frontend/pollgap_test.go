package frontend

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// pollsInASecond gives a loop a request every 10 µs, and confirms each of its polls at once.
func pollsInASecond(t *testing.T, fe *Frontend) (polls int) {
	const requests = 100_000
	fe.waits = newWaits()
	l := &loop{frontend: fe, queue: batch.New[requester](policy)}
	answers := make(awaited, requests)
	for ; l.now < time.Second+maxRelayPollGap; l.now += time.Second / requests {
		if l.now < time.Second {
			l.add(1, requester{waiter: answers})
		}
		if due, ok := l.queue.Next(l.now); ok {
			polls++
			l.settle(due.Serial, &quorum.PollReply{Last: 1 << 40})
		}
	}
	if len(answers) != requests {
		t.Errorf("only %d requests were answered", len(answers))
	}
	return polls
}

func TestRelaysShareABudgetOfPolls(t *testing.T) {
	others := []fastlane.Frontend{{Flags: fastlane.IsMember, Messages: 1}, {Addr: "an idle relay"}}
	for relays, want := range map[int]int{0: 100_000, 10: 2000, 50: 400, 1000: 250} {
		roster := append(slices.Repeat([]fastlane.Frontend{{Messages: 1}}, relays), others...)
		fe := new(Frontend)
		fe.relayPollGap.Store(int64(relayPollGap(roster, 2)))
		if got := pollsInASecond(t, fe); got < want || got > want+1 {
			t.Errorf("among %d busy relays, a loop polled %d times, and not %d", relays, got, want)
		}
	}
}
