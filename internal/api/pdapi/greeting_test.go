package pdapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestAStartingClientIsGivenOnlyAMemberThatItHasGreeted(t *testing.T) {
	const host = "192.0.2.7"
	serve := func(s *Steering) string {
		server := httptest.NewServer(s.Distances())
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	leader := new(Steering)
	leader.distances.note(time.Now(), host, 0) // It was reached before the cut.
	self := &Steering{surveyor: &surveyor{http: new(http.Transport)}}
	self.config.Addr = func() string { return "self:1" }
	serving := []candidate{{addr: "self:1"}, {addr: serve(leader), isLeader: true}}
	hasLeader := func() bool {
		isLeader := func(f candidate) bool { return f.isLeader }
		return slices.ContainsFunc(self.reachedBy(host, serving), isLeader)
	}
	if hasLeader() {
		t.Error("it may be sent to a leader that its greeting has not reached")
	}
	serving[0].Streams = crowdedStreams
	if !hasLeader() {
		t.Error("a fleet that knows one address is not spread")
	}
	serving[0].Streams = 0
	leader.greetings.noteFor(time.Hour, time.Now(), host, 0)
	for range 100 { // A stalled machine can make a question time out.
		if hasLeader() {
			return
		}
	}
	t.Error("it is kept from a leader that it has greeted")
}
