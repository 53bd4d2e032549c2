//go:build !linux

package eventloop

import "time"

// alarm exists only on Linux. Elsewhere a timer always uses its Go timer.
type alarm struct{}

func newAlarm(func()) *alarm { return nil }

func (*alarm) set(time.Duration) {}

func (*alarm) close() {}
