package groupsim

import (
	"runtime/debug"
	"testing"
)

// A world's heap is a few megabytes and is replaced many times a second. At the default setting the
// collector would run all the time, and its pauses would keep the other seeds from their cores.
func TestMain(m *testing.M) {
	debug.SetGCPercent(3000)
	debug.SetMemoryLimit(2 << 30)
	m.Run()
}
