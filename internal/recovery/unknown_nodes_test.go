package recovery

import "testing"

func TestOnlyARestoreWithoutTheRollExpectsUnknownNodes(t *testing.T) {
	for hasRoll, s := range map[bool]Survey{false: nodes(), true: newKeepers(t).Survey} {
		p, err := s.Restoration(backup, members, now)
		expectsThem := p.State.Records["placement/unknown-nodes"] != nil
		if err != nil || expectsThem == hasRoll {
			t.Errorf("with a roll: %v; unknown nodes are expected: %v (%v)",
				hasRoll, expectsThem, err)
		}
	}
}
