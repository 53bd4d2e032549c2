package pdext

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

func TestAProbeReadsTheRepliesOfEveryRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for want, sent := range map[ProbeReply][]uint64{
			{Run: 9, Node: 1}:             {9, 1},
			{Run: 9, Node: 1, Cluster: 7}: {9, 1, 7},
		} {
			host := machine.Real()
			host.Dial = func(context.Context, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					_, _ = io.ReadFull(far, make([]byte, len(ProbeMagic)))
					_ = binary.Write(far, binary.BigEndian, sent)
				}()
				return near, nil
			}
			if got := Probe(t.Context(), port.Dialer{Machine: host}, "node:1"); got != want {
				t.Errorf("the reply %v is read as %+v", sent, got)
			}
		}
	})
}
