package fastlane

import (
	"io"
	"net"
	"testing"
	"time"
)

// The deadline passes when only a part of an Answer has been written. If the next frame were then
// written, the gateway would read its first bytes as the rest of that Answer.
func TestNothingFollowsAFrameThatWasCutShort(t *testing.T) {
	frontend, gateway := net.Pipe()
	s := newSession(frontend, maxCallerFrame)
	received := make(chan []byte)
	go func() {
		io.ReadFull(gateway, make([]byte, headerSize))
		frontend.SetDeadline(time.Unix(1, 0))
		received <- nil
	}()
	s.SendInline(Frame{Kind: Answer, Body: make([]byte, 8)})
	<-received

	frontend.SetDeadline(time.Time{})
	go func() {
		rest, _ := io.ReadAll(gateway)
		received <- rest
	}()
	s.SendInline(Frame{Kind: Roster})
	frontend.Close()
	if rest := <-received; len(rest) > 0 {
		t.Fatalf("the gateway would take its timestamp from % x", rest)
	}
}
