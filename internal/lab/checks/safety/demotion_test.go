package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// These groups have no storage nodes, so nothing but their members can bring them back.

func awaitLogged(t *testing.T, n *cluster.Node, words string) {
	t.Helper()
	labtest.Await(t, func() error {
		if log := n.LogTail(1000); !strings.Contains(log, words) {
			return fmt.Errorf("%s has not logged %q:\n%s", n.Name, words, log)
		}
		return nil
	})
}

func TestAMemberRebootsCleanlyJustAfterAnotherHasDied(t *testing.T) {
	t.Parallel()
	for name, leads := range map[string]bool{"the leader": true, "a follower": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, cluster.Config{})
			w := watchOrder(t, c, c.Members...)
			leader := labtest.Leader(t, c)
			followers := cluster.Except(c.Members, leader)
			dead := followers[0]
			rebooted := followers[1]
			stays := leader
			if leads {
				rebooted = leader
				stays = followers[1]
			}
			dead.Kill()
			time.Sleep(3 * time.Second)
			labtest.Must(t, rebooted.Stop())
			labtest.Must(t, rebooted.Reboot())
			labtest.Must(t, rebooted.Start())
			w.awaitService(t)
			awaitLogged(t, stays, "a silent member has lost its vote")

			labtest.Must(t, dead.Start())
			awaitVoterCount(t, c, 3, c.Members...)
			awaitLogged(t, stays, "a member has its vote back")
		})
	}
}

func TestAMemberThatWasStoppedStandsInForOneThatDiesMeanwhile(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	w := watchOrder(t, c, c.Members...)
	awaitVoterCount(t, c, 3, c.Members...)
	labtest.Must(t, c.Members[1].Stop())
	time.Sleep(15 * time.Second)
	labtest.Must(t, c.Members[0].Reboot())
	labtest.Must(t, c.Members[1].Start())
	w.awaitService(t)
}

// This is how `meridian-lab dev` resumes after a reboot, if one of its members had been killed.
func TestThreeMembersComeBackFromAPowerCutThoughOneHadLostItsVote(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	w := watchOrder(t, c, c.Members...)
	c.Members[2].Kill()
	awaitVoterCount(t, c, 2, c.Members[:2]...)
	for _, n := range c.Members {
		labtest.Must(t, n.Reboot())
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	w.awaitService(t)
	awaitVoterCount(t, c, 3, c.Members...)
}
