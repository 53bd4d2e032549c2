package planner

import "time"

const (
	// A node is Flapping after so many recent silences, or so many recent crashes. It takes more of
	// the latter, since a node that is started again at once costs its ranges only an election.
	flappingOutages = 2
	flappingCrashes = 4
	// shortestProbation is the least time for which a node must run to have left a crash loop.
	shortestProbation = 20 * time.Second
	// longestMemory bounds memoryOf.
	longestMemory = defaultRepairWait
)

// memoryOf is the unit of the times for which failures count against a node. It is bounded, since
// an operator who puts repairs off for a week does not mean a node to be shunned for days.
func memoryOf(repairWait time.Duration) time.Duration { return min(repairWait, longestMemory) }

// failures has the last times at which a node came back from a failure, the earliest first. What
// happens under maintenance is no failure.
type failures struct {
	outages, crashes []time.Duration
	// crashCount is the node's Crashes as of the last survey.
	crashCount int
}

func (f *failures) noteOutage(at time.Duration) {
	f.outages = append(f.outages[max(len(f.outages)+1-flappingOutages, 0):], at)
}

func (f *failures) noteCrash(at time.Duration) {
	f.crashes = append(f.crashes[max(len(f.crashes)+1-flappingCrashes, 0):], at)
}

func (f *failures) countCrashes(count int, now time.Duration) {
	for ; f.crashCount < count; f.crashCount++ {
		f.noteCrash(now)
	}
}

// areFrequent says whether the node should be expected to fail again soon. A crash loop is over
// once the node has run for twice as long as it did, on average, between those crashes.
func (f *failures) areFrequent(now, repairWait time.Duration) bool {
	memory := memoryOf(repairWait)
	if len(f.outages) == flappingOutages && now-f.outages[0] < 2*memory {
		return true
	}
	if len(f.crashes) < flappingCrashes {
		return false
	}
	last := f.crashes[flappingCrashes-1]
	span := last - f.crashes[0]
	return span < memory && now-last < max(2*span/(flappingCrashes-1), shortestProbation)
}
