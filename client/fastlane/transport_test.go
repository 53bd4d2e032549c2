package fastlane

import (
	"testing"
	"time"
)

func TestTransportLeavesDatagramsOnlyOnEvidence(t *testing.T) {
	const ms = time.Millisecond
	var transport Transport
	want := func(why string, now time.Duration, retry, wantDatagram, wantConnection bool) {
		t.Helper()
		datagram, connection := transport.Route(now, retry)
		if datagram != wantDatagram || connection != wantConnection {
			t.Fatalf("%s: datagram %v, connection %v", why, datagram, connection)
		}
	}
	want("datagrams have never worked", 0, true, false, true)
	transport.HeardDatagram()
	want("they work", 10*ms, false, true, false)
	want("an early retry", 12*ms, true, true, false)
	want("a retry after silence", 15*ms, true, true, true)
	want("a frozen peer is not flooded", 16*ms, true, true, false)

	transport.HeardDatagram()
	transport.AnsweredByConnection()
	want("the peer was only late", 30*ms, false, true, false)

	want("silence again", 40*ms, true, true, true)
	transport.AnsweredByConnection()
	want("datagrams are blocked", 41*ms, false, false, true)
	want("the connection may be the one that is stuck", 50*ms, true, true, true)
	if !transport.NeedsPing() {
		t.Fatal("nothing would find out that datagrams work again")
	}
	transport.HeardDatagram()
	want("they work again", 60*ms, false, true, false)
	want("a standby that never answers", 2*time.Second, false, true, true)
}

func TestAGatewaySendsNoCopyOverItsConnectionDuringAnElection(t *testing.T) {
	transport := Transport{minSilence: gatewaySilentAfter}
	transport.HeardDatagram()
	transport.Route(0, false)
	if _, connection := transport.Route(25*time.Millisecond, true); connection {
		t.Error("a retry after 25 ms went over the connection")
	}
	if _, connection := transport.Route(35*time.Millisecond, true); !connection {
		t.Error("a retry after 35 ms did not go over the connection")
	}
}

func TestALateAnswerDoesNotPutOffTheCopyOfALaterRequest(t *testing.T) {
	const ms = time.Millisecond
	var transport Transport
	transport.HeardDatagram()
	transport.Route(10*ms, false)
	transport.HeardDatagram()
	transport.SuspectLoss(10 * ms)
	_, connection := transport.Route(40*ms, true)
	if !connection {
		t.Error("the retry did not go over the connection")
	}
}

func TestACallersOwnRequestsDoNotShowThatDatagramsGetThrough(t *testing.T) {
	for kind, isAnswer := range map[Kind]bool{
		Ping: false, Ask: false, Poll: false, Pong: true, Answer: true, PollReply: true,
	} {
		s := &CallerSession{Session: &Session{ID: 7}}
		var p Packet
		f, _ := Parse(s.Seal(&p, Frame{Kind: kind, Serial: 1}))
		if isOpened := s.Open(&p, &f); isOpened != isAnswer || s.UsesDatagrams() != isAnswer {
			t.Errorf("kind %d: opened %t, uses datagrams %t", kind, isOpened, s.UsesDatagrams())
		}
	}
}
