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

func TestAnOrderRanksUnlistedZonesLast(t *testing.T) {
	order, err := ParseOrder("West, east")
	if err != nil || order.Join(",") != "west,east" {
		t.Fatalf("the order is %v, %v", order, err)
	}
	for name, want := range map[Name]int{"west": 0, "east": 1, "far": 2, "": 2} {
		if order.Rank(name) != want || order.Shuns(name) != (want == 2) {
			t.Errorf("%q has rank %d, want %d", name, order.Rank(name), want)
		}
	}
	for _, list := range []string{"east,,west", "east,East", " ", "zone=east"} {
		if _, err := ParseOrder(list); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}
