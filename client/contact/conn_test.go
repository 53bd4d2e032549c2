package contact

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/admission"
)

func TestQueuedMessagesShareAWriteAndLeaveWithinTheLinger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		out := Writer{Conn: near}
		m := admission.Message{Kind: admission.Forwarded}
		expect := func(messages int, after time.Duration) {
			began := time.Now()
			n, _ := far.Read(make([]byte, 1<<10))
			if took := time.Since(began); n != messages*len(m.Append(nil)) || took != after {
				t.Errorf("a write of %d bytes has come after %v", n, took)
			}
		}
		out.Queue(m)
		out.Queue(m)
		expect(2, linger)
		out.Queue(m)
		go out.Send(m)
		expect(2, 0)
	})
}
