package kvapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

func TestOnlyTheOracleCanCondemnATimestamp(t *testing.T) {
	const epoch = 1_800_000_000 * time.Second
	at := func(d time.Duration) uint64 { return uint64(timestamp.At((epoch + d).Milliseconds())) }
	cutOff := errors.New("cut off")
	var steady, oracleTime time.Duration
	var failure error
	issued := NewIssued(
		func() time.Duration { return steady },
		func(context.Context) (uint64, error) { return at(oracleTime), failure },
	)
	const day = 24 * time.Hour
	for _, step := range []struct {
		what                   string
		steady, oracle, writes time.Duration
		failure, want          error
	}{
		{"nothing is known yet", 0, 0, 0, cutOff, cutOff},
		{"an honest write", 0, 0, 0, nil, nil},
		{"a write a minute ahead", 0, 0, time.Minute, nil, errInvented},
		{"cut off for a day, with a failover", day, day, day + 3*time.Second, cutOff, nil},
		{"cut off while the oracle jumps", day, 2 * day, 2 * day, cutOff, cutOff},
		{"the same write once the link is back", day, 2 * day, 2 * day, nil, nil},
		{"the node's clock has gone back", 0, 3 * day, 3 * day, nil, nil},
	} {
		steady = step.steady
		oracleTime = step.oracle
		failure = step.failure
		if err := issued.Check(t.Context(), at(step.writes)); !errors.Is(err, step.want) {
			t.Errorf("%s: got %v, want %v", step.what, err, step.want)
		}
	}
}
