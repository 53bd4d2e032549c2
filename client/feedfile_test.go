package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/routefeed"
)

func TestTheFeedWaitsOnlyOnceForAFileOnADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &feed{saved: make(chan *routefeed.Saved)}
		follower := new(routefeed.Follower)
		began := time.Now()
		f.takeSaved(follower)
		f.takeSaved(follower)
		if waited := time.Since(began); waited != routefeed.CallTimeout {
			t.Errorf("it has waited for %v", waited)
		}
	})
}
