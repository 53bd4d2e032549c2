package frontend

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

func TestOnlyAQueueThatAPauseHasLeftIsKeptFromThePacer(t *testing.T) {
	var w pauseWatch
	for _, burst := range []struct {
		what           string
		atMs, waitedMs int
		want           bool
	}{
		{"the first after an idle second", 1000, 1, false},
		{"one from a queue that grows", 1005, 5, false},
		{"one from a queue that has grown longer than a pause", 1010, 9, false},
		{"the first after a pause", 1100, 95, true},
		{"one that arrived late in that pause", 1104, 6, true},
		{"one that arrived after it", 1105, 4, false},
		{"the first after another pause", 1200, 90, true},
		{"one after a second pause, before that queue was worked off", 1220, 100, false},
		{"one after a third", 1240, 35, false},
		{"one after a lone pause again", 1400, 50, true},
	} {
		got := w.sawPause(time.Duration(burst.atMs)*time.Millisecond,
			time.Duration(burst.waitedMs)*time.Millisecond)
		if got != burst.want {
			t.Errorf("%s: %v", burst.what, got)
		}
	}
}

// A thawed member must still answer the polls and pings in its socket.
func TestOnlyStaleRequestsAreDropped(t *testing.T) {
	caller, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	l := &loop{frontend: new(Frontend), queue: batch.New[requester](policy), now: time.Hour}
	l.requestSocket, err = udp.OpenSocket(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer l.requestSocket.Close()
	l.requestSocket.SendOne([]byte{0}, caller.LocalAddr().(*net.UDPAddr).AddrPort())
	_, frontend, _ := caller.ReadFromUDP(make([]byte, 1))
	s := &session{Session: new(fastlane.Session), tenant: new(tenant), revoked: new(atomic.Bool)}
	l.frontend.sessions.add(s)
	for i, c := range []struct {
		kind    fastlane.Kind
		waited  time.Duration
		dropped uint64
	}{
		{fastlane.Ask, staleAfter, 0}, {fastlane.Ask, time.Second, 1},
		{fastlane.Ping, time.Second, 0},
	} {
		f := fastlane.Frame{Kind: c.kind, Serial: uint64(i + 1), Body: le.AppendUint32(nil, 1)}
		if _, err := caller.WriteToUDP(s.Seal(new(fastlane.Packet), f), frontend); err != nil {
			t.Fatal(err)
		}
		for l.requestSocket.Receive(l.requestSocket) == 0 {
			time.Sleep(time.Millisecond)
		}
		l.takeBurst(1, c.waited)
		if got := l.counters.refused.Swap(0); got != c.dropped {
			t.Errorf("of kind %d after %v, %d were dropped", c.kind, c.waited, got)
		}
	}
	if l.reports != (reports{}) {
		t.Error("the pacer was told of a pause's queue")
	}
}
