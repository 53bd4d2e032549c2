package planner

import "time"

// The time that is left for a repair or a drain cannot be estimated from the reserved rates,
// because a copy may run far below its rate, wait for its turn, or begin again. So it is estimated
// from the copies that have lately finished.

// estimateWindow is several times what a copy takes at the default budgets.
const estimateWindow = time.Minute

// copyMeter measures how fast the copies that Progress.BytesLeft counts are finished.
type copyMeter struct {
	finishedBytes int64
	// samples has the value of finishedBytes at each survey within estimateWindow. It starts afresh
	// whenever there is nothing to copy.
	samples []copySample
}

type copySample struct {
	at            time.Duration
	finishedBytes int64
}

func (m *copyMeter) sample(now time.Duration, copying bool) {
	if !copying {
		m.samples = m.samples[:0]
	}
	m.samples = append(m.samples, copySample{now, m.finishedBytes})
	for now-m.samples[0].at > estimateWindow {
		m.samples = m.samples[1:]
	}
}

// bytesPerS is 0 if no copy has finished within the window.
func (m *copyMeter) bytesPerS() int64 {
	if len(m.samples) == 0 {
		return 0
	}
	first := m.samples[0]
	last := m.samples[len(m.samples)-1]
	if last.at == first.at {
		return 0
	}
	return int64(float64(last.finishedBytes-first.finishedBytes) / (last.at - first.at).Seconds())
}

// needsCopy says whether the task counts towards Progress.BytesLeft. The copies of balance, heat
// and merges do not, since nobody waits for them.
func (t *task) needsCopy() bool {
	cause := t.need.Reason.Cause
	return t.need.Kind == AddLearner && (cause == Adopted || (t.priority >= 0 && cause != Small))
}
