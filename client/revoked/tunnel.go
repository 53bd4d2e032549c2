package revoked

// A gateway may reach only relays. It then polls the members through the relays' tunnels, with a
// TLS connection of its own, so a relay can withhold a list but cannot change one.
//
// A tunnel is too short for a long poll, and costs two handshakes. So the gateway keeps a long poll
// at the relay itself, for the length of the relay's list. That is only a hint of when to ask the
// members. Each relay has its own schedule, so that a stolen one cannot delay the others.

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"
)

const (
	// CountPath is where a relay answers polls. The Version is the length of its list, in decimal.
	CountPath = Path + "/count"
	// After a hint, the pause between polls through a tunnel grows fourfold from retryPause up to
	// maxTunnelPause. The later polls are for a second name, and for a key that changes late.
	maxTunnelPause = 4 * time.Minute
	// A process that has lately heard the members waits for half to all of relayGrace before it
	// turns to the relays. After a moment's congestion, a fleet's handshakes would prolong that.
	relayGrace = 8 * time.Second
)

// PollThrough asks the member to which a relay's tunnel leads. It fails unless a member has given
// its list.
func (w *Watcher) PollThrough(ctx context.Context, relay string) error {
	transport := newTransport(ctx, w.screen.home.Tunnel, relay)
	defer transport.CloseIdleConnections()
	q := w.newQuestion(w.lacksWordFrom(relay) || w.isDue())
	answer, member, err := w.pollMember(ctx, transport, relay, "", q.nonce)
	if err != nil {
		return err
	}
	// The relay has chosen the member, so its list does not count as a seed's.
	if w.hear("", member, answer) {
		w.weighSecond(relay, member, q, answer)
		w.Add(answer.Members...)
	}
	return nil
}

// noteDirect records who has answered the latest poll of addr, which is nobody if holder is empty.
func (w *Watcher) noteDirect(addr, holder string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if holder == "" {
		delete(w.direct, addr)
	} else {
		w.direct[addr] = holder
		delete(w.relays, addr)
	}
}

// meetRelay is for an address at which a poll has found no member.
func (w *Watcher) meetRelay(addr string) {
	w.mu.Lock()
	isNew := !w.relays[addr] && slices.Contains(w.tally.seeds, addr)
	if isNew {
		w.relays[addr] = true
	}
	w.mu.Unlock()
	if isNew && w.NeedsTunnels() {
		_ = w.PollThrough(w.life, addr) // followRelay tries again.
	}
}

// NeedsTunnels says whether all the members that answer directly could be one thief, or the
// second word is due or still lacking, for which not all of them may count.
func (w *Watcher) NeedsTunnels() bool {
	return w.screen.home.Tunnel != nil && !w.hearsEnoughDirectly()
}

// relayGrace gives a large fleet the time to connect again to members that have restarted.
func (w *Watcher) relayGrace() time.Duration {
	if dialGap := w.screen.home.DialGap; dialGap != nil {
		return relayGrace + 8*dialGap()
	}
	return relayGrace
}

// followRelays runs followRelay for each relay, for as long as tunnels are needed.
func (w *Watcher) followRelays() {
	following := map[string]context.CancelFunc{}
	var graceEnds time.Time
	for sleep(w.life, retryPause) {
		var relays []string
		if !w.NeedsTunnels() {
			graceEnds = time.Now().Add(jitter(w.relayGrace()))
		} else if time.Now().After(graceEnds) {
			w.mu.Lock()
			relays = slices.Collect(maps.Keys(w.relays))
			w.mu.Unlock()
			if inUse := w.screen.home.Relays; inUse != nil {
				relays = append(relays, inUse()...)
			}
		}
		for addr, stop := range following {
			if !slices.Contains(relays, addr) {
				stop()
				delete(following, addr)
			}
		}
		for _, addr := range relays {
			if following[addr] == nil {
				ctx, stop := context.WithCancel(w.life)
				following[addr] = stop
				go w.followRelay(ctx, addr)
				go w.renewThrough(ctx, addr)
			}
		}
	}
}

func (w *Watcher) followRelay(ctx context.Context, addr string) {
	hints := make(chan struct{}, 1)
	go w.awaitHints(ctx, addr, hints)
	for pause := maxTunnelPause; ctx.Err() == nil; {
		wait := pause
		if w.awaitsFirstWord() && w.lacksWordFrom(addr) {
			wait = retryPause
		}
		select {
		case <-hints:
			pause = retryPause
		case <-time.After(jitter(wait)):
			if w.PollThrough(ctx, addr) == nil {
				pause = min(4*pause, maxTunnelPause)
			} else {
				pause = min(2*pause, refusedPause)
			}
		case <-ctx.Done():
		}
	}
}

// awaitHints signals whenever the length of a relay's list has changed.
func (w *Watcher) awaitHints(ctx context.Context, addr string, hints chan<- struct{}) {
	transport := newTransport(ctx, w.dial, addr)
	defer transport.CloseIdleConnections()
	known := "0"
	for pause := time.Duration(0); sleep(ctx, pause); {
		answer, _, err := poll(ctx, transport, addr+CountPath, url.Values{"known": {known}})
		if err != nil {
			pause = min(2*max(pause, retryPause), refusedPause)
			continue
		}
		pause = retryPause
		if answer.Version != known && len(hints) == 0 {
			hints <- struct{}{}
		}
		known = answer.Version
	}
}

// newTransport makes all its connections with dial, to addr.
func newTransport(life context.Context, dial Dial, addr string) *http.Transport {
	return &http.Transport{
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			// The transport lets a dial outlive its request.
			ctx, cancel := context.WithTimeout(life, pollTimeout)
			defer cancel()
			conn, err := dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			cert := conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
			_ = conn.SetDeadline(time.Now().Add(ConnLifetime(cert))) // It fails if conn is closed.
			return conn, nil
		},
	}
}
