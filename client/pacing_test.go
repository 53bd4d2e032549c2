package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

func TestAClientLingersAsItsFrontendDemands(t *testing.T) {
	const linger = 16 * time.Millisecond
	var issued atomic.Uint64
	listener := startScriptedFrontend(func(session *fastlane.Session, ask fastlane.Frame) {
		reply := fastlane.Reply{Last: issued.Add(1), Interval: linger, Linger: linger}
		body := session.AppendReply(nil, reply, true)
		session.Send(fastlane.Frame{Kind: fastlane.Answer, Serial: ask.Serial, Body: body})
	})
	defer listener.Close()
	c, err := client.Dial(t.Context(), []string{listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	timeOne := func() time.Duration {
		began := time.Now()
		if _, err := c.Timestamp(t.Context()); err != nil {
			t.Fatal(err)
		}
		return time.Since(began)
	}
	// On a crowded machine, an attempt may take so long that the linger is forgotten.
	for range 10 {
		timeOne()
		time.Sleep(3 * linger) // The pause is over by then.
		if timeOne() >= linger {
			return
		}
	}
	t.Error("no request lingered")
}
