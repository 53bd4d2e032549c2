package pdapi

import (
	"strings"
	"testing"
)

func TestTheClusterVersionIsOneThatEveryStoreHas(t *testing.T) {
	for versions, want := range map[string]string{
		"":                    "0.0.0",
		"8.5.0 v8.10.1":       "8.5.0",
		"9.0.0 9.0.0-alpha.1": "9.0.0-alpha.1",
		"8.5.0 nightly":       "0.0.0",
	} {
		if got := lowestVersion(strings.Fields(versions)); got != want {
			t.Errorf("stores at %q: got %s, want %s", versions, got, want)
		}
	}
}
