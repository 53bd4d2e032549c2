package fastlane

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestNothingFollowsAFrameThatWasCutShort(t *testing.T) {
	door, gateway := net.Pipe()
	s, received := newSession(door, maxQuestion), make(chan []byte)
	go func() {
		io.ReadFull(gateway, make([]byte, headerSize))
		door.SetDeadline(time.Unix(1, 0))
		received <- nil
	}()
	s.Reply(Frame{Kind: Answer, Body: make([]byte, 8)})
	<-received

	door.SetDeadline(time.Time{})
	go func() {
		rest, _ := io.ReadAll(gateway)
		received <- rest
	}()
	s.Reply(Frame{Kind: Roster})
	door.Close()
	if rest := <-received; len(rest) > 0 {
		t.Fatalf("the gateway would take its timestamp from % x", rest)
	}
}
