package recovery

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/trust"
)

func TestAMemberThatOnlyTheSecondSurveyFindsMustPromiseToo(t *testing.T) {
	const generation = 9
	k := newKeepers(t)
	third := k.Nodes["3"]
	k.survive(members, "b", "c")
	k.Nodes["3"] = third
	for _, n := range k.Nodes {
		n.Kept.Promised = generation
	}
	first := k.Survey
	first.Members = maps.Clone(k.Members)
	delete(first.Members, "c:1")
	for _, step := range []struct {
		promising string
		want      error
	}{{"b:1", ErrNotPromised}, {"c:1", nil}} {
		k.Members[step.promising].Status.Generation = generation
		k.Members[step.promising].Stored = true
		if _, err := k.Promised(first, 7, generation); !errors.Is(err, step.want) {
			t.Errorf("once %s has promised, the plan ends with: %v", step.promising, err)
		}
	}
}

func TestARestoreSaysWhyAKeeperHasNotPromised(t *testing.T) {
	k := newKeepers(t)
	k.failedCalls = map[string]error{"1": errors.New("its log is full")}
	_, err := k.PromisedRestoration(backup, members, now, 9)
	if !errors.Is(err, ErrNotPromised) || !strings.Contains(fmt.Sprint(err), "its log is full") {
		t.Errorf("the restore ends with: %v", err)
	}
}

// A restore under slow clocks began below the time. Half of the clocks have been set since.
func TestARollWhoseFloorWasGuessedLeavesTheTimeToTheLaterClock(t *testing.T) {
	k := newKeepers(t)
	k.roll.FloorWasGuessed = true
	for addr := range k.Nodes {
		k.give(t, addr, k.authority.Identity(trust.Member, "a"), k.roll)
	}
	k.Nodes["1"].WallMillis = now + hour
	p, err := k.Restoration(backup, members, now+hour)
	if err != nil || p.Timestamp.Millis() < now+hour {
		t.Errorf("the floor is %d ms behind the time (%v)", now+hour-p.Timestamp.Millis(), err)
	}
}
