package port

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTurnsGoToMembersAndBegunHandshakesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns(1)
		_ = turns.take(claim{})
		var order []string
		for name := range strings.FieldsSeq("new1 new2 begun member1 member2 member3") {
			go func() {
				err := turns.take(claim{
					isMember: strings.HasPrefix(name, "member"),
					hasBegun: name == "begun",
					deadline: time.Now().Add(time.Second),
				})
				if err == nil {
					order = append(order, name)
					turns.release()
				}
			}()
			synctest.Wait()
		}
		turns.release()
		synctest.Wait()
		if got := strings.Join(order, " "); got != "member1 begun member2 new1 member3 new2" {
			t.Errorf("the turns went in the order %s", got)
		}
	})
}

func TestAFullQueueRefusesOnlyNewHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns(1)
		turns.places = 4
		_ = turns.take(claim{})
		host := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, n}) }
		// The second round finds the places that the first has left by timing out.
		for range 2 {
			for i, step := range []struct {
				claim claim
				want  error
			}{
				{claim{host: host(1)}, errNoTurn},
				{claim{host: host(1)}, errNoTurn},
				{claim{host: host(1)}, errQueueFull},
				{claim{host: host(2)}, errNoTurn},
				{claim{host: host(3)}, errNoTurn},
				{claim{host: host(4)}, errQueueFull},
				{claim{host: host(1), hasBegun: true}, errNoTurn},
				{claim{host: host(1), isMember: true}, errNoTurn},
			} {
				step.claim.deadline = time.Now().Add(time.Second)
				go func() {
					if err := turns.take(step.claim); !errors.Is(err, step.want) {
						t.Errorf("claim %d ended with %v", i, err)
					}
				}()
				synctest.Wait()
			}
			time.Sleep(2 * time.Second)
		}
		turns.release()
		if turns.free != 1 || len(turns.others.freshByHost) > 0 {
			t.Error("a handshake that timed out has left something behind")
		}
	})
}
