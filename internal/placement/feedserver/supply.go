package feedserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// maxAnswerBytes is above the largest answer of an archive.
	maxAnswerBytes = 1 << 20
	// leaderCheckEvery is how soon a new leader is noticed.
	leaderCheckEvery = 50 * time.Millisecond
	// detourTime is for how long another member is followed, before the usual one is tried again.
	detourTime = time.Minute
)

// Press makes the editions of one term.
type Press interface {
	// Next returns an edition, without its signature, that may be given out. It calls pace between
	// the steps of its work. After an error the Press is of no more use.
	Next(ctx context.Context, pace func(worked time.Duration)) (routefeed.Edition, error)
}

// supplier keeps a Server's archive current.
type supplier struct {
	*Server
	client *http.Client
	// follower is nil until it is needed. It outlasts failures, so that no block is fetched twice.
	follower *routefeed.Follower
	// answer is the latest, and answers counts them.
	answer  bytes.Buffer
	answers int
}

// supply makes editions while this process leads, and otherwise copies them, until ctx ends.
func (s *Server) supply(ctx context.Context) {
	supplier := &supplier{Server: s, client: &http.Client{Transport: s.Dialer.HTTP()}}
	defer supplier.client.CloseIdleConnections()
	for ctx.Err() == nil {
		leader := s.Leader()
		reign, end := context.WithCancel(ctx)
		go func() {
			defer end()
			for machine.Sleep(reign, leaderCheckEvery) && s.Leader() == leader {
			}
		}()
		supplier.supplyUnder(reign, leader)
	}
}

// supplyUnder returns when ctx ends.
func (s *supplier) supplyUnder(ctx context.Context, leader string) {
	for pause := routefeed.MinRetry; ctx.Err() == nil; pause = min(2*pause, routefeed.MaxRetry) {
		before := s.archive.Load()
		hasLed, err := s.lead(ctx)
		if hasLed {
			s.follower = nil
		} else {
			err = s.followAny(ctx, leader)
		}
		slog.Debug("the route feed is interrupted", "error", err)
		if s.archive.Load() != before {
			pause = routefeed.MinRetry
		}
		machine.Sleep(ctx, pause)
	}
}

// lead publishes editions until that fails.
func (s *Server) lead(ctx context.Context) (hasLed bool, _ error) {
	if s.Lead == nil {
		return false, nil
	}
	press, err := s.Lead(ctx, s.archive.Load().Latest())
	if err != nil {
		return false, nil
	}
	for ctx.Err() == nil {
		began := s.now()
		e, err := press.Next(ctx, func(worked time.Duration) { s.pay(ctx, worked) })
		if err == nil {
			e.Signed, err = s.Dialer.Identity.Sign(e.Head.Encode())
		}
		if err != nil {
			return true, err
		}
		s.publish(e)
		machine.Sleep(ctx, editionEvery-(s.now()-began))
	}
	return true, ctx.Err()
}

// pay charges the gate for work that has been done, and so delays the next.
func (s *Server) pay(ctx context.Context, worked time.Duration) {
	self := trust.Owner{Host: "the route feed itself"}
	// This fails only if ctx has ended, which the next step finds too.
	_ = s.Gate.Await(ctx, workgate.Work{Class: workgate.RouteChanges, Owner: self, Cost: worked})
}

// followAny has a member follow the leader, and a relay a follower, since there may be dozens of
// relays. If that gives no answer, as over a cut link, it goes through another member for a while.
// That member may be following this one, and then it soon declines.
func (s *supplier) followAny(ctx context.Context, leader string) error {
	others := s.followersToAsk(leader)
	if len(others) == 0 {
		return s.follow(ctx, leader)
	}
	usual := leader
	detour := others[rand.IntN(len(others))]
	if isRelay := s.Self == nil; isRelay {
		usual, detour = detour, usual
	}
	answersBefore := s.answers
	if err := s.follow(ctx, usual); s.answers > answersBefore {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, detourTime)
	defer cancel()
	return s.follow(ctx, detour)
}

// followersToAsk are those that are in touch, since a call over a cut link takes seconds to fail.
// If none is, they are all: one that hears no leader may have the feed through another.
func (s *Server) followersToAsk(leader string) []string {
	var all, inTouch []string
	for _, addr := range s.Members() {
		if addr == leader || (s.Self != nil && addr == s.Self()) {
			continue
		}
		all = append(all, addr)
		if s.IsInTouch(addr) {
			inTouch = append(inTouch, addr)
		}
	}
	if len(inTouch) == 0 {
		return all
	}
	return inTouch
}

// follow publishes each of a member's editions once it has all of it, until that fails.
func (s *supplier) follow(ctx context.Context, addr string) error {
	if s.Cluster() == 0 {
		return errors.New("this process does not know its cluster yet")
	}
	if s.follower == nil {
		s.follower = routefeed.NewFollower(s.Cluster(), s.verify, math.MaxInt)
		s.follower.StartFrom(s.archive.Load().Latest())
	}
	follower := s.follower
	// Any date will do at first. It is the gateways that need a new one, and they check.
	var date timestamp.Timestamp
	for {
		for q := follower.Poll(date); q != nil; q = follower.Fetch() {
			if err := s.call(ctx, addr, q); err != nil {
				return err
			}
			began := s.now()
			if err := follower.Take(q, s.answer.Bytes()); err != nil {
				return err
			}
			if !q.IsPoll() {
				s.pay(ctx, s.now()-began)
			}
		}
		e := follower.Edition()
		date = e.Head.Date
		s.publish(e)
	}
}

func (s *Server) verify(signed []byte) ([]byte, error) {
	said, signer, err := s.Dialer.Identity.Verify(signed)
	if err == nil && !signer.Is(trust.Member) {
		err = fmt.Errorf("%s is no member", signer)
	}
	return said, err
}

// call fills s.answer.
func (s *supplier) call(ctx context.Context, addr string, q *routefeed.Request) error {
	ctx, cancel := context.WithTimeout(ctx, routefeed.CallTimeout)
	defer cancel()
	body := bytes.NewReader(q.Encode())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, body)
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	s.answer.Reset()
	_, err = s.answer.ReadFrom(http.MaxBytesReader(nil, response.Body, maxAnswerBytes))
	if err != nil || !s.Dialer.Machine.Hears(addr) {
		return fmt.Errorf("no answer from %s: %v", addr, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s serves no route feed: %s", addr, response.Status)
	}
	s.answers++
	return nil
}
