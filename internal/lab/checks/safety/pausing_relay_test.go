package safety

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// The thief answers truly, and demands the longest pause each time. A gateway that is at the thief
// must get timestamps from others meanwhile, at the first attempt.
//
//suite:real The thief must win the gateway by being quicker than a member.
func TestAGatewayIsServedElsewhereWhileItsRelayPausesIt(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	var asked atomic.Int64
	thief := startThief(t, c, func(r *hostile.Relay, claim proof.Claim) *fastlane.Reply {
		asked.Add(1)
		reply := hostile.Truth(r, claim)
		if reply != nil {
			reply.Interval = fastlane.MaxInterval
		}
		return reply
	})
	// A gateway soon leaves such a relay altogether, so each try takes a new one.
	labtest.Await(t, func() error {
		gateway := dialOnly(t, c, append([]string{thief.Addr}, c.Addrs()...))
		defer gateway.Close()
		time.Sleep(100 * time.Millisecond) // An idle gateway makes its first move without a trial.
		for range 5 {
			before := gateway.Stats()
			askedBefore := asked.Load()
			_, err := gateway.Timestamp(labtest.Context(t))
			labtest.Must(t, err)
			after := gateway.Stats()
			stayed := before.Frontend == thief.Addr && after.Moves == before.Moves
			sentOnce := after.Retries+after.Races == before.Retries+before.Races
			if stayed && sentOnce && asked.Load() == askedBefore {
				return nil
			}
		}
		return errors.New("a gateway at the thief waits for every pause to end")
	})
}

func TestTheSubstituteForAPausingRelayIsMissedWhenRemoved(t *testing.T) {
	mutant.Mutant{
		File: "client/gateway/substitute.go",
		Old:  "if pause < longPause {", New: "if true {", Says: "a request was held up",
	}.CaughtBy(t, "github.com/ledgerline/meridian/client/gateway", "HoldUpNoRequest")
}
