package client

import (
	"os"
	"time"
)

// The designs on trial, chosen by the environment. journal/fast-lane.md has the results.
var trialTCP = os.Getenv("TRIAL_TCP") == "1"

func init() {
	if os.Getenv("TRIAL_INFLIGHT") == "1" {
		policy.InFlight, policy.Stride = 1, time.Hour
	}
}
