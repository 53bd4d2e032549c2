package zone

import (
	"strings"
	"testing"
)

func TestNamesAreFoldedOrRefused(t *testing.T) {
	for text, want := range map[string]Name{"": "", " East ": "east", "EU-West-1a": "eu-west-1a"} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("Parse(%q) = %q, %v, want %q", text, got, err, want)
		}
	}
	for text, why := range map[string]string{
		"east,west": "stray ','", "zone=east": "stray '='", "east-": "stray '-'", "a\x1bb": "stray",
		strings.Repeat("e", MaxBytes+1): "too long",
	} {
		if got, err := Parse(text); got != "" || err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("Parse(%q) = %q, %v, want an error with %q", text, got, err, why)
		}
	}
}
