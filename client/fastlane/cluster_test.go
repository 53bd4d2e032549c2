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
		"silent seeds cost 3 s": {
			[]answer{{0, own, false}, never, never}, own, 3 * time.Second,
		},
		"a tie": {
			[]answer{{0, other, false}, {soon, own, false}, never}, 0, 0,
		},
		"a late seed ends a tie": {
			[]answer{{0, other, false}, {0, own, false}, {5 * time.Second, own, false}},
			own, 5 * time.Second,
		},
		"a relay cannot make a tie": {[]answer{{0, other, true}, {soon, own, false}}, own, soon},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				addrs := strings.Split("abc"[:len(c.seeds)], "")
				choice := NewClusterChoice(addrs)
				ask := func(ctx context.Context, addr string) (uint64, bool) {
					if c.seeds[slices.Index(addrs, addr)].after > 0 {
						<-ctx.Done()
					}
					return 0, false
				}
				for i, a := range c.seeds {
					timer := time.AfterFunc(a.after, func() {
						if a.cluster == 0 {
							return
						}
						err := choice.Vote(t.Context(), addrs[i], a.cluster, a.relay, ask)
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

func TestAVoterThatLeavesDecidesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		choice := NewClusterChoice([]string{"a", "b", "c"})
		ctx, cancel := context.WithTimeout(t.Context(), 1100*time.Millisecond)
		defer cancel()
		err := choice.Vote(ctx, "a", 1, false, func(ctx context.Context, _ string) (uint64, bool) {
			<-ctx.Done()
			return 0, false
		})
		if err == nil || choice.Chosen() != 0 {
			t.Errorf("it chose %d before the seeds had had their time", choice.Chosen())
		}
	})
}

// drawnSeed is what a gateway meets at one address.
type drawnSeed struct {
	// cluster is zero if nobody is there. A connection is then refused, unless isSilent.
	cluster  uint64
	isSilent bool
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
		seeds.at[fmt.Sprint("seed", i)] = drawnSeed{
			cluster:   []uint64{0, 1, 1, 2}[random.IntN(4)],
			isSilent:  random.IntN(2) == 0,
			upAt:      upTo(1000),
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
			s.Welcome(seed.cluster)
			_, _ = io.Copy(io.Discard, far)
		}
	}()
	return near, nil
}

// rightChoice is the cluster at most of the seeds, or else the only one. isDue is false if no link
// ever connects to a frontend.
func (d drawnSeeds) rightChoice() (cluster uint64, isDue bool) {
	var count [3]int
	for _, seed := range d.at {
		count[seed.cluster]++
		isDue = isDue || (seed.cluster != 0 && seed.ticketErr == ErrNoTicket)
	}
	for own, other := range map[uint64]uint64{1: 2, 2: 1} {
		if 2*count[own] > len(d.at) || (count[own] > 0 && count[other] == 0) {
			cluster = own
		}
	}
	return cluster, isDue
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
			time.Sleep(10 * time.Second)
			want, isDue := seeds.rightChoice()
			if got := choice.Chosen(); got != want && (isDue || got != 0) {
				t.Fatalf("draw %d chose cluster %d and not %d, among %+v",
					randomSeed, got, want, seeds.at)
			}
		})
	}
}
