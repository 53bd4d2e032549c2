package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

const recoversByItself = "recovering without the missing members"

// startKept starts a group whose storage nodes keep the roll, and hold one value.
func startKept(t *testing.T, members int, isSecured bool) *storage {
	config := cluster.Config{Members: members, Stores: 3, Ranges: 1, Faulty: true, TLS: isSecured}
	s := startStorage(t, config)
	s.write("x", "", "before")
	s.awaitKeepers(3)
	return s
}

func (s *storage) reboot(nodes ...*cluster.Node) {
	for _, n := range nodes {
		s.must(n.Reboot())
	}
	for _, n := range nodes {
		s.must(n.Start())
	}
}

// mustServeWithNoCommand also requires that the last change before the fault has outlasted it.
func (s *storage) mustServeWithNoCommand(fault func()) {
	s.mustRun("rule", "set", "kept", "--start", "k", "--end", "l", "--replicas", "3")
	before := s.assumedTimestamp()
	began := time.Now()
	fault()
	s.findLeader()
	if after := s.assumedTimestamp(); after <= before {
		s.t.Fatalf("the timestamp %d follows %d", after, before)
	}
	s.t.Logf("timestamps were back after %v", time.Since(began).Round(time.Second))
	s.write("x", "before", "after")
	s.mustHaveRule("kept")
}

func (s *storage) mustHaveRule(name string) {
	labtest.Await(s.t, func() error {
		rules, err := s.run("rule", "list", "--json")
		if err == nil && !strings.Contains(rules, fmt.Sprintf("%q", name)) {
			s.t.Fatalf("the rule %s was confirmed, and is not among %s", name, rules)
		}
		return err
	})
}

func TestAMemberOfThreeDoesNotReturnFromAPowerCut(t *testing.T) {
	s := startKept(t, 3, true)
	s.mustServeWithNoCommand(func() {
		for _, n := range s.Nodes() {
			n.Kill()
		}
		s.reboot(append(s.Members[1:3:3], s.Stores...)...)
	})
}

func TestAMemberOfFiveDoesNotReturnFromAPowerCut(t *testing.T) {
	s := startKept(t, 5, false)
	s.mustServeWithNoCommand(func() {
		for _, n := range s.Nodes() {
			n.Kill()
		}
		s.reboot(append(s.Members[1:5:5], s.Stores...)...)
	})
}

func TestAMemberDiesSilentlyWhileAnotherReboots(t *testing.T) {
	s := startKept(t, 3, false)
	s.mustServeWithNoCommand(func() {
		s.Members[0].Freeze()
		s.reboot(s.Members[1])
	})
}

func TestOneMemberOfFiveIsDeadAndTwoReboot(t *testing.T) {
	s := startKept(t, 5, false)
	s.mustServeWithNoCommand(func() {
		s.Members[4].Kill()
		s.reboot(s.Members[:2]...)
	})
}

func TestAnOnlyMemberReboots(t *testing.T) {
	s := startKept(t, 1, false)
	s.mustServeWithNoCommand(func() { s.reboot(s.Members...) })
}

// A rule is confirmed while c is cut off, and a dies at once. b returns on a disk from just before,
// so b and c look like the survivors of a power cut.
func TestSurvivorsWithAnOldDiskDoNotRecoverByThemselves(t *testing.T) {
	s := startKept(t, 3, false)
	a := s.Members[0]
	b := s.Members[1]
	c := s.Members[2]
	s.mustRun("member", "handover", a.Name)
	cluster.Partition([]*cluster.Node{c}, []*cluster.Node{a, b})
	b.Freeze()
	old, err := b.Snapshot()
	s.must(err)
	b.Thaw()
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "rule", "set", "kept", "--start", "k", "--end", "l",
			"--replicas", "3", "--addr", a.Addr)
		return err
	})
	a.Kill()
	s.must(b.Reboot(), b.Mount(old), b.Start())
	s.Heal()
	s.awaitLog(b, "the survivors lack the latest entries", 1)
	time.Sleep(45 * time.Second)
	if s.logged(b, recoversByItself)+s.logged(c, recoversByItself) > 0 {
		t.Fatal("the survivors have recovered without a rule that was confirmed")
	}
	s.must(a.Start())
	s.findLeader()
	s.mustHaveRule("kept")
	s.write("x", "before", "after")
}
