package client

import (
	"os"
)

// The designs on trial, chosen by the environment. journal/fast-lane.md has the results.
var trialTCP = os.Getenv("TRIAL_TCP") == "1"

func init() {
	if os.Getenv("TRIAL_INFLIGHT") == "2" {
		policy.InFlight = 2
	}
}
