package nonce_test

import (
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/nonce"
)

func TestNoncesDifferUnlessBothGeneratorAndClockRepeat(t *testing.T) {
	draw := func(seed uint64, now time.Duration) uint64 {
		cryptotest.SetGlobalRandom(t, seed)
		return nonce.New(now)
	}
	if draw(1, time.Hour) == draw(1, time.Hour+time.Nanosecond) {
		t.Error("a nonce repeats with the generator")
	}
	if draw(1, time.Hour) == draw(2, time.Hour) {
		t.Error("a nonce repeats with the clock")
	}
}

func TestALedgerRemembersOnlyItsLatestNonces(t *testing.T) {
	var ledger nonce.Ledger
	first := ledger.Draw(1, 0)
	second := ledger.Draw(2, 0)
	for serial := range uint64(1<<16 - 1) {
		ledger.Draw(3+serial, 0)
	}
	if ledger.SerialOf(first) != 0 || ledger.SerialOf(second) != 2 {
		t.Errorf("the oldest two are of %d and %d", ledger.SerialOf(first), ledger.SerialOf(second))
	}
}

func TestTheClockIsMissedWhenRemoved(t *testing.T) {
	mutant.Mutant{
		File: "internal/nonce/nonce.go", Old: " + uint64(now)", Says: "repeats with the generator",
	}.CaughtBy(t, "./internal/nonce", "^TestNoncesDiffer")
}
