package frontend

import (
	"testing"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

func TestManyRequestsOverConnectionsAreNoticed(t *testing.T) {
	fe := &Frontend{config: Config{Machine: machine.Real()}}
	l := &loop{frontend: fe, queue: batch.New[requester](policy)}
	fe.loops = []*loop{l}
	var err error
	l.inbox.wakeup, err = udp.OpenEventFD()
	if err != nil {
		t.Fatal(err)
	}
	defer l.inbox.wakeup.Close()
	for _, requests := range []int{100, 10_000, 100} {
		for range requests {
			fe.Ask(1, ignoredAnswer{})
		}
		l.readInbox()
		if got := fe.isBusyWithConnections(); got != (requests > 100) {
			t.Errorf("%d requests between two announcements make it busy: %v", requests, got)
		}
	}
}
