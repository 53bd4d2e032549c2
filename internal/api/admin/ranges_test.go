package admin

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestTheFirstReleaseCanReadARangeWhoseReplicaHasBeenDownForADay(t *testing.T) {
	const day = 86_400
	r := rangemap.Range{Replicas: []rangemap.Replica{{DownSeconds: day}}}
	answer, err := json.Marshal(RangeOf(&r))
	if err != nil {
		t.Fatal(err)
	}
	var read struct {
		Replicas []struct {
			DownSeconds uint16 `json:"down_seconds"`
		} `json:"replicas"`
	}
	if err := json.Unmarshal(answer, &read); err != nil {
		t.Fatal(err)
	}
	if read.Replicas[0].DownSeconds != math.MaxUint16 || r.Replicas[0].DownSeconds != day {
		t.Errorf("the answer is %s, and the range map has %+v", answer, r.Replicas)
	}
}
