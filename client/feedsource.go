package client

// This file chooses the member or relay from which a Router takes the route feed, and checks that
// server's word.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/statement"
)

// A server that has failed is avoided for a time that doubles between these bounds.
const (
	minShunTime = 2 * time.Second
	maxShunTime = 2 * time.Minute
)

// relayPatience is how long the relays may fail to bring an edition before a shielded member is
// asked once. Routes are looked up meanwhile.
const relayPatience = time.Minute

var errNoFeedSource = errors.New("no member or relay that serves the route feed is in reach")

// feedSource is a session that offers the feed.
type feedSource struct {
	addr                string
	calls               *fastlane.Calls
	mustProve, isLeader bool
	// isShielded marks a member that a large fleet must leave alone.
	isShielded bool
	// heardAt is when its session last brought a roster.
	heardAt time.Time
}

// feedSources lists the sessions that are up now.
func (c *Client) feedSources() (sources []feedSource) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.links.frontends {
		s := sessionOf(f)
		if s != nil && s.Calls != nil && s.Features&fastlane.FeatureFeed != 0 {
			isLeader := f.Addr == c.sharing.leader
			sources = append(sources, feedSource{
				f.Addr, s.Calls, s.MustProve, isLeader, c.gateway.Shields(f), s.RosterAt,
			})
		}
	}
	return sources
}

// feedSources is used by one goroutine.
type feedSources struct {
	offered func() []feedSource
	// guard is nil without TLS.
	guard   *guard
	current string
	shunned map[string]shunning
	// memberDueAt is when a shielded member may be asked, unless a relay serves before then.
	memberDueAt time.Time
	// missedAt is when the last answer that never came was due. The same cut may have taken other
	// servers, whose sessions look sound for much longer.
	missedAt time.Time
}

type shunning struct {
	until  time.Time
	length time.Duration
}

// choose prefers a server that has not failed lately, then one that was heard since missedAt, then
// one that does not lead, and then the one in use. Chance decides the rest, which spreads a fleet.
func (s *feedSources) choose() (feedSource, error) {
	offered := s.offered()
	now := time.Now()
	if s.memberDueAt.IsZero() {
		s.memberDueAt = now.Add(jitter(relayPatience))
	}
	if now.Before(s.memberDueAt) {
		offered = slices.DeleteFunc(offered, func(f feedSource) bool { return f.isShielded })
	} else {
		s.memberDueAt = time.Time{}
	}
	if len(offered) == 0 {
		return feedSource{}, errNoFeedSource
	}
	shunnedFor := func(source feedSource) time.Duration {
		return max(s.shunned[source.addr].until.Sub(now), 0)
	}
	rank := func(source feedSource) int {
		switch {
		case source.heardAt.Before(s.missedAt):
			return 3
		case source.isLeader:
			return 2
		case source.addr != s.current:
			return 1
		}
		return 0
	}
	rand.Shuffle(len(offered), func(i, j int) { offered[i], offered[j] = offered[j], offered[i] })
	best := slices.MinFunc(offered, func(a, b feedSource) int {
		return cmp.Or(cmp.Compare(shunnedFor(a), shunnedFor(b)), cmp.Compare(rank(a), rank(b)))
	})
	s.current = best.addr
	return best, nil
}

// leave does not shun a member that is only busy, or a fleet that starts would end up at the
// leader. A relay might say so for ever.
func (s *feedSources) leave(source feedSource, why error) {
	s.current = ""
	if errors.Is(why, context.DeadlineExceeded) {
		s.missedAt = time.Now().Add(-routefeed.CallTimeout)
	}
	if source.mustProve || !errors.Is(why, routefeed.ErrBusy) {
		s.shun(source)
	}
}

func (s *feedSources) shun(source feedSource) {
	length := min(max(2*s.shunned[source.addr].length, minShunTime), maxShunTime)
	shunned := map[string]shunning{}
	for addr, old := range s.shunned {
		if time.Since(old.until) < maxShunTime {
			shunned[addr] = old
		}
	}
	shunned[source.addr] = shunning{time.Now().Add(length), length}
	s.shunned = shunned
}

func (s *feedSources) forgive(source feedSource) {
	delete(s.shunned, source.addr)
	s.memberDueAt = time.Time{}
}

// ask checks the server after each answer. A session stays open through a lapse, and takes a moment
// to end after a revocation.
func (s *feedSources) ask(ctx context.Context, source feedSource, request []byte) ([]byte, error) {
	answer, err := source.calls.AskFeed(ctx, request)
	if err == nil && s.guard != nil {
		err = s.guard.check(source.calls.TLS().PeerCertificates[0])
	}
	return answer, err
}

// headVerifier checks the heads that come from relays under TLS. It is used by one goroutine.
type headVerifier struct {
	guard  *guard
	config *tls.Config
	// member is the last certificate whose chain was found good.
	member *x509.Certificate
}

// verify is a routefeed.Verify.
func (v *headVerifier) verify(encoded []byte) ([]byte, error) {
	signed, err := statement.Parse(encoded)
	var signer *x509.Certificate
	if err == nil {
		signer, err = signed.Signer(v.checkChain)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", routefeed.ErrFalse, err)
	}
	return signed.Statement, v.guard.check(signer)
}

func (v *headVerifier) checkChain(chain []*x509.Certificate) error {
	leaf := chain[0]
	if v.member != nil && bytes.Equal(leaf.Raw, v.member.Raw) && time.Now().Before(leaf.NotAfter) {
		return nil
	}
	if of := holder.Of(leaf); of.Role != "member" {
		return fmt.Errorf("%q is no member", of.Name)
	}
	options := x509.VerifyOptions{Roots: v.config.RootCAs, Intermediates: x509.NewCertPool()}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	if _, err := leaf.Verify(options); err != nil {
		return err
	}
	v.member = leaf
	return nil
}
