package store

import (
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/lab/sim/simnet"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// scriptNetwork stands for the loopback interface in simulated time, where a process runs only one
// test. A write takes 100 to 200 µs to arrive.
var scriptNetwork = &simnet.Network{
	Passes: func(_, _ *simnet.Process) bool { return true },
	Delay:  func() time.Duration { return 100*time.Microsecond + rand.N(100*time.Microsecond) },
	Tap:    func(_, _ *simnet.Process, _ []byte) {},
}

// plugIn returns a machine and its port at addr, both simulated or both real.
func (c *cluster) plugIn(addr string) (*machine.Machine, Port) {
	if seeded.Simulated() {
		process := scriptNetwork.Start(addr)
		return simulatedMachine(process), process
	}
	listening, err := port.Listen(addr, nil)
	c.must(err)
	return machine.Real(), listening
}

// clientMachine returns a machine that can dial the ports of plugIn.
func clientMachine() *machine.Machine {
	if seeded.Simulated() {
		return simulatedMachine(scriptNetwork.Start(loopback()))
	}
	return machine.Real()
}

func simulatedMachine(process *simnet.Process) *machine.Machine {
	// Simulated time begins at midnight, so the machine has then been up for an hour.
	booted := time.Date(1999, time.December, 31, 23, 0, 0, 0, time.UTC)
	m := machine.Real()
	m.Now = func() time.Duration { return time.Since(booted) }
	m.Dial = process.Dial
	return m
}
