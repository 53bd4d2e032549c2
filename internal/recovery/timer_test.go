package recovery

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// leaderless is the status of member a, which hears the members named.
func leaderless(heard string) leadership.Status {
	status := leadership.Status{Name: "a"}
	for _, name := range []string{"a", "b", "c"} {
		status.Members = append(status.Members,
			leadership.MemberStatus{Name: name, Up: strings.Contains(heard, name)})
	}
	return status
}

// ended is the status once a member has ended the generation. An index of -1 stands for one that
// has restarted since.
func ended(by int) leadership.Status {
	status := leaderless("abc")
	for i := range status.Members {
		status.Members[i].DiskState = leadership.Stale
		status.Members[i].Recovering = i == by
	}
	return status
}

func TestWhenARecoveryIsDue(t *testing.T) {
	const never = 1000
	type history func(second int) leadership.Status
	always := func(s leadership.Status) history { return func(int) leadership.Status { return s } }
	deadEnd := leaderless("abc")
	deadEnd.NeedsRecovery = true
	agreeing := leaderless("ab")
	agreeing.Progressing = true
	for _, c := range []struct {
		name   string
		status history
		dueAt  int
	}{
		{"one member is missing", always(leaderless("ab")), 10},
		{"two are", always(leaderless("a")), never},
		{"all are heard, and cannot regroup", always(deadEnd), 10},
		{"the missing one is not needed", always(agreeing), 40},
		{"two return after 10 s, and are heard now and then", func(second int) leadership.Status {
			if second < 10 {
				return leaderless("a")
			}
			return leaderless([]string{"ab", "abc", "ac"}[second%3])
		}, 50},
		{"one returns after 30 s, and the other a moment later", func(at int) leadership.Status {
			return leaderless("abc"[:min(max(at-28, 1), 3)])
		}, 71},
		{"this member's recovery has failed", always(ended(0)), 0},
		{"another member's goes on", always(ended(2)), 60},
		{"another member's was cut short", always(ended(-1)), 10},
	} {
		timer := NewTimer(time.Hour)
		second := 0
		for ; second < never; second++ {
			timer.Observe(time.Hour+time.Duration(second)*time.Second, c.status(second))
			if timer.IsDue() {
				break
			}
		}
		if second != c.dueAt {
			t.Errorf("if %s, a recovery is due after %d s, and not %d", c.name, second, c.dueAt)
		}
	}
}

func TestAnUnattendedRecoveryGoesOnWithoutASurvivorThatFallsSilent(t *testing.T) {
	const generation = 2 * generationsPerSecond
	finish := func(isUnattended bool, silent ...string) error {
		k := newKeepers(t)
		nodes := maps.Clone(k.Nodes)
		k.survive(members, "a", "b", "c")
		k.Nodes = nodes
		k.Unattended = isUnattended
		first := k.Survey
		k.Members = maps.Clone(k.Members)
		for _, m := range k.Members {
			m.Status.Generation = generation
			m.Stored = true
		}
		for _, n := range k.Nodes {
			n.Kept.Promised = generation
		}
		for _, name := range silent {
			k.Members[name+":1"] = nil
		}
		_, err := k.Promised(first, 7, generation)
		return err
	}
	if err := finish(true, "c"); err != nil {
		t.Errorf("a majority and every keeper have promised, but %v", err)
	}
	if err := finish(true, "b", "c"); !errors.Is(err, ErrNotPromised) {
		t.Errorf("a minority does not go on waiting: %v", err)
	}
	if err := finish(false, "c"); !errors.Is(err, ErrNotPromised) {
		t.Errorf("an operator's recovery does not go on waiting: %v", err)
	}
}

func TestFaultsInTheTimerAreCaught(t *testing.T) {
	for _, rule := range []string{"case isProgressing:", "case t.hasEndedGeneration():"} {
		mutant.Caught(t, "./internal/recovery", "TestWhenARecoveryIsDue", "is due after",
			mutant.Edit{
				File: "internal/recovery/timer.go",
				Old:  rule, New: strings.Replace(rule, ":", " && false:", 1),
			})
	}
}
