package store

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyRefusalsThatShowNoProgressAreRationed(t *testing.T) {
	var ration refusals
	for _, step := range []struct {
		name      string
		now       tick
		isRefusal bool
		hint      uint64
		want      int
	}{
		{"a stuck follower", 1, true, 683, maxRefusalsPerTick},
		{"its acknowledgements", 1, false, 0, 100},
		{"still stuck", 1, true, 683, 0},
		{"after progress", 1, true, 690, maxRefusalsPerTick},
		{"at the next tick", 2, true, 690, maxRefusalsPerTick},
	} {
		m := &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), Reject: &step.isRefusal, RejectHint: &step.hint,
		}
		sent := 0
		for range 100 {
			if ration.allow(step.now, m) {
				sent++
			}
		}
		if sent != step.want {
			t.Errorf("%s: %d of 100 are sent, want %d", step.name, sent, step.want)
		}
	}
}
