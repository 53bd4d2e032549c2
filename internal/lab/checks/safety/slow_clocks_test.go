package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// offBy says that the old group had stopped by some time.
func offBy(at time.Time) string { return "--off-by=" + at.Format(time.RFC3339) }

// awaitRefused repeats a command until it is refused with these words. It must never go on.
func awaitRefused(t *testing.T, saying string, run func() error) {
	labtest.Await(t, func() error {
		err := run()
		if err == nil {
			t.Fatalf("the command goes on, where it should say %q", saying)
		}
		if strings.Contains(err.Error(), saying) {
			return nil
		}
		return err
	})
}

func TestARestoreIsRefusedWhileTheClocksAreBehindItsBackup(t *testing.T) {
	labtest.AtFirstLevel(t)
	restoreBehindBackup(t, false)
}

func TestTheRollLetsARestoreGoOnWhileTheClocksAreBehindItsBackup(t *testing.T) {
	restoreBehindBackup(t, true)
}

// The true time is two hours after this machine's. The backup is an hour old, and only a reader has
// come since. The member then loses its disk, and every machine reboots with this machine's time.
func restoreBehindBackup(t *testing.T, hasRoll bool) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1, Faulty: true})
	member := s.Members[0]
	node := s.Stores[0]
	rebootMemberAt := func(skew time.Duration) {
		member.Kill()
		member.Host.SetWall(skew)
		s.must(member.Start())
		s.findLeader()
	}
	rebootMemberAt(time.Hour)
	s.assumedTimestamp()
	backup := s.backUp()
	rebootMemberAt(2 * time.Hour)
	received := s.assumedTimestamp()

	node.Kill()
	member.Kill()
	s.must(member.Wipe())
	member.Host.SetWall(0)
	s.must(node.Start())
	restoreAt := func(skew time.Duration) error {
		_, err := labtest.Run(t, "restore", backup, "--name", member.Name, "--yes",
			"--data", member.DataDir(), cluster.LostForGood(member.Name),
			offBy(time.Now().Add(skew)))
		return err
	}
	if !hasRoll {
		awaitRefused(t, "time in the backup is already", func() error { return restoreAt(0) })
		awaitRefused(t, "set the clocks", func() error { return restoreAt(2 * time.Hour) })
		// Of two clocks the later is believed, so it is enough to set the node's.
		node.Host.SetWall(2 * time.Hour)
	}
	labtest.Await(t, func() error { return restoreAt(2 * time.Hour) })
	s.must(member.Start())
	s.findLeader()
	if next := s.assumedTimestamp(); next <= received {
		t.Errorf("P1: timestamp %d was received, and a later request got %d", received, next)
	}
}

// The clocks are past the backup, but behind a write. The last timestamp is stored nowhere.
func TestARestoreIsRefusedWhileTheClocksAreBehindAStoredWrite(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1, Faulty: true})
	member := s.Members[0]
	node := s.Stores[0]
	rebootMemberAt := func(skew time.Duration) {
		member.Kill()
		member.Host.SetWall(skew)
		s.must(member.Start())
		s.findLeader()
	}
	s.assumedTransact("balance", "100")
	backup := s.backUp()
	rebootMemberAt(20 * time.Minute)
	s.assumedTransact("balance", "200")
	node.Kill()
	rebootMemberAt(40 * time.Minute)
	received := s.assumedTimestamp()

	member.Kill()
	s.must(member.Wipe())
	member.Host.SetWall(0)
	s.must(node.Start())
	restoreAt := func(skew time.Duration, flag string) error {
		_, err := labtest.Run(t, "restore", backup, "--name", member.Name, flag,
			"--data", member.DataDir(), cluster.LostForGood(member.Name),
			offBy(time.Now().Add(skew)))
		return err
	}
	labtest.Await(t, func() error { // The node must have come up.
		err := restoreAt(0, "--dry-run")
		if !strings.Contains(fmt.Sprint(err), "the data of the storage node at "+node.Addr) {
			return fmt.Errorf("a time before the write is not refused: %v", err)
		}
		return nil
	})
	awaitRefused(t, "set the clocks", func() error { return restoreAt(40*time.Minute, "--yes") })
	node.Host.SetWall(40 * time.Minute) // Of two clocks the later is believed.
	s.must(restoreAt(40*time.Minute, "--yes"))
	s.must(member.Start())
	s.findLeader()
	if next := s.assumedTimestamp(); next <= received {
		t.Errorf("P1: timestamp %d was received, and a later request got %d", received, next)
	}
}

// The same for `recover`, whose only survivor has been down for the last hour.
func TestARecoveryIsRefusedWhileTheClocksAreBehindItsLog(t *testing.T) {
	t.Parallel()
	ctx := labtest.Context(t)
	c := labtest.New(t, cluster.Config{Faulty: true, TLS: true})
	survivor := c.Members[0]
	lost := c.Members[1:]
	for _, n := range c.Members {
		n.Host.SetWall(time.Hour)
	}
	labtest.Must(t, c.Start(ctx))
	labtest.Await(t, func() error { return c.Current(ctx, survivor) })
	survivor.Kill()
	for _, n := range lost {
		n.Kill()
		n.Host.SetWall(2 * time.Hour)
	}
	for _, n := range lost {
		labtest.Must(t, n.Start())
	}
	gateway := dialOnly(t, c, c.Addrs())
	var received client.Timestamp
	labtest.Await(t, func() (err error) {
		received, err = gateway.Timestamp(ctx)
		if err == nil && time.Until(received.Time()) < 90*time.Minute {
			err = fmt.Errorf("the group's time is still %v", received.Time())
		}
		return err
	})

	for _, n := range lost {
		n.Kill()
	}
	survivor.Host.SetWall(0)
	labtest.Must(t, survivor.Start())
	recoverAt := func(skew time.Duration) error {
		_, err := labtest.Run(t, "recover", "--yes", "--addr", survivor.Addr,
			cluster.LostForGood("b,c"), "--certs", survivor.Flag("--certs"),
			offBy(time.Now().Add(skew)))
		return err
	}
	awaitRefused(t, "the log of member a is already", func() error { return recoverAt(0) })
	awaitRefused(t, "set the clocks", func() error { return recoverAt(2 * time.Hour) })
	survivor.Host.SetWall(2 * time.Hour)
	labtest.Must(t, recoverAt(2*time.Hour))
	next, err := dialOnly(t, c, []string{survivor.Addr}, client.WithLoneMember()).Timestamp(ctx)
	labtest.Must(t, err)
	if next <= received {
		t.Errorf("P1: timestamp %d was received, and a later request got %d", received, next)
	}
}
