package fastlane

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSeedsChooseTheCluster(t *testing.T) {
	const (
		own   = 1
		other = 2
	)
	type answer struct {
		after time.Duration
		// cluster is zero for a seed that fails.
		cluster uint64
		relay   bool
	}
	never := answer{after: time.Hour}
	soon := 100 * time.Millisecond
	for name, c := range map[string]struct {
		seeds []answer
		want  uint64
		at    time.Duration
	}{
		"the first answer is outvoted": {
			[]answer{{0, other, false}, {soon, own, false}, {soon, own, false}}, own, soon,
		},
		"a majority waits for nobody": {[]answer{{0, own, false}, {0, own, false}, never}, own, 0},
		"failed seeds cost a second":  {[]answer{{0, own, false}, {}, {}}, own, time.Second},
		"silent seeds cost a second":  {[]answer{{0, own, false}, never, never}, own, time.Second},
		"silence is no vote":          {[]answer{{0, other, false}, never, {}}, 0, 0},
		"a tie": {
			[]answer{{0, other, false}, {soon, own, false}, never}, 0, 0,
		},
		"a late seed ends a tie": {
			[]answer{{0, other, false}, {0, own, false}, {5 * time.Second, own, false}},
			own, 5 * time.Second,
		},
		"a relay cannot make a tie": {[]answer{{0, other, true}, {soon, own, false}}, own, soon},
		"a member wins only a tie": {
			[]answer{{0, other, false}, {0, own, true}, {0, other + 1, true}}, 0, 0,
		},
		"most relays outvote a member": {
			[]answer{{0, other, false}, {soon, own, true}, {soon, own, true}}, own, soon,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				addrs := strings.Split("abc"[:len(c.seeds)], "")
				choice := NewClusterChoice(addrs)
				ask := func(_ context.Context, addr string, cluster uint64) []string {
					if cluster == own {
						return addrs
					}
					return []string{addr}
				}
				for i, a := range c.seeds {
					timer := time.AfterFunc(a.after, func() {
						if a.cluster == 0 {
							return
						}
						err := choice.Vote(t.Context(), addrs[i], a.cluster, 0, a.relay, ask)
						if err == nil && choice.Chosen() == 0 {
							t.Error("a vote has returned before the choice")
						}
					})
					defer timer.Stop()
				}
				time.Sleep(c.at)
				synctest.Wait()
				inTime := choice.Chosen()
				time.Sleep(time.Minute)
				if inTime != c.want || choice.Chosen() != c.want {
					t.Errorf("chose %d after %v, and %d in the end; want %d",
						inTime, c.at, choice.Chosen(), c.want)
				}
			})
		})
	}
}

func TestASeedIsNamedUnderAnotherNameForItsAddress(t *testing.T) {
	for seed, named := range map[string]string{
		"localhost:1": "127.0.0.1:1", "127.0.0.1:1": "localhost:1",
	} {
		var found []string
		seeds := []string{seed, "127.0.0.1:2"}
		findAmong(t.Context(), seeds, []string{named}, func(latest []string) { found = latest })
		if !slices.Equal(found, seeds[:1]) {
			t.Errorf("%s names %v among %v", named, found, seeds)
		}
	}
}

func TestNamesCountOnlyIfTheyAlsoLeadToTheSeedThatGaveThem(t *testing.T) {
	for ownName, want := range map[string]uint64{"localhost:3": 7, "localhost:4": 0} {
		choice := NewClusterChoice([]string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"})
		ask := func(context.Context, string, uint64) []string {
			return []string{"localhost:1", "localhost:2", ownName}
		}
		err := choice.Vote(t.Context(), "127.0.0.1:3", 7, 0, false, ask)
		if choice.Chosen() != want {
			t.Errorf("a seed called %s has cluster %d chosen: %v", ownName, choice.Chosen(), err)
		}
	}
}

// drawnSeed is what a gateway meets at one address.
type drawnSeed struct {
	// cluster is zero if nobody is there. A connection is then refused, unless isSilent.
	cluster  uint64
	isSilent bool
	// namedBy is the cluster that names a seed at which nobody is, or zero.
	namedBy uint64
	// Connections are refused until upAt, and then take delay.
	upAt, delay time.Duration
	// ticketErr is ErrNoTicket if the link connects at once. With another error it fails without
	// connecting, and with none it waits for ever.
	ticketErr error
}

type drawnSeeds struct {
	PlainTickets
	began time.Time
	at    map[string]drawnSeed
}

func drawSeeds(random *rand.Rand) drawnSeeds {
	seeds := drawnSeeds{began: time.Now(), at: map[string]drawnSeed{}}
	upTo := func(ms int) time.Duration {
		return time.Duration(random.IntN(2)*random.IntN(ms)) * time.Millisecond
	}
	for i := range 1 + random.IntN(6) {
		seeds.at[fmt.Sprint("127.0.0.1:", i+1)] = drawnSeed{
			cluster:   []uint64{0, 1, 1, 2}[random.IntN(4)],
			isSilent:  random.IntN(2) == 0,
			namedBy:   random.Uint64N(3),
			upAt:      upTo(5000),
			delay:     upTo(2000),
			ticketErr: []error{ErrNoTicket, ErrNoTicket, errBounced, nil}[random.IntN(4)],
		}
	}
	return seeds
}

func (d drawnSeeds) For(addr string) (*HeldTicket, error) { return nil, d.at[addr].ticketErr }

func (d drawnSeeds) dial(ctx context.Context, addr string) (net.Conn, error) {
	seed := d.at[addr]
	if seed.cluster == 0 && seed.isSilent {
		seed.delay = ConnectTime
	} else if time.Since(d.began) < seed.upAt {
		seed = drawnSeed{}
	}
	select {
	case <-time.After(seed.delay):
	case <-ctx.Done():
	}
	if seed.cluster == 0 || ctx.Err() != nil {
		return nil, &net.OpError{Op: "dial", Err: errors.New("nobody answers")}
	}
	near, far := net.Pipe()
	go func() {
		_, _ = io.ReadFull(far, make([]byte, len(Magic)))
		if s, _, err := Accept(far); err == nil {
			for other, at := range d.at {
				if s.WantsAddresses && at.cluster == 0 && at.namedBy == seed.cluster {
					s.Addresses = append(s.Addresses, other)
				}
			}
			s.Welcome(seed.cluster)
			s.Send(Frame{Kind: Roster})
			_, _ = io.Copy(io.Discard, far)
		}
	}()
	return near, nil
}

// judge says whether a cluster has most of the seeds, and whether the links must have found that
// out, since enough of them connect.
func (d drawnSeeds) judge(cluster uint64) (hasMost, isDue bool) {
	var there, heard, named, others int
	for _, seed := range d.at {
		switch {
		case seed.cluster == cluster && seed.ticketErr == ErrNoTicket:
			there++
			heard++
		case seed.cluster == cluster:
			there++
		case seed.cluster != 0:
			others++
		case seed.namedBy == cluster:
			named++
		}
	}
	isDue = 2*heard > len(d.at) || (heard > 0 && others == 0 && 2*(heard+named) > len(d.at))
	return 2*(there+named) > len(d.at), isDue
}

func TestTheChoiceDependsOnlyOnWhoIsAtTheSeeds(t *testing.T) {
	for range 1000 {
		randomSeed := rand.Uint64()
		synctest.Test(t, func(t *testing.T) {
			seeds := drawSeeds(rand.New(rand.NewPCG(randomSeed, 0)))
			addrs := slices.Collect(maps.Keys(seeds.at))
			choice := NewClusterChoice(addrs)
			caller := Caller{
				Dial: seeds.dial, Tickets: seeds, IsPatient: true, MaxBackoff: time.Second / 2,
				Choice: choice, CheckCluster: choice.Check,
				Changed: func(*Link, error) {}, Receive: func(*Link, Frame) {},
			}
			for _, addr := range addrs {
				caller.Link(t.Context(), addr)
			}
			time.Sleep(30 * time.Second)
			for cluster := uint64(1); cluster <= 2; cluster++ {
				isChosen := choice.Chosen() == cluster
				hasMost, isDue := seeds.judge(cluster)
				if (isChosen && !hasMost) || (isDue && !isChosen) {
					t.Fatalf("draw %d chose cluster %d, among %+v",
						randomSeed, choice.Chosen(), seeds.at)
				}
			}
		})
	}
}
