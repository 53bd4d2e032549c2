package safety

// These tests show that a greedy certificate cannot starve an honest gateway. A limit on the honest
// gateway's wait would judge the machine too, and a slow machine keeps even an unchecked attacker
// from using up the oracle. So each test has two parts:
//
//   - "counted" stops a member's clock and moves it by hand, which makes any machine a fast
//     one. It counts how much of the oracle's time the attacker is granted.
//   - "timed" runs on real clocks, and finds delays of any other cause. It compares the honest
//     gateway's wait with that in a cluster which nobody attacks.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// greedyCount is so large that no two grants fit into one millisecond of timestamps. Each grant
// therefore uses up a millisecond of the oracle's time.
const greedyCount = timestamp.MaxCount/2 + 1

// One gateway certificate has one connection to each member, and one request in flight on each of
// its streams.
//
//suite:quiet
func TestOneGatewayStarvesAllOthers(t *testing.T) {
	t.Parallel()
	t.Run("counted", func(t *testing.T) { labtest.Must(t, countGateway(t, labtest.Binary(t))) })
	t.Run("timed", func(t *testing.T) {
		p := startPair(t)
		greedy := newGreedyGateway(t, p.attacked)
		for _, streams := range []int{10, 100, 1000} {
			ctx, cancel := context.WithCancel(t.Context())
			greedy.take(ctx, t, streams)
			time.Sleep(4 * time.Second)
			p.checkWaits(t, fmt.Sprintf("with %d greedy streams at each member", streams))
			cancel()
			time.Sleep(time.Second)
		}
	})
}

// A relay's certificate may poll the leader, which bypasses every frontend's budget.
//
//suite:quiet
func TestOneRelayCannotUseUpTheTimestamps(t *testing.T) {
	t.Parallel()
	t.Run("counted", func(t *testing.T) { labtest.Must(t, countRelay(t, labtest.Binary(t))) })
	t.Run("timed", func(t *testing.T) {
		p := startPair(t)
		began := time.Now()
		relay := dialGreedyRelay(t, p.attacked)
		for _, session := range relay.sessions {
			go func() {
				for t.Context().Err() == nil {
					session.poll(greedyCount)
					time.Sleep(time.Millisecond)
				}
			}()
		}
		p.checkWaits(t, "with a greedy relay")
		used := relay.grants.used()
		if passed := time.Since(began); used == 0 || used > passed*3/4 {
			t.Errorf("in %v the relay used up the timestamps of %v", passed, used)
		}
	})
}

//suite:quiet
func TestGreedIsCaughtWithoutSharingByIdentity(t *testing.T) {
	t.Parallel()
	// Every stream and every session gets an account of its own.
	binary := mutant.Binary(t, mutant.Edit{
		File: "internal/tso/frontend/share.go",
		Old:  "t := ts.byOwner[owner]",
		New:  "var t *tenant",
	})
	for name, count := range map[string]func(*testing.T, string) error{
		"gateway": countGateway,
		"relay":   countRelay,
	} {
		t.Run(name, func(t *testing.T) {
			if err := count(t, binary); !errors.Is(err, errOverShare) {
				t.Errorf("want %q, got %v", errOverShare, err)
			}
		})
	}
}

var errOverShare = errors.New("one certificate got more than its share")

// countGateway checks that a gateway's 100 streams together use up no more than three fifths of the
// oracle's time, and that an honest gateway is served at every step. Their share is half.
func countGateway(t *testing.T, binary string) error {
	s := startStepped(t, binary)
	grants := &newGreedyGateway(t, s.cluster).take(t.Context(), t, 100)[0]
	// A frontend lets an identity run 50 ms ahead of its rate.
	const burst = 50 * time.Millisecond
	isOverShare := func() bool { return grants.used() > (burst+s.passed)*3/5 }
	s.await("the gateway's first burst", func(context.Context) bool {
		return grants.used() >= burst*2/5
	})
	for step := 0; step < 100 && !isOverShare(); step++ {
		s.advance(2 * time.Millisecond)
		time.Sleep(10 * time.Millisecond) // A stream that waits for its share sleeps in real time.
		s.await("the honest gateway's timestamp", func(ctx context.Context) bool {
			// An attacker that is over its share may have left nothing.
			return isOverShare() || s.servesHonestGateway(ctx)
		})
	}
	return s.verdict(grants.used(), isOverShare())
}

// countRelay checks that a relay's four sessions together use up no more than two thirds of the
// oracle's time, and that an honest gateway is served at every step. Their share is 61%.
func countRelay(t *testing.T, binary string) error {
	s := startStepped(t, binary)
	relay := dialGreedyRelay(t, s.cluster)
	// The leader lets a relay run 250 ms ahead of its rate.
	const burst = 250 * time.Millisecond
	isOverShare := func() bool { return relay.grants.used() > (burst+s.passed)*2/3 }
	s.await("the relay's first burst", func(ctx context.Context) bool {
		return relay.pollAndWait(ctx, 100) && relay.grants.used() >= burst/2
	})
	for step := 0; step < 50 && !isOverShare(); step++ {
		s.await("the honest gateway's timestamp", s.servesHonestGateway)
		// In each 10 ms, the relay asks for the timestamps of 40 ms.
		s.advance(10 * time.Millisecond)
		time.Sleep(10 * time.Millisecond) // The member makes room for more on a real timer.
		s.await("the replies to the relay", func(ctx context.Context) bool {
			return relay.pollAndWait(ctx, 10)
		})
	}
	return s.verdict(relay.grants.used(), isOverShare())
}

// grantCount counts the grants of greedyCount timestamps that an attacker has received.
type grantCount struct{ atomic.Int64 }

// used is how much of the oracle's time those grants have used up.
func (g *grantCount) used() time.Duration { return time.Duration(g.Load()) * time.Millisecond }

// greedyGateway is one gateway certificate that asks for greedyCount timestamps at a time.
type greedyGateway struct {
	dialer  port.Dialer
	members []*cluster.Node
	request *pdpb.TsoRequest
}

func newGreedyGateway(t *testing.T, c *cluster.Cluster) greedyGateway {
	request := &pdpb.TsoRequest{Header: guestHeader(t, c), Count: greedyCount}
	return greedyGateway{guest(t, c, trust.Gateway, "greedy"), c.Members, request}
}

// take opens streams to each member, which ask until ctx ends. It returns a count for each member.
func (g greedyGateway) take(ctx context.Context, t *testing.T, streams int) []grantCount {
	grants := make([]grantCount, len(g.members))
	for member, n := range g.members {
		pd := guestPD(t, g.dialer, n)
		for range streams {
			go func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					drainStream(ctx, pd, g.request, &grants[member])
				}
			}()
		}
	}
	return grants
}

func drainStream(
	ctx context.Context, pd pdpb.PDClient, request *pdpb.TsoRequest, grants *grantCount,
) {
	stream, err := pd.Tso(ctx)
	for err == nil && stream.Send(request) == nil {
		var answer *pdpb.TsoResponse
		answer, err = stream.Recv()
		if answer.GetTimestamp() != nil {
			grants.Add(1)
		}
	}
}

// greedyRelay is one relay certificate with four sessions to each member.
type greedyRelay struct {
	sessions []*relaySession
	grants   grantCount
}

type relaySession struct {
	link *fastlane.Link
	// sent is the serial of the last poll, and answered that of the last reply.
	sent     uint64
	answered atomic.Uint64
}

func dialGreedyRelay(t *testing.T, c *cluster.Cluster) *greedyRelay {
	r := new(greedyRelay)
	dialer := guest(t, c, trust.Relay, "greedy")
	for _, n := range c.Members {
		for range 4 {
			s := new(relaySession)
			caller := fastlane.Caller{
				Dial:         dialer.Dial,
				Frontend:     "127.0.0.1:1",
				MaxBackoff:   time.Second,
				CheckCluster: func(uint64) error { return nil },
				Changed:      func(*fastlane.Link, error) {},
				Receive: func(_ *fastlane.Link, f fastlane.Frame) {
					if f.Kind != fastlane.PollReply {
						return
					}
					if f.Serial%2 == 1 && len(f.Body) > 32+16 { // Any reply ends with two clocks.
						r.grants.Add(1)
					}
					s.answered.Store(f.Serial)
				},
			}
			s.link = caller.Link(t.Context(), n.Addr)
			r.sessions = append(r.sessions, s)
		}
	}
	return r
}

// poll sends a poll if the session is up. Its serial is odd if it asks for timestamps.
func (s *relaySession) poll(count uint32) {
	s.sent += 2 - s.sent%2 // The next even number.
	if count > 0 {
		s.sent++
	}
	if line := s.link.Session(); line != nil {
		body := binary.LittleEndian.AppendUint32(nil, count)
		line.Send(fastlane.Frame{Kind: fastlane.Poll, Serial: s.sent, Body: body})
	}
}

// pollAndWait sends polls on each session, and says whether the members dealt with them all before
// ctx ended. A refused poll gets no reply. But a connection's polls are served in order, and one
// for no timestamps is never refused, so the reply to such a poll marks the end.
func (r *greedyRelay) pollAndWait(ctx context.Context, polls int) bool {
	isDown := func(s *relaySession) bool { return s.link.Session() == nil }
	if slices.ContainsFunc(r.sessions, isDown) {
		return false
	}
	for _, s := range r.sessions {
		for range polls {
			s.poll(greedyCount)
		}
		s.poll(0)
	}
	for _, s := range r.sessions {
		for s.answered.Load() < s.sent {
			if ctx.Err() != nil {
				return false
			}
			time.Sleep(time.Millisecond)
		}
	}
	return true
}

// stepped is a cluster whose clock moves only when the test moves it. It has one member, because
// members whose clocks stand still send each other nothing, and soon drop their connections.
type stepped struct {
	t       *testing.T
	cluster *cluster.Cluster
	honest  *client.Client
	// passed is how far the clock has been moved.
	passed time.Duration
}

// stepTimeout is how much real time stepped.await allows before it moves the clock.
const stepTimeout = 3 * time.Second

// startStepped stops the clock at a moment when the member serves.
func startStepped(t *testing.T, binary string) *stepped {
	c := labtest.Start(t, cluster.Config{Binary: binary, Members: 1, TLS: true, Faulty: true})
	s := &stepped{t: t, cluster: c, honest: guestGateway(t, c, "honest")}
	host := c.Members[0].Host
	labtest.Await(t, func() error {
		host.StopClocks()
		ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
		defer cancel()
		_, err := s.honest.Timestamp(ctx)
		if err != nil {
			host.StartClocks()
			time.Sleep(time.Second)
		}
		return err
	})
	return s
}

func (s *stepped) advance(by time.Duration) {
	s.passed += by
	s.cluster.Members[0].Host.Leap(by)
}

// await calls done until it returns true. It moves the clock after each stepTimeout, by more each
// time, because a member that was stalled just before its clock stopped needs time to catch up.
func (s *stepped) await(what string, done func(context.Context) bool) {
	s.t.Helper()
	var step time.Duration
	labtest.Await(s.t, func() error {
		ctx, cancel := context.WithTimeout(s.t.Context(), stepTimeout)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if done(ctx) {
				return nil
			}
		}
		step += 10 * time.Millisecond
		s.advance(step)
		return fmt.Errorf("at %v on the member's clock, still waiting for %s", s.passed, what)
	})
}

// verdict logs how much the attacker has used up, or returns that as an error.
func (s *stepped) verdict(used time.Duration, isOverShare bool) error {
	if isOverShare {
		return fmt.Errorf("%w: the timestamps of %v in %v", errOverShare, used, s.passed)
	}
	s.t.Logf("the attacker was granted the timestamps of %v in %v", used, s.passed)
	return nil
}

func (s *stepped) servesHonestGateway(ctx context.Context) bool {
	_, err := s.honest.Timestamp(ctx)
	return err == nil
}

// pair is a cluster to attack, and a control that is like it and is left alone. Each has an honest
// gateway.
type pair struct {
	attacked        *cluster.Cluster
	honest, control *client.Client
}

func startPair(t *testing.T) pair {
	attacked := labtest.Start(t, cluster.Config{TLS: true})
	spared := labtest.Start(t, cluster.Config{TLS: true})
	return pair{attacked, guestGateway(t, attacked, "honest"), guestGateway(t, spared, "honest")}
}

// checkWaits fails the test if the honest gateway's median wait is over 100 ms, unless the control
// shows that the machine is to blame. On a quiet machine the control waits about 0.4 ms, which
// excuses nothing.
func (p pair) checkWaits(t *testing.T, when string) {
	// On starved cores, a correct cluster under attack waited up to 2.7 times as long as the
	// control (journal/judging-greed.md).
	const starvedRatio = 5
	var honest, control time.Duration
	var timing sync.WaitGroup
	timing.Go(func() { honest = medianWait(t, p.honest) })
	timing.Go(func() { control = medianWait(t, p.control) })
	timing.Wait()
	t.Logf("%s: the honest gateway's p50 is %v, and the control's %v", when, honest, control)
	if honest > 100*time.Millisecond && honest > starvedRatio*control {
		t.Errorf("%s, the honest gateway starves", when)
	}
}

// medianWait makes 300 requests, 20 ms apart, and gives each 3 s.
func medianWait(t *testing.T, gateway *client.Client) time.Duration {
	waits := make([]time.Duration, 300)
	var requests sync.WaitGroup
	for i := range waits {
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			began := time.Now()
			_, _ = gateway.Timestamp(ctx) // One that fails has waited for 3 s.
			waits[i] = time.Since(began)
		})
		time.Sleep(20 * time.Millisecond)
	}
	requests.Wait()
	slices.Sort(waits)
	return waits[len(waits)/2]
}
