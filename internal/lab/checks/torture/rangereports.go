package torture

import (
	"bytes"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// checkReport compares a report from a range's leader with the newest earlier report of that range.
// It also counts the changes that it sees, to show that ranges were changing while the faults were
// in force.
func (s *storage) checkReport(r rangemap.Range) {
	if suffix := forbiddenSplitSuffix(r.Start); suffix != "" {
		s.history.Violate("P3",
			"range %d starts at %q, so the forged split with the suffix %s was applied",
			r.ID, r.Start, suffix)
	}
	if slices.ContainsFunc(r.Replicas, func(replica rangemap.Replica) bool {
		return replica.ID == staleReplicaID
	}) {
		s.history.Violate("P3",
			"range %d has a replica that only a command with a stale epoch asked for: %+v",
			r.ID, r.Replicas)
	}
	if voters := len(r.Replicas) - learners(r); voters < replicationFactor {
		s.history.Violate("P4", "range %d was cut to %d voters: %+v", r.ID, voters, r.Replicas)
	}
	last, known := s.reported[r.ID]
	if r.Term >= last.Term && !r.Epoch.Before(last.Epoch) {
		s.reported[r.ID] = r.Clone()
	}
	if !known {
		return
	}
	sameBounds := bytes.Equal(r.Start, last.Start) && bytes.Equal(r.End, last.End)
	switch {
	case r.Term == last.Term && r.Leader != last.Leader:
		s.history.Violate("one range leader", "range %d was led by nodes %d and %d in term %d",
			r.ID, last.Leader, r.Leader, r.Term)
	case r.Epoch.Version == last.Epoch.Version && !sameBounds,
		r.Epoch.ConfVer == last.Epoch.ConfVer && !sameReplicas(r, last):
		s.history.Violate("P3", "one epoch has two descriptions: %+v and %+v", last, r)
	}
	if r.Term > last.Term && r.Leader != last.Leader {
		s.countChange("range leader")
	}
	if r.Epoch.ConfVer > last.Epoch.ConfVer {
		s.countChange("replica")
	}
	if r.Epoch.Version > last.Epoch.Version && !sameBounds {
		if grew(last, r) {
			s.countChange("merge")
		} else {
			s.countChange("split")
		}
	}
}

func learners(r rangemap.Range) (count int) {
	for _, replica := range r.Replicas {
		if replica.Learner {
			count++
		}
	}
	return count
}

func sameReplicas(a, b rangemap.Range) bool {
	return len(a.Replicas) == len(b.Replicas) &&
		!slices.ContainsFunc(a.Replicas, func(replica rangemap.Replica) bool {
			other, _ := b.On(replica.Node)
			return other.ID != replica.ID || other.Learner != replica.Learner
		})
}

func grew(from, to rangemap.Range) bool {
	return bytes.Compare(to.Start, from.Start) < 0 ||
		(len(from.End) > 0 && (len(to.End) == 0 || bytes.Compare(to.End, from.End) > 0))
}
