package drill

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// networkJSON is what a script reads of the links from `status --json`.
type networkJSON struct {
	Leader   string
	Warnings []struct{ Code, Text string }
	Network  struct {
		Frontends []struct {
			Addr, Via string
			Reporting bool
		}
		Findings []struct{ Kind, Member, Frontend, State string }
		Change   struct{ From, To, Kind, Reason string } `json:"last_leader_change"`
	}
}

func (s networkJSON) warns(code, of string) bool {
	for _, w := range s.Warnings {
		if w.Code == code && strings.Contains(w.Text, of) {
			return true
		}
	}
	return false
}

func awaitNetwork(t *testing.T, c *cluster.Cluster, what string, holds func(networkJSON) bool) {
	t.Helper()
	labtest.Await(t, func() error {
		out, err := labtest.Run(t, "status", "--json", "--addr", c.AddrFlag(),
			"--certs="+c.Certs(trust.Admin))
		var status networkJSON
		if err == nil {
			err = json.Unmarshal([]byte(out), &status)
		}
		if err != nil || !holds(status) {
			return fmt.Errorf("status does not show %s (%v): %+v", what, err, status)
		}
		return nil
	})
}

// Whichever member leads, this relay lacks either the leader or a majority.
func TestARelayThatReachesOneMemberServesAndIsNamed(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 2, Faulty: true, TLS: true})
	relay := c.Relays[0]
	traffic := startTraffic(t, stockClientAt(t, c, relay.Addr))
	traffic.awaitService()
	for _, reached := range c.Members {
		c.Heal()
		awaitNetwork(t, c, "no findings", func(s networkJSON) bool {
			return len(s.Network.Findings) == 0
		})
		cluster.Partition(c.Relays[:1], cluster.Except(c.Members, reached))
		awaitNetwork(t, c, "the two broken links", func(s networkJSON) bool {
			broken := 0
			for _, f := range s.Network.Findings {
				if f.Kind == "link" && f.Frontend == relay.Addr && f.State == "silent" {
					broken++
				}
			}
			return broken == 2 && s.warns("links-degraded", relay.Addr)
		})
		traffic.awaitService()
	}
}

func TestLeadershipLeavesAMemberThatNoRelayReaches(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 3, Faulty: true})
	traffic := startTraffic(t, stockClientAt(t, c, c.Relays[0].Addr))
	traffic.awaitService()
	// On a busy machine an election may come first, and then the new leader is cut off in its turn.
	var cutOff *cluster.Node
	awaitNetwork(t, c, "an automatic move", func(s networkJSON) bool {
		change := s.Network.Change
		if cutOff != nil && change.From == cutOff.Name &&
			strings.Contains(change.Reason, "no answer") {
			return change.Kind == "automatic" && change.To == s.Leader
		}
		if leader := c.Node(s.Leader); leader != cutOff {
			c.Heal()
			cluster.Partition(c.Relays, []*cluster.Node{leader})
			cutOff = leader
		}
		return false
	})
	traffic.awaitService()
}

func TestThePreferredMemberLeadsWhileItIsUp(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	preferred := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "member", "prefer", preferred.Name, "--addr", c.AddrFlag())
		return err
	})
	leads := func(s networkJSON) bool { return s.Leader == preferred.Name }
	// A member whose disk stalls hands over by itself, and may do so just before it is killed.
	labtest.Await(t, func() error {
		awaitNetwork(t, c, "the preferred leader", leads)
		preferred.Kill()
		var shown networkJSON
		awaitNetwork(t, c, "another leader", func(s networkJSON) bool {
			shown = s
			return !leads(s) && s.Leader != "" && s.Network.Change.To == s.Leader
		})
		labtest.Must(t, preferred.Start())
		if change := shown.Network.Change; change.Kind != "election" {
			return fmt.Errorf("the leader was killed, and the change is shown as %+v", change)
		}
		return nil
	})
	awaitNetwork(t, c, "the preferred leader again", leads)
	if _, err := labtest.Run(t, "member", "prefer", "nobody", "--addr", c.AddrFlag()); err == nil {
		t.Error("a name that is no member's was accepted")
	}
}

func TestAKilledRelayIsLostAndAStoppedOneIsNot(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 2})
	killed := c.Relays[0]
	stopped := c.Relays[1]
	listed := func(s networkJSON) (addrs []string) {
		for _, f := range s.Network.Frontends {
			addrs = append(addrs, f.Addr)
		}
		return addrs
	}
	awaitNetwork(t, c, "every frontend", func(s networkJSON) bool { return len(listed(s)) == 5 })
	killed.Kill()
	labtest.Must(t, stopped.Stop())
	awaitNetwork(t, c, "one lost relay", func(s networkJSON) bool {
		return s.warns("relays-lost", killed.Addr) && !slices.Contains(listed(s), stopped.Addr)
	})
	labtest.Must(t, killed.Start())
	awaitNetwork(t, c, "no lost relay", func(s networkJSON) bool {
		return !s.warns("relays-lost", "")
	})
}

func TestTheLeaderFollowsTheOrderOfZones(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 5, Zones: cluster.TwoNearOneFar})
	prefer := func(zones string) (string, error) {
		return labtest.Run(t, "member", "prefer", "--zones", zones, "--addr", c.AddrFlag())
	}
	awaitLeaderIn := func(want zone.Name) {
		t.Helper()
		labtest.Await(t, func() error {
			shown, _ := labtest.Run(t, "status", "--addr", c.AddrFlag())
			if !strings.Contains(shown, "should be in west, else in east. It is in "+string(want)) {
				return fmt.Errorf("the leader is not shown in %s:\n%s", want, shown)
			}
			return nil
		})
	}
	labtest.Await(t, func() error {
		_, err := prefer("West, east")
		return err
	})
	awaitLeaderIn("west")
	west := cluster.InZone(c.Members, "west")
	for _, n := range west {
		n.Freeze()
	}
	awaitLeaderIn("east")
	for _, n := range west {
		n.Thaw()
	}
	awaitLeaderIn("west")
	for _, zones := range []string{"wset,east", "east,east", "zone=east"} {
		if _, err := prefer(zones); err == nil {
			t.Errorf("--zones %s was accepted", zones)
		}
	}
}
