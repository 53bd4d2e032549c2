package fastlane

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLateRostersEndASessionSoonOnlyIfNothingElseComes(t *testing.T) {
	const checkEvery = 250 * time.Millisecond
	for hearsDatagrams, want := range map[bool]time.Duration{
		false: maxUnanswered * checkEvery,
		true:  maxRosterDelay + checkEvery,
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			for s := new(CallerSession); !s.countCheck(); time.Sleep(checkEvery) {
				if hearsDatagrams {
					s.HeardDatagram()
				}
			}
			if lasted := time.Since(began); lasted != want {
				t.Errorf("the session has lasted %v, not %v", lasted, want)
			}
		})
	}
}
