package groupsim

import (
	"flag"
	"fmt"
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// patternsAlone rules out that one gateway helps another. It is off because it is slow, by an
// amount that was not measured, and its one run found nothing more. Turn it on after a change to
// how gateways choose. See journal/choosing-a-frontend.md.
var patternsAlone = flag.Bool("patterns-alone", false,
	"give each gateway of TestEveryPatternOfBrokenLinks a world of its own, which is slow")

const (
	// maxWait bounds a request's wait. It holds from the first moment when one link breaks. When
	// many break at once, it holds after settleTime.
	maxWait    = 150 * time.Millisecond
	settleTime = time.Second
)

// pattern says which links between the servers are broken. Member 0 is the one that led before.
type pattern struct {
	members cutLinks
	// relays holds, for each relay, a bit for each member that it cannot reach.
	relays [2]uint
}

// everyPattern leaves out those without a majority, and those that only swap the two relays. Links
// between members fail one way too. The others carry a request and its answer, so that losing
// either direction loses both.
func everyPattern() (patterns []pattern) {
	for _, members := range everyCutWithAMajority(3) {
		for first := range uint(8) {
			for second := range first + 1 {
				patterns = append(patterns, pattern{members, [2]uint{first, second}})
			}
		}
	}
	return patterns
}

// serving has a bit for each frontend at which P8 promises service: the members that can reach
// another both ways, and then the relays that can reach one of those.
func (p pattern) serving() (frontends uint) {
	for a := range 3 {
		for b := range 3 {
			if a != b && !p.members[a][b] && !p.members[b][a] {
				frontends |= 1 << a
			}
		}
	}
	members := frontends
	for i, unreachable := range p.relays {
		if members&^unreachable != 0 {
			frontends |= 1 << (3 + i)
		}
	}
	return frontends
}

func (p pattern) brokenLinks() int {
	broken := bits.OnesCount(p.relays[0]) + bits.OnesCount(p.relays[1])
	for a := range 3 {
		for b := range a {
			if p.members[a][b] || p.members[b][a] {
				broken++
			}
		}
	}
	return broken
}

// TestEveryPatternOfBrokenLinks checks P8, with the shipped logic of members, frontends and
// gateways. Beside each pattern among the servers stand all 32 patterns of a gateway's own links.
func TestEveryPatternOfBrokenLinks(t *testing.T) {
	t.Parallel()
	const shards = 8
	patterns := everyPattern()
	for shard := range shards {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			failures := 0
			for i := shard; i < len(patterns) && failures < 3; i += shards {
				problems := tryPattern(uint64(i), patterns[i])
				if len(problems) > 0 {
					failures++
					t.Errorf("pattern %d:\n%s", i, strings.Join(problems, "\n"))
				}
			}
		})
	}
}

func tryPattern(seed uint64, p pattern) (problems []string) {
	var owed []uint
	for unreachable := range uint(32) {
		if p.serving()&^unreachable != 0 {
			owed = append(owed, unreachable)
		}
	}
	if !*patternsAlone {
		return tryGateways(seed, p, owed)
	}
	for _, unreachable := range owed {
		problems = append(problems, tryGateways(seed, p, []uint{unreachable})...)
	}
	return problems
}

// tryGateways runs a gateway for each set of frontends that it cannot reach.
func tryGateways(seed uint64, p pattern, unreachable []uint) (problems []string) {
	s := newService(seed, "r", "s")
	var servers []*host
	first := int(s.Leader().name[0] - 'a')
	for i := range 3 {
		servers = append(servers, s.frontends[(first+i)%3].host)
	}
	servers = append(servers, s.frontends[3].host, s.frontends[4].host)
	var clients []*client
	for i := range unreachable {
		clients = append(clients, s.startClient(s.newHost(fmt.Sprint("g", i)), "a", "b", "c"))
	}
	s.Run(200 * time.Millisecond)

	s.cutAt = s.now
	cutBothWays := func(h *host, from uint) {
		for i, server := range servers {
			if from>>i&1 == 1 {
				s.cuts[[2]*host{h, server}] = true
				s.cuts[[2]*host{server, h}] = true
			}
		}
	}
	for a := range 3 {
		for b := range 3 {
			s.cuts[[2]*host{servers[a], servers[b]}] = p.members[a][b]
		}
	}
	cutBothWays(servers[3], p.relays[0])
	cutBothWays(servers[4], p.relays[1])
	for i, c := range clients {
		c.takeLongest()
		cutBothWays(c.host, unreachable[i])
	}

	check := func(when string, limit func(i int) time.Duration) {
		for i, c := range clients {
			if longest := c.takeLongest(); longest > limit(i) {
				problems = append(problems, fmt.Sprintf("%s, a gateway cut off from %05b waited %v",
					when, unreachable[i], longest))
			}
		}
	}
	s.Run(settleTime)
	check("at first", func(i int) time.Duration {
		if p.brokenLinks()+bits.OnesCount(unreachable[i]) <= 1 {
			return maxWait
		}
		return settleTime - maxWait
	})
	settled := s.checker.newest
	s.Run(time.Second)
	check("later", func(int) time.Duration { return maxWait })
	if s.checker.newest != settled {
		// A leader may hand over once to a member that serves better, but then there must be peace.
		handedOver := s.checker.newest
		s.Run(5 * time.Second)
		check("after a handover", func(int) time.Duration { return maxWait })
		if handedOver.Term != settled.Term+1 || s.checker.newest != handedOver {
			problems = append(problems, "the leader still changes")
		}
	}
	problems = append(problems, s.Violations()...)
	if len(problems) > 0 {
		described := fmt.Sprintf("members cut %v, relays cut from %03b", p.members, p.relays)
		problems = append(problems, described)
	}
	return problems
}

func TestEveryPatternNeedsBothDetoursAndStandbys(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]mutant.Edit{
		"frontends take no detours": {
			File: "internal/consensus/quorum/detour.go",
			Old:  "	d := &p.detours\n",
			New:  "	d := &p.detours\n if d != nil { return \"\" }\n",
		},
		"gateways retry only at their current frontend": {
			File: "client/gateway/gateway.go",
			Old:  "g.choice.standby(b.Retries)",
			New:  "g.choice.current",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const test = "TestEveryPatternOfBrokenLinks"
			mutant.Caught(t, "./internal/lab/sim/groupsim", test, "waited", edit)
		})
	}
}
