package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// The true time is two hours after this machine's. The backup is an hour old, and only a reader has
// come since. The member then loses its disk, and every machine reboots with this machine's time.
func TestARestoreIsRefusedWhileTheClocksAreBehindItsBackup(t *testing.T) {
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
	restore := func(flags ...string) (string, error) {
		command := []string{"restore", backup, "--name", member.Name, "--data", member.DataDir()}
		return labtest.RunNaming(t, append(command, flags...)...)
	}
	awaitClock := func(says string) {
		labtest.Await(t, func() error {
			plan, err := restore("--dry-run", "--json", "--accept-slow-clocks")
			if err == nil && !strings.Contains(plan, says) {
				err = fmt.Errorf("the plan lacks %q: %s", says, plan)
			}
			return err
		})
	}
	awaitClock(`"nodes_heard": 1`)
	if _, err := restore("--yes"); err != nil {
		if !strings.Contains(err.Error(), "time in the backup is already") {
			t.Fatal(err)
		}
		// Of two clocks the later is believed, so it is enough to set the node's.
		node.Host.SetWall(2 * time.Hour)
		_, err = restore("--yes")
		s.must(err)
	}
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
	restore := func(flags ...string) (string, error) {
		command := []string{"restore", backup, "--name", member.Name, "--data", member.DataDir()}
		return labtest.RunNaming(t, append(command, flags...)...)
	}
	labtest.Await(t, func() error {
		plan, err := restore("--dry-run", "--json", "--accept-slow-clocks")
		if err == nil && !strings.Contains(plan, `"nodes_heard": 1`) {
			err = fmt.Errorf("the storage node was not heard: %s", plan)
		}
		return err
	})
	if _, err := restore("--yes"); err != nil {
		if !strings.Contains(err.Error(), "the data of the storage node at "+node.Addr) {
			t.Fatal(err)
		}
		node.Host.SetWall(40 * time.Minute) // Of two clocks the later is believed.
		_, err = restore("--yes")
		s.must(err)
	}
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
	recoverWith := func(flags ...string) error {
		command := []string{"recover", "--addr", survivor.Addr, "--certs", c.Certs(trust.Admin)}
		_, err := labtest.RunNaming(t, append(command, flags...)...)
		return err
	}
	labtest.Await(t, func() error { return recoverWith("--dry-run", "--accept-slow-clocks") })
	if err := recoverWith("--yes"); err != nil {
		if !strings.Contains(err.Error(), "--accept-slow-clocks") {
			t.Fatal(err)
		}
		survivor.Host.SetWall(2 * time.Hour)
		labtest.Must(t, recoverWith("--yes"))
	}
	next, err := dialOnly(t, c, []string{survivor.Addr}, client.WithLoneMember()).Timestamp(ctx)
	labtest.Must(t, err)
	if next <= received {
		t.Errorf("P1: timestamp %d was received, and a later request got %d", received, next)
	}
}
