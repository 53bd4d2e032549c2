package fastlane

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSeedsChooseAmongFoundingsOfOneID(t *testing.T) {
	const (
		cluster = 7
		old     = 0
		own     = 10
		other   = 20
	)
	for name, c := range map[string]struct {
		// votes come in this order.
		votes []uint64
		want  identity
	}{
		"the first answer is outvoted": {[]uint64{other, own, own, own}, identity{cluster, own}},
		"a tie":                        {[]uint64{other, own}, identity{}},
		"an upgrade is half done":      {[]uint64{own, old}, identity{cluster, 0}},
		"only the other is upgraded":   {[]uint64{other, old, old, old}, identity{cluster, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				addrs := strings.Split("abcd"[:len(c.votes)], "")
				choice := NewClusterChoice(addrs)
				ask := func(context.Context, string, uint64) []string { return nil }
				for i, founding := range c.votes {
					go choice.Vote(t.Context(), addrs[i], cluster, founding, false, ask)
					synctest.Wait()
				}
				time.Sleep(time.Minute)
				if got := choice.own(); got != c.want {
					t.Fatalf("chose %v, want %v", got, c.want)
				}
				for _, founding := range []uint64{old, own, other} {
					isTaken := choice.CheckVoter(cluster, founding) == nil
					isForeign := founding == other && c.want.founding == own
					if isTaken != (c.want.cluster != 0 && !isForeign) {
						t.Errorf("founding %d is taken: %v", founding, isTaken)
					}
				}
			})
		})
	}
}

func TestALinkAdmitsNoOtherFounding(t *testing.T) {
	link := &Link{caller: &Caller{
		CheckCluster: func(uint64) error { return nil }, Founding: func() uint64 { return 10 },
	}}
	for founding, want := range map[uint64]bool{0: true, 10: true, 20: false} {
		s := &CallerSession{Session: &Session{Founding: founding}}
		if err := link.admit(t.Context(), s, 7); (err == nil) != want {
			t.Errorf("the verdict on founding %d is %v", founding, err)
		}
	}
}

func TestAnOpenedTellsTheFoundingOnlyIfAsked(t *testing.T) {
	for wants, want := range map[Features]uint64{0: 0, FeatureFounding: 10} {
		opening := NewOpening(PlainTicket(), wants)
		request := surely(PlainIssuer().ReadOpen(parsed(opening.Datagram()), issuedAt))
		_, opened := request.Accept(new(Packet), 1, NewNonce(), Terms{Cluster: 7, Founding: 10})
		s, _, ok := opening.Finish(parsed(opened))
		if !ok || s.Founding != want || len(opened) > len(opening.Datagram()) {
			t.Errorf("an Opened of %d bytes gives %+v, want founding %d", len(opened), s, want)
		}
	}
}

func TestAWelcomeTellsTheFoundingBeforeTheAddresses(t *testing.T) {
	for _, founding := range []uint64{0, 10} {
		near, far := net.Pipe()
		go func() {
			io.ReadFull(far, make([]byte, len(Magic)))
			s, _, _ := Accept(far)
			s.Founding = founding
			s.Addresses = []string{"former:2379"}
			s.Welcome(7)
		}()
		s, _, err := open(near, "", FeatureFounding|FeatureAddresses)
		near.Close()
		if err != nil || s.Founding != founding ||
			!slices.Equal(s.Addresses, []string{"former:2379"}) {
			t.Errorf("got %+v (%v), want founding %d", s, err, founding)
		}
	}
}
