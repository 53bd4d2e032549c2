package bypass

import (
	"errors"
	"io"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/port"
)

// byShortcut is the cluster ID of an answer that took the shortcut.
const byShortcut = 2

// lender is an echo that offers a shortcut. By a request's count, it declines that, gives it back,
// or answers it.
type lender struct{ echo }

func (l *lender) Tso(call pdpb.PD_TsoServer) error {
	return l.bypass.Serve(call, func(call grpc.ServerStream) error {
		var shortcut Shortcut
		finish := func(count uint32) {
			header := &pdpb.ResponseHeader{ClusterId: byShortcut}
			if count%7 == 0 || !shortcut.Answer(&pdpb.TsoResponse{Header: header, Count: count}) {
				shortcut.GiveBack()
			}
		}
		shortcut = NewShortcut(call, func(encoded []byte) bool {
			var request pdpb.TsoRequest
			if request.Unmarshal(encoded) != nil || request.Count%5 == 0 {
				return false
			}
			go finish(request.Count)
			return true
		})
		return echoCounts(call)
	})
}

func serveLender(t *testing.T) pdpb.PDClient {
	p, err := port.Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	l := &lender{echo{bypass: New(tsoMethod)}}
	server := grpc.NewServer()
	pdpb.RegisterPDServer(server, l)
	go server.Serve(l.bypass.Listener(p.GRPC()))
	go p.Serve()
	t.Cleanup(func() {
		server.Stop()
		p.Close()
	})
	return dial(t, p.Addr().String())
}

// The requests outlast the first windows, and bulk answers compete for the socket and its window.
func TestEachRequestIsAnsweredOnceAndInOrderWhicheverWayItTakes(t *testing.T) {
	client := serveLender(t)
	call := open(t.Context(), t, client, true)
	var bulk sync.WaitGroup
	defer bulk.Wait()
	bulk.Go(func() {
		for range 50 {
			if _, err := client.GetMembers(t.Context(), new(pdpb.GetMembersRequest)); err != nil {
				t.Errorf("a bulk call failed: %v", err)
			}
		}
	})
	var sent, received, shortcuts uint32
	for round := range uint32(8_000) {
		for range 1 + round%3 {
			sent++
			call.Send(&pdpb.TsoRequest{Count: sent})
		}
		for received < sent {
			received++
			answer, err := call.Recv()
			if err != nil || answer.Count != received {
				t.Fatalf("answer %d is %v, %v", received, answer, err)
			}
			if answer.Header.ClusterId == byShortcut {
				shortcuts++
			}
		}
	}
	if shortcuts == 0 {
		t.Error("no request took the shortcut")
	}
	call.Send(&pdpb.TsoRequest{Count: 1})
	call.CloseSend()
	if _, err := call.Recv(); err != nil {
		t.Fatalf("the last request got %v", err)
	}
	if _, err := call.Recv(); !errors.Is(err, io.EOF) {
		t.Fatalf("the stream ended with %v", err)
	}
}
