package fastlane

import (
	"fmt"
	"testing"
	"time"
)

func TestPacingIsSpokenOnlyWhereBothSidesKnowIt(t *testing.T) {
	for _, features := range []Features{0, FeaturePacing} {
		session := &CallerSession{Session: &Session{Features: features}}
		session.Path.seed(time.Millisecond)
		session.Path.Measure(time.Second, 4*time.Millisecond)
		ask := Frame{Kind: Ask, Body: session.AppendAsk(nil, 7)}
		request, _ := ask.Request()
		sent := Reply{Last: 99, Interval: time.Hour, Held: time.Millisecond}
		answer := Frame{Kind: Answer, Body: sent.Append(nil, request.Paced)}
		reply, _ := answer.Reply()

		wantRequest := Request{Count: 7, Paced: true, Delay: 2750 * time.Microsecond}
		wantReply := Reply{Last: 99, Interval: MaxInterval, Held: time.Millisecond}
		if features == 0 {
			wantRequest = Request{Count: 7, Delay: NoDelay}
			wantReply = Reply{Last: 99}
			if len(ask.Body) != 4 || len(answer.Body) != 8 {
				t.Errorf("an older peer gets %d and %d bytes", len(ask.Body), len(answer.Body))
			}
		}
		if fmt.Sprint(request, reply) != fmt.Sprint(wantRequest, wantReply) {
			t.Errorf("with features %d, %+v was answered by %+v", features, request, reply)
		}
	}
}

func TestAPathThatHasBecomeLongerSoonStopsLookingCongested(t *testing.T) {
	var p Path
	p.Measure(1, time.Millisecond)
	for now := time.Second; now < 4*pathWindow; now += 10 * time.Millisecond {
		p.Measure(now, 20*time.Millisecond)
	}
	if delay := p.Delay(); delay != 0 {
		t.Errorf("it still reports a delay of %v", delay)
	}
}
