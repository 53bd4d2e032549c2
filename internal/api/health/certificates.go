package health

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// A server's certificate is looked at again after recheckCertificate, and sooner if it is
	// expiring, since an operator is then waiting to see that the renewal has worked.
	recheckCertificate = 10 * time.Minute
	recheckExpiring    = 5 * time.Second
	// certificateDials bounds the handshakes at once. Those that end after sideAskTimeout are seen
	// by the next census.
	certificateDials = 2
)

func isExpiring(expiry trust.Expiry, now time.Time) bool {
	return !expiry.At.IsZero() && now.After(expiry.Renewal.Due)
}

// certificateCache knows when the certificates of relays, storage nodes and keepers expire. It
// makes new connections to find out, because a standing one keeps its certificate after a renewal.
type certificateCache struct {
	refreshing singleflight.Group

	mu     sync.Mutex
	byAddr map[string]seenCertificate
}

type seenCertificate struct {
	// expiry is zero if the server has not answered.
	expiry    trust.Expiry
	recheckAt time.Duration
}

// refresh looks at the certificates that are due, and forgets those of other addresses.
func (c *certificateCache) refresh(dialer port.Dialer, addrs map[string]bool) {
	dialer.Expect = []trust.Role{trust.Relay, trust.Store}
	c.mu.Lock()
	if c.byAddr == nil {
		c.byAddr = map[string]seenCertificate{}
	}
	maps.DeleteFunc(c.byAddr, func(addr string, _ seenCertificate) bool { return !addrs[addr] })
	c.mu.Unlock()

	var dials errgroup.Group
	dials.SetLimit(certificateDials)
	for addr := range addrs {
		if dialer.Machine.Now() >= c.seenAt(addr).recheckAt {
			dials.Go(func() error { return c.look(dialer, addr) })
		}
	}
	_ = dials.Wait() // Other warnings tell of a server that does not answer.
}

func (c *certificateCache) look(dialer port.Dialer, addr string) error {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	seen := c.seenAt(addr)
	conn, err := dialer.Dial(ctx, addr)
	if err == nil {
		seen.expiry = trust.ExpiryOf(trust.TLSOf(conn).ConnectionState().VerifiedChains)
		conn.Close()
	}
	wait := recheckExpiring
	if err == nil {
		untilDue := seen.expiry.Renewal.Due.Sub(dialer.Machine.Wall())
		wait = max(wait, min(untilDue, recheckCertificate))
	}
	seen.recheckAt = dialer.Machine.Now() + wait
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byAddr[addr] = seen
	return err
}

func (c *certificateCache) seenAt(addr string) seenCertificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byAddr[addr]
}

// findExpiring fills in the census's lists of expiring certificates.
func (ch *Checker) findExpiring(c *Census, records []placement.Node, nodes availability.Nodes) {
	if ch.dialer.Identity == nil {
		return
	}
	addrs := map[string]bool{}
	nodeAt := map[string]rangemap.NodeID{}
	for _, n := range records {
		isHeardKeeper := n.Keeper && !availability.IsAway(nodes[n.ID].State)
		if isHeardKeeper || nodes[n.ID].Evidence.Serving != nil {
			addrs[n.Addr] = true
			nodeAt[n.Addr] = n.ID
		}
	}
	for _, frontend := range ch.member.Frontend().Frontends() {
		if frontend.Flags&fastlane.IsMember == 0 {
			addrs[frontend.Addr] = true
		}
	}
	cache := &ch.certificates
	refreshed := cache.refreshing.DoChan("", func() (any, error) {
		cache.refresh(ch.dialer, addrs)
		return nil, nil
	})
	select {
	case <-refreshed:
	case <-time.After(sideAskTimeout):
	}

	c.ExpiringNodes = map[rangemap.NodeID]trust.Expiry{}
	c.ExpiringRelays = map[string]trust.Expiry{}
	for addr := range addrs {
		switch expiry := cache.seenAt(addr).expiry; {
		case !isExpiring(expiry, ch.dialer.Machine.Wall()): // There is time yet.
		case nodeAt[addr] != 0:
			c.ExpiringNodes[nodeAt[addr]] = expiry
		default:
			c.ExpiringRelays[addr] = expiry
		}
	}
}

// expiring lists the holders of the expiring certificates, and the authorities at fault.
func (o *Overview) expiring(now time.Time) (holders, authorities []string) {
	members := map[string]trust.Expiry{}
	for _, m := range o.Members {
		if m.Status != nil && isExpiring(m.Status.certificateExpiry(), now) {
			members[m.Name] = m.Status.certificateExpiry()
		}
	}
	expiries := slices.Collect(maps.Values(members))
	holders = []string{about("member", slices.Sorted(maps.Keys(members)), "%s")}
	if c := o.Census; c != nil {
		expiries = slices.AppendSeq(expiries, maps.Values(c.ExpiringRelays))
		expiries = slices.AppendSeq(expiries, maps.Values(c.ExpiringNodes))
		holders = append(holders,
			about("relay", slices.Sorted(maps.Keys(c.ExpiringRelays)), "%s"),
			about("node", slices.Sorted(maps.Keys(c.ExpiringNodes)), "%s"))
	}
	holders = append(holders, about("gateway", o.expiringGateways(), "%s"))
	for _, expiry := range expiries {
		if authority := expiry.Renewal.Authority; authority != "" {
			authorities = append(authorities, authority)
		}
	}
	slices.Sort(authorities)
	holders = slices.DeleteFunc(holders, func(list string) bool { return list == "" })
	return holders, slices.Compact(authorities)
}

func certificatesExpiring(o *Overview, now time.Time) string {
	holders, authorities := o.expiring(now)
	if len(holders) == 0 {
		return ""
	}
	text := fmt.Sprintf("the certificate of %s expires soon", strings.Join(holders, ", and of "))
	if len(authorities) > 0 {
		text += ", together with the " + words.List("authority", authorities)
	}
	return text
}
