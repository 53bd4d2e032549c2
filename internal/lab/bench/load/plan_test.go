package load

import (
	"math"
	"slices"
	"testing"
)

func TestThePartsOfAFleetHaveItsGatewaysRates(t *testing.T) {
	fleet := Plan{Gateways: 100, Rate: 1e6, RouteRate: 1000, Skew: 1}
	want, _ := share{Plan: fleet, Of: 1}.gateways()
	var got []float64
	var lookups float64
	for i := range 7 {
		part, err := fleet.Deal(i, 7)
		if err != nil {
			t.Fatal(err)
		}
		rates, _ := share{Plan: part, Of: 1}.gateways()
		got = append(got, rates...)
		lookups += part.RouteRate
	}
	slices.Sort(want)
	slices.Sort(got)
	near := func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }
	if !slices.EqualFunc(got, want, near) || !near(lookups, fleet.RouteRate) {
		t.Errorf("the parts make %v lookups, and have the rates %v, not %v", lookups, got, want)
	}
	for _, bad := range [][2]int{{7, 7}, {-1, 7}, {0, 0}, {0, 101}} {
		if _, err := fleet.Deal(bad[0], bad[1]); err == nil {
			t.Errorf("there is a part %d of %d", bad[0], bad[1])
		}
	}
}
