package revoked

// A gateway may reach only relays. It then applies to the members through those. If they are of
// release 0.2.0, or it is a lone Router, it polls through the relays' tunnels, with a TLS
// connection of its own. Either way a relay can withhold a list, but cannot change one.
//
// That costs a handshake or two. So the gateway follows the length of the relay's own list, in its
// session or with a long poll. That is only a hint of when to ask the members. Each relay has its
// own schedule, so that a stolen one cannot delay the others.

import (
	"context"
	"crypto/tls"
	"errors"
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

// PollThrough asks the members through a relay. It fails unless one has given its list.
func (w *Watcher) PollThrough(ctx context.Context, relay string) error {
	_, err := w.pollThrough(ctx, relay)
	return err
}

// SearchThrough is PollThrough until isDone. An application reaches all members at once, but a
// tunnel leads to one of the relay's choice, so it takes up to that many tunnels. It gives up at
// the first failure, since the relay may be a thief that lets every tunnel time out.
func (w *Watcher) SearchThrough(
	ctx context.Context, relay string, tunnels int, isDone func() bool,
) {
	if applicant := w.screen.home.Applicant; applicant != nil {
		applicant.Settle(ctx, isDone)
	}
	if isDone() {
		return
	}
	hasOld, err := w.pollThrough(ctx, relay)
	for ; tunnels > 1 && hasOld && err == nil && !isDone(); tunnels-- {
		err = w.pollTunnel(ctx, relay)
	}
}

func (w *Watcher) pollThrough(ctx context.Context, relay string) (hasOld bool, _ error) {
	heard, hasOld, err := w.applyThrough(ctx, relay)
	if hasOld {
		err = w.pollTunnel(ctx, relay)
	} else if err == nil {
		err = errors.New("it has brought no member's admission")
	}
	if heard {
		return hasOld, nil
	}
	return hasOld, err
}

// pollTunnel asks the member to which a relay's tunnel leads.
func (w *Watcher) pollTunnel(ctx context.Context, relay string) error {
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
	applicant := w.screen.home.Applicant
	if isNew && applicant != nil {
		hasWord := func() bool { return !w.awaitsFirstWord() }
		applicant.Settle(w.life, hasWord) // The relay may be bringing the members' words now.
		isNew = !hasWord()
	}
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
	var heardAt time.Time
	for pause := time.Duration(0); sleep(ctx, pause); {
		var answer Word
		var err error
		if home := w.screen.home; home.Applicant != nil && home.Line(addr).IsSpeaking {
			transport.CloseIdleConnections()
			answer, err = home.Applicant.AwaitWord(ctx, addr, heardAt)
			heardAt = answer.AskedAt
		} else {
			query := url.Values{"known": {known}}
			answer.Answer, _, err = poll(ctx, transport, addr+CountPath, query)
		}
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
