package seeded

import (
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/simnet"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// loopback stands for the loopback interface in simulated time, where a process runs only one test.
// A write takes 100 to 200 µs to arrive.
var loopback = &simnet.Network{
	Passes: func(_, _ *simnet.Process) bool { return true },
	Delay:  func() time.Duration { return 100*time.Microsecond + rand.N(100*time.Microsecond) },
	Tap:    func(_, _ *simnet.Process, _ []byte) {},
}

// Port is a port.Port or a simnet.Process.
type Port interface {
	Addr() net.Addr
	GRPC() net.Listener
	HTTP() net.Listener
	Magic(prefix string) net.Listener
	Serve()
	Close() error
}

// Host returns a machine and its port at addr. Both are simulated in a test that is Replayed, and
// real in any other.
func Host(t testing.TB, addr string) (*machine.Machine, Port) {
	t.Helper()
	if Simulated() {
		process := loopback.Start(addr)
		return machineOf(process), process
	}
	listening, err := port.Listen(addr, nil)
	labtest.Must(t, err)
	return machine.Real(), listening
}

// Client returns a machine that can dial the ports of Host.
func Client() *machine.Machine {
	if Simulated() {
		return machineOf(loopback.Start("127.0.0.1:0"))
	}
	return machine.Real()
}

func machineOf(process *simnet.Process) *machine.Machine {
	// Simulated time begins at midnight, so the machine has then been up for an hour.
	booted := time.Date(1999, time.December, 31, 23, 0, 0, 0, time.UTC)
	m := machine.Real()
	m.Now = func() time.Duration { return time.Since(booted) }
	m.Dial = process.Dial
	return m
}
