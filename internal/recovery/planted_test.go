package recovery

import (
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
)

func TestAWriteIsLeftOutOnlyIfTheOracleDeniedItAndAThiefIsNamed(t *testing.T) {
	thief := []string{"thief"}
	for name, c := range map[string]struct {
		issuedMillis int64
		ignored      []string
		isRefused    bool
	}{
		"denied, and named":         {now + 5000, thief, false},
		"nobody is named":           {now + 5000, nil, true},
		"the oracle was not asked":  {0, thief, true},
		"the oracle got there":      {now + 25*hour, thief, true},
		"the clocks are behind too": {now + hour, thief, true},
	} {
		victim := node(now, now+24*hour)
		victim.Issued = uint64(timestamp.At(c.issuedMillis))
		s := nodes(victim, node(now, 0))
		s.Holders = map[string]string{"1": "a", "2": "b"}
		s.Ignored = c.ignored
		plan, err := s.Restoration(backup, members, now)
		isFloorRight := plan.Timestamp == timestamp.At(c.issuedMillis+aboveMillis)
		if (err != nil) != c.isRefused || (err == nil && !isFloorRight) {
			t.Errorf("%s: the floor is %d, and the error %v", name, plan.Timestamp.Millis(), err)
		}
	}
}
