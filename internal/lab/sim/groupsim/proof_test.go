package groupsim

import (
	"testing"
	"time"
)

func TestOneFastKeeperOfTwoDoesNotProlongAPause(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		_, b, c := s.three()
		s.keepers[1].wallOffset = time.Minute
		setDown(true, s.keepers[0])
		c.Kill()
		s.Run(time.Second)
		b.Freeze(3*time.Second, false)
		s.Run(3 * time.Second)
		s.mustServe(2 * time.Second)
	})
}

func TestAnOutdatedLogTakesItsRevocationsBack(t *testing.T) {
	const key = "revoked/admin/thief"
	playWithRoll(t, 3, 3, func(s scene) {
		old := s.saveDisks()
		s.commitRecord(key, []byte("{}"))
		s.powerCutOnto(old)
		if !s.RunUntil(5*time.Second, s.isOutdated) || s.Leader().node.State().Records[key] == nil {
			t.Fatal("the group accepts the certificate")
		}
	})
}

// The log has lost only renewals. A keeper is removed before any has shown that.
func TestARemovalDuringAProofDoesNotMakeTheLogOutdated(t *testing.T) {
	playWithRoll(t, 3, 3, func(s scene) {
		old := s.saveDisks()
		s.Run(6 * time.Second)
		setDown(true, s.keepers...)
		s.powerCutOnto(old)
		s.Run(2 * time.Second)
		s.commitRecord("placement/node/1", []byte(`{"id":1,"lost":true}`))
		setDown(false, s.keepers[1:]...)
		s.mustServe(longestRecovery)
	})
}
