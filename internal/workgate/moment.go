package workgate

import (
	"sync/atomic"
	"time"
)

// longAgo has a reading of the monotonic clock, which the zero time lacks.
var longAgo = time.Now().Add(-24 * time.Hour)

// Moment is a time that is set and read without a lock. Its zero value is long ago.
type Moment struct{ sinceLongAgo atomic.Int64 }

// Set stores a time.
func (m *Moment) Set(at time.Time) { m.sinceLongAgo.Store(int64(at.Sub(longAgo))) }

// Get returns the time that was stored last.
func (m *Moment) Get() time.Time { return longAgo.Add(time.Duration(m.sinceLongAgo.Load())) }
