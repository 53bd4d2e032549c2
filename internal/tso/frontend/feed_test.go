package frontend

import (
	"testing"
	"testing/synctest"

	"github.com/ledgerline/meridian/client/fastlane"
)

func TestASessionsFeedRequestsAreBoundedAndCanBeCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served []*FeedRequest
		open := &feedRequests{
			serve:   func(q *FeedRequest, _ []byte) { served = append(served, q) },
			session: newHeldCalls(t, new(tenant)).session.Session,
		}
		send := func(first uint64) {
			for i := range uint64(20) {
				open.take(fastlane.Frame{Kind: fastlane.Feed, Serial: first + i})
			}
		}
		send(1)
		open.cancel(func(serial uint64) bool { return serial == 2 })
		send(21)
		if len(served) != fastlane.MaxOpenFeeds || served[0].HasLeft() || !served[1].HasLeft() {
			t.Fatalf("%d requests were served, or the wrong one was cancelled", len(served))
		}
		served[0].Answer([][]byte{{0}})
		served[1].Answer(nil)
		synctest.Wait()
		send(41)
		if len(served) != fastlane.MaxOpenFeeds+2 {
			t.Fatalf("after two have ended, %d requests were served in all", len(served))
		}
	})
}
