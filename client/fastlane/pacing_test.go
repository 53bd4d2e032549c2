package fastlane

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyAPacedAskIsAnsweredWithAnInterval(t *testing.T) {
	for _, isPaced := range []bool{false, true} {
		session := &CallerSession{Session: new(Session)}
		session.Path.seed(time.Millisecond)
		session.Path.Measure(time.Second, 4*time.Millisecond, 0)
		ask := Frame{Kind: Ask, Body: session.AppendAsk(nil, 7)}
		if !isPaced {
			ask.Body = le.AppendUint32(nil, 7)
		}
		request, _ := ask.Request()
		sent := Reply{Last: 99, Interval: time.Hour, Held: time.Millisecond}
		answer := Frame{Kind: Answer, Body: sent.Append(nil, request.Paced)}
		reply, _ := answer.Reply()

		wantRequest := Request{Count: 7, Paced: true, Delay: 2750 * time.Microsecond}
		wantReply := Reply{Last: 99, Interval: MaxInterval, Held: time.Millisecond}
		if !isPaced {
			wantRequest = Request{Count: 7, Delay: NoDelay}
			wantReply = Reply{Last: 99}
			if len(answer.Body) != 8 {
				t.Errorf("a gateway that is not paced gets %d bytes", len(answer.Body))
			}
		}
		if fmt.Sprint(request, reply) != fmt.Sprint(wantRequest, wantReply) {
			t.Errorf("%+v was answered by %+v", request, reply)
		}
	}
}

func TestARoundTripThatSetsTheMinimumReportsNoDelay(t *testing.T) {
	const ms = time.Millisecond
	var p Path
	for i, c := range []struct{ took, want time.Duration }{
		{40 * ms, NoDelay}, {8 * ms, NoDelay}, {8 * ms, 0}, {30 * ms, 20 * ms},
	} {
		p.Measure(time.Duration(i+1)*ms, c.took, 0)
		if got := p.Report(); got != c.want {
			t.Errorf("round trip %d reports %v, and not %v", i, got, c.want)
		}
	}
}

func TestAPathThatHasBecomeLongerSoonStopsLookingCongested(t *testing.T) {
	var p Path
	p.Measure(1, time.Millisecond, 0)
	for now := time.Second; now < 4*pathWindow; now += 10 * time.Millisecond {
		p.Measure(now, 20*time.Millisecond, 0)
	}
	if delay := p.Delay(); delay != 0 {
		t.Errorf("it still reports a delay of %v", delay)
	}
}

func TestAPacedPathForgetsItsMinimumOnlyOnceTheIntervalHasGrown(t *testing.T) {
	const ms = time.Millisecond
	var p Path
	var now time.Duration
	run := func(took, interval time.Duration) time.Duration {
		for end := now + 5*time.Second; now < end; {
			now += interval
			p.Measure(now, took, interval)
		}
		return p.Delay()
	}
	run(ms, 20*ms)
	run(4*ms, 20*ms) // Pacing may have begun because of a longer path, so one rise is believed.
	if delay := run(15*ms, 20*ms); delay != 10*ms {
		t.Errorf("a queue of 10 ms has shrunk to %v by standing", delay)
	}
	if delay := run(15*ms, 40*ms); delay != 0 {
		t.Errorf("twice the interval has not shortened the path, which still counts for %v", delay)
	}
}

func TestOnlyASessionThatLingersIsToldTheLinger(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		features   Features
		sent, want Reply
	}{
		{0, Reply{Interval: 5 * ms, Linger: 4 * ms}, Reply{Interval: 5 * ms}},
		{FeatureLingering, Reply{Interval: 5 * ms, Linger: ms},
			Reply{Interval: 5 * ms, Linger: ms}},
		// A long linger must count as a long pause, which a gateway guards against.
		{FeatureLingering, Reply{Linger: time.Hour},
			Reply{Interval: MaxInterval, Linger: MaxInterval}},
	} {
		s := &Session{Features: c.features}
		got, _ := s.ReadReply(Frame{Kind: Answer, Body: s.AppendReply(nil, c.sent, true)})
		if fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("with the features %b, %+v arrived as %+v", c.features, c.sent, got)
		}
	}
}
