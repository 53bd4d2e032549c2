//go:build !linux

package eventloop

import "errors"

// sockets exists only on Linux. Elsewhere a Loop keeps only timers.
type sockets struct{}

func newSockets() (*sockets, error) { return new(sockets), nil }

func (*sockets) add(int, int32) error { return errors.New("only Linux can watch a socket") }

func (*sockets) remove(int) {}

func (*sockets) readable(*[eventsPerIteration]int32) []int32 { return nil }

func (*sockets) whenReadable(func()) {}

func (*sockets) close() {}
