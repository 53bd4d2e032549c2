package gc

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

const (
	// MinLifetime leaves a new transaction time to be reported, which takes up to 6 s.
	MinLifetime = 10 * time.Second
	// maxSetting is ten years, which keeps sums of settings from overflowing.
	maxSetting = 10 * 365 * 24 * time.Hour
	// maxInterval is the usual time between two moves of the safe point. Each move costs every
	// range two quorum checks.
	maxInterval = 10 * time.Minute
	// maxSamples keeps the log's record at about 4 KB. The gaps between that many samples make the
	// safe point late by at most a thirtieth of the time that they cover.
	maxSamples = 64
)

// Policy is what the operator has set.
type Policy struct {
	// Lifetime is how long every snapshot stays readable. With 0, the safe point does not move by
	// itself. That is the default only in an upgraded cluster, whose users may rely on old
	// snapshots. Set it there once the upgrade is finalized, or the disks fill with old versions.
	// See journal/garbage-collection.md.
	Lifetime time.Duration `json:"lifetime_ns"`
	// MaxHold is how much longer a running transaction can keep its snapshot.
	MaxHold time.Duration `json:"max_hold_ns"`
}

// DefaultPolicy is that of a new cluster. The lifetime also bounds how long the outcome of an
// undetermined payment can be asked for, so it is meant to outlast a gateway's outage.
var DefaultPolicy = Policy{Lifetime: 4 * time.Hour, MaxHold: 24 * time.Hour}

// IsOn says whether the safe point moves by itself.
func (p Policy) IsOn() bool { return p.Lifetime != 0 }

// Check says what is wrong with a policy.
func (p Policy) Check() error {
	if p.IsOn() && (p.Lifetime < MinLifetime || p.Lifetime > maxSetting) {
		return fmt.Errorf("the lifetime must be from %v to ten years, not %v",
			MinLifetime, p.Lifetime)
	}
	if p.MaxHold < 0 || p.MaxHold > maxSetting {
		return fmt.Errorf("the longest hold must be from 0s to ten years, not %v", p.MaxHold)
	}
	return nil
}

// Lapse is how long a hold lasts after its last report, and so how long a new leader listens.
func (p Policy) Lapse() time.Duration { return min(max(p.Lifetime, MinLifetime), maxLapse) }

// Interval is the time between two calls of Schedule.Advance by one leader.
func (p Policy) Interval() time.Duration { return min(p.Lifetime/4, maxInterval) }

// Sample says that a timestamp had been issued by some value of the cluster's uptime.
type Sample struct {
	Timestamp timestamp.Timestamp `json:"timestamp"`
	Uptime    time.Duration       `json:"uptime_ns"`
}

// Schedule says how far the safe point may move. It is a record of the consensus log.
type Schedule struct {
	Policy
	// Samples are those above the last cleared safe point, oldest first.
	Samples []Sample `json:"samples,omitempty"`
}

// Advance adds a sample of the present, and returns the safe point that the policy and the
// gateways' oldest hold allow. That is 0 while no sample is old enough.
func (s *Schedule) Advance(now Sample, oldest Hold) timestamp.Timestamp {
	if !s.IsOn() {
		return 0
	}
	s.Samples = append(s.Samples, now)
	s.thin()
	allowed := s.Due(now.Uptime)
	if oldest.Timestamp != 0 {
		limit := s.issuedBy(now.Uptime - s.Lifetime - s.MaxHold)
		allowed = min(allowed, max(oldest.Timestamp, limit))
	}
	return allowed
}

// Due is where the safe point would go if nothing held it, or 0 if it has been cleared that far.
func (s *Schedule) Due(uptime time.Duration) timestamp.Timestamp {
	return s.issuedBy(uptime - s.Lifetime)
}

func (s *Schedule) issuedBy(uptime time.Duration) (ts timestamp.Timestamp) {
	for _, sample := range s.Samples {
		if sample.Uptime <= uptime {
			ts = sample.Timestamp
		}
	}
	return ts
}

// thin drops the sample that leaves the smallest gap, if there are too many. The safe point can
// only be later for it.
func (s *Schedule) thin() {
	if len(s.Samples) <= maxSamples {
		return
	}
	gapWithout := func(i int) time.Duration { return s.Samples[i+1].Uptime - s.Samples[i-1].Uptime }
	best := 1
	for i := 2; i < len(s.Samples)-1; i++ {
		if gapWithout(i) < gapWithout(best) {
			best = i
		}
	}
	s.Samples = slices.Delete(s.Samples, best, best+1)
}

// NoteCleared forgets the samples up to a safe point at which the storage nodes may collect.
func (s *Schedule) NoteCleared(cleared timestamp.Timestamp) {
	s.Samples = slices.DeleteFunc(s.Samples, func(x Sample) bool { return x.Timestamp <= cleared })
}

// Overdue is how long ago the lifetime ended for the oldest versions that may not be collected yet.
// It stays below one Interval and one search, unless a hold, a lock or a range is in the way.
func (s *Schedule) Overdue(uptime time.Duration) time.Duration {
	if !s.IsOn() || len(s.Samples) == 0 {
		return 0
	}
	return max(uptime-s.Samples[0].Uptime-s.Lifetime, 0)
}
