//go:build !linux

package client

import "time"

// alarm exists only on Linux. Elsewhere a waker always uses its Go timer.
type alarm struct{}

func newAlarm(func()) *alarm { return nil }

func (*alarm) set(time.Duration) {}

func (*alarm) close() {}
