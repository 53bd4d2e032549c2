package placesim

import (
	"errors"
	"math"
	"time"
)

// This file simulates the latency that nodes report, with its noise. On real machines the mean p99
// of twelve idle nodes varied by a third from one heartbeat to the next, and a busy neighbour
// (another tenant of the machine) raises it for seconds on end. A throttle that was tested only on
// smooth latency would blame its copies for both.

// noiseCorrelation is the correlation of the shared noise between one heartbeat and the next.
const noiseCorrelation = 0.5

// noise is what all nodes' latencies have in common.
type noise struct {
	// shared is an AR(1) process, in the logarithm of latency.
	shared float64
	// A neighbour multiplies latency by neighbourTimes until neighbourUntil.
	neighbourTimes float64
	neighbourUntil time.Duration
	// These make Report.DelayByCopies.
	delaySum     float64
	delaySamples int
}

type neighbourCmd struct {
	Times float64 `default:"3"`
	// The neighbour is busy and idle in turn, each for a random time of up to these.
	Busy time.Duration `default:"10s"`
	Idle time.Duration `default:"10s"`
}

func (c *neighbourCmd) Run(w *World) error {
	if !(c.Times >= 1 && c.Times <= 1000) || min(c.Busy, c.Idle) < 0 {
		return errors.New("give --times from 1 to 1000, and no negative time")
	}
	busy := w.randomUpTo(c.Busy)
	w.noise.neighbourTimes = c.Times
	w.noise.neighbourUntil = w.now + busy
	w.after(busy+w.randomUpTo(c.Idle), func() { _ = c.Run(w) }) // It has run once without an error.
	return nil
}

func (w *World) advanceNoise() {
	if w.now%heartbeatEvery != 0 {
		return
	}
	if w.config.Noise > 0 {
		fresh := w.config.Noise * math.Sqrt(1-noiseCorrelation*noiseCorrelation) *
			w.random.NormFloat64()
		w.noise.shared = noiseCorrelation*w.noise.shared + fresh
	}
	if len(w.copies) == 0 {
		return
	}
	for _, n := range w.nodes {
		if !n.dead {
			w.noise.delaySum += w.queueing(n) * (1 - w.config.Foreground)
			w.noise.delaySamples++
		}
	}
}

// queueing is the factor by which a node's queue raises its latency. It is 1/(1-utilization), as in
// an M/M/1 queue that the foreground and the copies share. Copying at the link's full rate uses
// half of the node's capacity.
func (w *World) queueing(n *node) float64 {
	copying := float64(max(n.in.bytesPerS, n.out.bytesPerS)) / float64(w.config.linkBytesPerS())
	return 1 / max(1-w.config.Foreground-copying/2, 0.02)
}

func (w *World) reportedLatency(n *node) time.Duration {
	times := w.queueing(n) * (0.8 + 0.4*w.random.Float64())
	if w.config.Noise > 0 {
		times *= math.Exp(w.noise.shared + 2*w.config.Noise*w.random.NormFloat64())
	}
	if w.now < w.noise.neighbourUntil {
		times *= w.noise.neighbourTimes
	}
	return time.Duration(times * float64(w.config.Latency))
}
