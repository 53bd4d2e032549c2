package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/tso/udp"
	"github.com/ledgerline/meridian/internal/workgate"
)

func TestASessionsLookupsAreBoundedAndDroppedWhenCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newHeldCalls(t, new(tenant))
		served := make(chan *Lookup, 100)
		gate := workgate.New(0.01)
		_ = gate.Admit(t.Context(), workgate.Work{Cost: time.Second})
		service := &lookupService{gate, func(l *Lookup) { served <- l }}
		open := &lookups{lookupService: service, session: c.session.Session}
		c.session.lookups = open
		send := func(first uint64) {
			for i := range uint64(20) {
				open.take(fastlane.Frame{Kind: fastlane.Lookup, Serial: first + i}, udp.Addr{})
			}
		}
		send(1)
		_ = c.take(fastlane.Frame{Kind: fastlane.Cancel, Serial: 2})
		time.Sleep(time.Second)
		if len(served) != fastlane.MaxOpenLookups-1 {
			t.Errorf("%d lookups were served", len(served))
		}
		(<-served).Answer(nil)
		send(21)
		time.Sleep(time.Second)
		if len(served) != fastlane.MaxOpenLookups {
			t.Errorf("after two have ended, %d lookups are open", len(served))
		}
	})
}
