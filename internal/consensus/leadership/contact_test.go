package leadership

import (
	"testing"
	"time"
)

// contactEnd is one of two processes that follow their contact.
type contactEnd struct {
	Node
	other peer
	rate  float64
}

func newContactEnd(rate float64) *contactEnd {
	e := &contactEnd{rate: rate}
	e.peers = peerTable{Time: &e.Time, state: &e.state}
	e.contacts = contacts{Time: &e.Time, peers: &e.peers, knows: &e.knows}
	return e
}

func (e *contactEnd) pass(d time.Duration) {
	e.advanceTime(Time{Now: e.Now + time.Duration(float64(d)*e.rate)})
	e.nextTick = e.Now + tickEvery
}

func (e *contactEnd) run(d time.Duration) {
	for range d / tickEvery {
		e.pass(tickEvery)
	}
}

// hears says whether a message continues the contact. All of its round trip is on the way here.
func (e *contactEnd) hears(from *contactEnd, delay time.Duration) bool {
	since := e.other.contact.since
	h := Header{Incarnation: 1, Sent: from.Now - delay, Paused: from.contacts.paused}
	h.Napped = from.contacts.napped()
	h.AllNaps = from.contacts.allNaps
	isOfContact := e.contacts.follow(&e.other, Message{Header: h, Echo: e.Now - delay})
	return isOfContact && e.other.contact.since == since
}

func contactOutlastsRollback(
	rate float64, setForward, delayBefore, delayAfter time.Duration, furtherSteps ...time.Duration,
) bool {
	witness := newContactEnd(rate)
	victim := newContactEnd(1)
	snapshot := newContactEnd(1)
	for _, e := range []*contactEnd{witness, victim, snapshot} {
		e.run(time.Second)
	}
	snapshot.hears(witness, delayBefore)
	for range youngestSnapshot / pingEvery {
		witness.run(pingEvery)
		victim.run(pingEvery)
		witness.hears(victim, delayBefore)
	}
	snapshot.pass(setForward)
	for _, step := range furtherSteps {
		snapshot.pass(step)
	}
	snapshot.run(delayAfter + tickEvery)
	witness.run(delayAfter + tickEvery)
	return witness.hears(snapshot, delayAfter) || snapshot.hears(witness, delayAfter)
}

func TestTheYoungestSnapshotEndsAContactAtBothEnds(t *testing.T) {
	delays := []time.Duration{0, maxRoundTrip / 2, maxRoundTrip}
	for _, rate := range []float64{0.99, 1, 1.01} {
		for _, before := range delays {
			for _, after := range append(delays, 700*time.Millisecond, maxShift-tickEvery) {
				for set := time.Duration(0); set <= youngestSnapshot; set += tickEvery {
					if contactOutlastsRollback(rate, set, before, after) {
						t.Errorf("at rate %v, with delays of %v and %v, it outlasts a clock that "+
							"is set forward by %v", rate, before, after, set)
						break
					}
				}
			}
		}
	}
}

func TestAClockThatIsSetForwardInTwoStepsHidesNoRollback(t *testing.T) {
	for first := 2 * longPause; first <= youngestSnapshot-2*longPause; first += tickEvery {
		if contactOutlastsRollback(1, first, 0, 0, youngestSnapshot-first) {
			t.Fatalf("the contact outlasts a first step of %v", first)
		}
	}
}

func TestAnAnswerToAForgottenMessageBelongsToNoContact(t *testing.T) {
	e := newContactEnd(1)
	for range 2 * sendingsKept / pingEvery {
		e.contacts.sendings = e.contacts.sendings.with(e.Now)
		e.run(pingEvery)
	}
	sent := e.Now - 2*pingEvery
	for echo, counts := range map[time.Duration]bool{sent: true, sent + 1: false, e.Now: false} {
		m := Message{Header: Header{Incarnation: 1}, Echo: echo}
		if e.contacts.follow(&e.other, m) != counts {
			t.Errorf("an echo from %v after a sending counts: %v", echo-sent, !counts)
		}
	}
}
