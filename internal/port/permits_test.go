package port

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestPermitsGoToMembersAndBegunHandshakesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		permits := newPermits(1)
		_ = permits.take(claim{})
		var order []string
		for name := range strings.FieldsSeq("new1 new2 begun member1 member2 member3") {
			go func() {
				err := permits.take(claim{
					isMember: strings.HasPrefix(name, "member"),
					hasBegun: name == "begun",
					deadline: time.Now().Add(time.Second),
				})
				if err == nil {
					order = append(order, name)
					permits.release()
				}
			}()
			synctest.Wait()
		}
		permits.release()
		synctest.Wait()
		if got := strings.Join(order, " "); got != "member1 begun member2 new1 member3 new2" {
			t.Errorf("the permits went in the order %s", got)
		}
	})
}

func TestAFullQueueRefusesOnlyNewHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		permits := newPermits(1)
		permits.places = 4
		_ = permits.take(claim{})
		host := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, n}) }
		// The second round finds the places that the first has left by timing out.
		for range 2 {
			for i, step := range []struct {
				claim claim
				want  error
			}{
				{claim{host: host(1)}, errNoPermit},
				{claim{host: host(1)}, errNoPermit},
				{claim{host: host(1)}, errQueueFull},
				{claim{host: host(2)}, errNoPermit},
				{claim{host: host(3)}, errNoPermit},
				{claim{host: host(4)}, errQueueFull},
				{claim{host: host(1), hasBegun: true}, errNoPermit},
				{claim{host: host(1), isMember: true}, errNoPermit},
			} {
				step.claim.deadline = time.Now().Add(time.Second)
				go func() {
					if err := permits.take(step.claim); !errors.Is(err, step.want) {
						t.Errorf("claim %d ended with %v", i, err)
					}
				}()
				synctest.Wait()
			}
			time.Sleep(2 * time.Second)
		}
		permits.release()
		if permits.free != 1 || len(permits.others.freshByHost) > 0 {
			t.Error("a handshake that timed out has left something behind")
		}
	})
}
