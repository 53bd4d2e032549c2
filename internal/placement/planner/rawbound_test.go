package planner

import (
	"bytes"
	"testing"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestGuardsEncloseARawBoundAndGoOnlyAfterIt(t *testing.T) {
	for _, text := range []string{"accounts/5000", "accounts\xff5000"} {
		raw := []byte(text)
		guards := guardsOf(raw)
		if len(guards) != 2 {
			t.Fatalf("%q has the guards %q", raw, guards)
		}
		bounds := [][]byte{nil, guards[0], raw, guards[1], nil}
		ranges := make([]rangemap.Range, 4)
		for i := range ranges {
			ranges[i] = rangemap.Range{Start: bounds[i], End: bounds[i+1]}
		}
		if bytes.Compare(guards[0], raw) >= 0 || bytes.Compare(raw, guards[1]) >= 0 ||
			!ranges[0].Contains(keycodec.Encode([]byte("accountr/z"))) ||
			!ranges[3].Contains(keycodec.Encode([]byte("accountt"))) {
			t.Errorf("%q has the guards %q", raw, guards)
		}
		if !meetAtGuard(&ranges[0], &ranges[1]) || !meetAtGuard(&ranges[3], &ranges[2]) {
			t.Errorf("a guard of %q can be merged away", raw)
		}
		merged := rangemap.Range{Start: guards[0], End: guards[1]}
		if meetAtGuard(&ranges[1], &ranges[2]) || meetAtGuard(&ranges[0], &merged) {
			t.Errorf("the split at %q cannot be undone", raw)
		}
	}
}

// A raw prefix that ends in zeros has decodable bounds between its guards. If a range is split at
// one, merges could take that guard away first, and then the bound that stands in for it.
func TestNoTwoMergesJoinARawBoundToTransactionalKeys(t *testing.T) {
	raw := []byte("account\x00/5000")
	inner := keycodec.Encode([]byte("account"))
	guarded := &rangemap.Range{Start: raw, End: inner}
	if !meetAtGuard(guarded, &rangemap.Range{Start: inner}) {
		t.Errorf("the range from %q may take over all later keys", raw)
	}
	if meetAtGuard(guarded, &rangemap.Range{Start: inner, End: guardsOf(raw)[1]}) {
		t.Error("two ranges between the guards may not be merged")
	}
}
