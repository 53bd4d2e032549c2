package revoked

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASharedSecretLapsesUnlessMostVotersVouch(t *testing.T) {
	ofFive := conduct{voters: 5}
	for name, left := range map[string]map[string]conduct{
		"a member and a node": {"a:1": {isEndorsed: true}},
		"two of five":         {"a:1": ofFive, "b:1": ofFive},
		"one knows of growth": {"a:1": {}, "b:1": ofFive},
		"one name twice":      {"a:1": {}, "b:1": {name: "a:1"}},
		"one cannot vouch":    {"a:1": {}, "b:1": {cannotVouch: true}},
		"another cluster":     {"a:1": {}, "x:1": {isForeign: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, unfinalized)
			if !s.IsSecretShared() {
				t.Fatal("a whole group is not believed")
			}
			s.set(left)
			time.Sleep(WordLifetime)
			if s.IsSecretShared() {
				t.Errorf("%s: the shared secret still counts", name)
			}
		})
	}
}

func TestVouchersAreRenewedThroughOrdinaryFaults(t *testing.T) {
	hidden := conduct{isEndorsed: true, onlyByTunnel: true, voters: 5}
	for name, fault := range map[string]struct {
		left map[string]conduct
		// tunnels is the most in an hour.
		tunnels int64
	}{
		"a dead member": {map[string]conduct{"a:1": {}, "b:1": {}}, 0},
		"only a relay":  {map[string]conduct{"a:1": hidden, "b:1": hidden, "c:1": hidden}, 200},
		"two directly": {
			map[string]conduct{"a:1": {voters: 5}, "b:1": {voters: 5}, "c:1": hidden}, 200,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, unfinalized)
			s.set(fault.left)
			for range 3600 {
				time.Sleep(time.Second)
				if !s.IsSecretShared() {
					t.Fatalf("%s: honest proofs are refused", name)
				}
			}
			if tunnels := s.tunnels.Load(); tunnels > fault.tunnels {
				t.Errorf("%s: %d tunnels in an hour", name, tunnels)
			}
		})
	}
}

// unfinalized is an option of newScene, for a group that shares a secret.
func unfinalized(home *Home) { home.Recipient = []byte{1} }
