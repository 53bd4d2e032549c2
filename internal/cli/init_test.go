package cli

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// This follows docs/moving-in.md, after an oracle that was 10 minutes ahead.
//
//suite:smoke
func TestANewClusterBeginsAboveAnotherOracle(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	s := shellFor(t, c)
	floor := timestamp.At(time.Now().Add(10*time.Minute).UnixMilli()) + 7
	moveIn := fmt.Sprintf("init --timestamps-above %d --ids-above 52,000 --cluster-id 7320", floor)
	s.until(cmdline.ExitRefused, moveIn, "exists already, with timestamps above 0")
	restart := func(stop func(*cluster.Node) error) {
		for _, member := range c.Members {
			labtest.Must(t, stop(member))
		}
		for _, member := range c.Members {
			labtest.Must(t, member.Start())
		}
	}
	restart((*cluster.Node).Wipe)

	s.until(cmdline.ExitBadInput, fmt.Sprint("init --timestamps-above ", time.Now().UnixNano()),
		"Unix nanoseconds")
	tomorrow := time.Now().Add(24 * time.Hour).Format(time.RFC3339)
	s.until(cmdline.ExitBadInput, "init --timestamps-above "+tomorrow, "too far ahead")
	s.until(cmdline.ExitBadInput, fmt.Sprint("init --timestamps-above 7 --ids-above ", floor),
		"must be below")
	s.until(cmdline.ExitBadInput, "init --ids-above 52000", "need --timestamps-above")
	s.until(cmdline.ExitBadInput, "init --cluster-id 7320", "need --timestamps-above")
	s.shows(moveIn, "luster 7320")
	s.shows(moveIn, "Cluster 7320 exists already")
	s.until(cmdline.ExitRefused, "init --timestamps-above 7 --cluster-id 7321",
		"cluster 7320 exists already")
	for _, when := range []string{"at first", "after a restart"} {
		got, err := strconv.ParseUint(strings.TrimSpace(s.until(0, "timestamp", "")), 10, 64)
		if err != nil || got <= uint64(floor) {
			t.Fatalf("%s, the timestamp is %d (%v), and the floor %d", when, got, err, floor)
		}
		floor = timestamp.Timestamp(got)
		restart((*cluster.Node).Stop)
	}
	const held = "no old version or extra replica is deleted"
	s.until(0, "gc", held)
	s.until(0, "resume --deletions --yes", "")
	if said := s.until(0, "gc", ""); strings.Contains(said, held) {
		t.Errorf("after the operator has agreed: %s", said)
	}
}
