package placement_test

import (
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// slowConn reads 100 kB a second while its member is slow. Simulated time does not pass while
// routes are imported, so this stands for the seconds that millions of them take.
type slowConn struct {
	net.Conn
	of *member
}

func (c slowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.of.slow.Load() {
		time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	}
	return n, err
}

// failOverBeside kills the leader 2 s after the third member has begun to catch up.
func failOverBeside(g *group) {
	time.Sleep(2 * time.Second)
	g.members[0].stop()
	began := time.Now()
	g.members[1].lead()
	want(g.t, "the last range", g.members[1].route("z").Id, 100+10*(largeMap-1))
	if waited := time.Since(began); waited > 500*time.Millisecond {
		g.t.Fatalf("a lookup waited %v for a follower that is far behind", waited)
	}
}

// largeMap is more ranges than a member loads without any special treatment.
const largeMap = 25_000

func TestRoutesGoOnWhenTheLeaderDiesJustAfterAFollowerWasWiped(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	c := g.members[2]
	c.stop()
	g.members[0].tell(many(largeMap, 2)...)
	c.disk = vfs.NewCrashableMem()
	c.slow.Store(true)
	c.start()
	failOverBeside(g)
}

func TestRoutesGoOnWhenTheLeaderDiesJustAfterAFollowersLinkHealed(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	c := g.members[2]
	g.members[0].tell(many(3, 2)...)
	c.deafen()
	g.members[0].tell(many(largeMap, 3)...)
	c.slow.Store(true)
	c.deaf.Store(false)
	failOverBeside(g)
}

func TestALeaderThatItsFollowersCannotPullFromHandsOver(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.tell(three()...)
	a.deafen()
	time.Sleep(10 * time.Second)
	want(t, "the leader while no answer waits", g.LeaderAddr(), a.addr)

	// Now no member can pull from another, so a second handover would not help.
	g.members[1].deafen()
	g.members[2].deafen()
	a.send(report(200, "g", "k", 4, 1))
	time.Sleep(100 * time.Millisecond)
	a.lookUp("h")
	time.Sleep(1500 * time.Millisecond)
	want(t, "the term once an answer has waited", g.current.number, 2)
	g.current.lookUp("h")
	time.Sleep(10 * time.Second)
	want(t, "the term while no member can be called", g.current.number, 2)
}

func TestMutantsOfTheHandoverForRoutesAreCaught(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{Old: "s.majority(true, mayPull)", New: "mayPull != nil", Says: "an answer has waited"},
		{Old: "if !isLate ||", New: "if (!isLate && false) ||", Says: "while no answer waits"},
		{Old: "!s.majority(true, hasPulled)", New: "hasPulled == nil", Says: "can be called"},
	} {
		t.Run(m.Says, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/placement/routesyncer/warmup.go"
			m.CaughtBy(t, "./internal/placement", "TestALeaderThatItsFollowers")
		})
	}
}

func TestMutantsOfTheWaitForLaggardsAreCaught(t *testing.T) {
	const dir = "internal/placement/routesyncer/"
	for name, m := range map[string]mutant.Mutant{
		"a laggard is waited for": {
			File: dir + "warmup.go", Old: "(isFarBehind &&", New: "(isFarBehind && false &&",
		},
		"the dead leader seems to pull": {
			File: dir + "term.go", Old: "each.pulledAt = time.Time{}", New: "_ = each",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.Says = "a lookup waited"
			m.CaughtBy(t, "./internal/placement", "TestRoutesGoOnWhenTheLeaderDies")
		})
	}
	t.Run("a flood excuses every follower", func(t *testing.T) {
		t.Parallel()
		m := mutant.Mutant{
			File: dir + "warmup.go", Old: "!s.majority(true, isOther)", New: "isOther != nil",
			Says: "excused beside another",
		}
		m.CaughtBy(t, "./"+dir, "TestALaggardIsExcused")
	})
}
