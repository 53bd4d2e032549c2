package scenes

import "testing"

func TestIdleHoldStaysAtCutRelays(t *testing.T) {
	play(t, "idle-hold-stays-at-cut-relays", 1)
}
