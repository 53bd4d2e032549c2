package health

import (
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const rollRemedy = "start the storage nodes, and let the members reach them; if their disks are " +
	"lost for good, see `meridian range recover --dry-run`; if they have promised a later " +
	"`meridian restore` or `recover`, stop these members, and use that one's, or run it again; " +
	"if the members' disks were put back, take a backup, stop the members, and restore it"

// horizon is the leader's word, and is empty if there is no leader.
func (o *Overview) horizon() leadership.HorizonState {
	for _, m := range o.Members {
		if m.Name == o.Leader && m.Status != nil {
			return m.Status.Horizon
		}
	}
	return ""
}

func horizonReached(o *Overview, _ time.Time) string {
	if o.horizon() != leadership.AtHorizon {
		return ""
	}
	return "timestamps have stopped, because too few storage nodes have stored the latest roll"
}

func inReserve(o *Overview, _ time.Time) string {
	if o.horizon() != leadership.InReserve {
		return ""
	}
	return "too few storage nodes have stored the latest roll, so the time in timestamps stands " +
		"still, and they stop if any member fails or the reserve ends"
}
