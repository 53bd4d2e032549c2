package batch

import "time"

// These times are shared by everything that sends a batch again: gateways, their transports and
// frontends.
const (
	// ElectionTime is how long nobody may answer while a leader is replaced, which takes about
	// 25 ms on one machine. A shorter silence is no evidence against a frontend or a path.
	ElectionTime = 30 * time.Millisecond
	// MaxRetryGap is where every backoff stops. It bounds how long a request goes on waiting after
	// an outage has ended.
	MaxRetryGap = 250 * time.Millisecond
)
