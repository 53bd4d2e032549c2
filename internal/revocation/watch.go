package revocation

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

// Handle answers polls at a member, which knows the addresses of all members. It passes on only
// confirmed revocations, or a thief's list would soon be heard under a second name.
// The function nodes returns a new list of the storage nodes' addresses.
func (l *List) Handle(mux *http.ServeMux, self Member, gate *workgate.Gate, nodes func() []string) {
	l.HandleEndorsements(mux)
	l.endorsers = l.newEndorsers(gate, self.Addrs, nodes)
	process := strconv.FormatUint(rand.Uint64(), 16)
	current := func() revoked.Answer {
		list := convert[string](l.identity.Revoked())
		version := fmt.Sprintf("%s-%d-%s", process, len(list), keysVersion(self))
		return revoked.Answer{
			Version: version, Revoked: list, Members: self.Addrs(), Cluster: l.cluster(),
		}
	}
	mux.HandleFunc("GET "+revoked.Path, func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		if query.Has("recipient") && self.State().Cluster == 0 { // It can make no key yet.
			http.Error(w, errCatchingUp.Error(), http.StatusServiceUnavailable)
			return
		}
		endorsement := l.endorsers.fetch(r.Context(), query.Get("nonce"))
		known := l.hold(r, func() string { return current().Version })
		// The version is read first. If the rest is newer, the next poll is answered at once.
		answer := struct {
			revoked.Answer
			Pass []byte `json:"pass,omitempty"`
		}{Answer: current()}
		answer.Endorsement = endorsement
		answer.UsesOwnSecret = true
		if !query.Has("recipient") {
			answer.Pass = uselessPass(self.State())
		}
		var err error
		if answer.Version == known {
			answer.Revoked = nil
		} else if query.Has("recipient") {
			var public []byte
			public, err = hex.DecodeString(query.Get("recipient"))
			if err == nil {
				answer.Keys, err = keysFor(self, public, true)
			}
		}
		if err != nil {
			http.Error(w, "the recipient must be an X25519 public key, in hexadecimal: "+
				err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(answer)
	})
}

// HandleCount answers polls at a relay. They tell a gateway when to use the relay's tunnel.
// It also says which revocations the relay has confirmed.
func (l *List) HandleCount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+confirmedPath, l.serveConfirmed)
	count := func() string { return strconv.FormatInt(l.obeyed.Load(), 10) }
	mux.HandleFunc("GET "+revoked.CountPath, func(w http.ResponseWriter, r *http.Request) {
		l.hold(r, count)
		_ = json.NewEncoder(w).Encode(revoked.Answer{Version: count()})
	})
}

// hold makes a poll wait for news if its caller knows the current version. It returns the caller's.
func (l *List) hold(r *http.Request, version func() string) (known string) {
	grew := l.news()
	query := r.URL.Query()
	known = query.Get("known")
	longest := revoked.LongPollTime
	if query.Has("patient") {
		// A fleet's polls are all answered at once when there is news, and must then drift apart.
		longest = revoked.PatientPollTime - rand.N(revoked.PatientPollTime/4)
	}
	if version() == known {
		select {
		case <-grew:
		case <-time.After(longest):
		case <-r.Context().Done():
		}
	}
	return known
}

// FollowMembers starts to poll the seeds, and all members that they name, until ctx ends. A
// relay or a new storage node then calls no member unless it has a recent second word.
func (l *List) FollowMembers(ctx context.Context) {
	if l.identity != nil {
		home := revoked.Home{Cluster: l.cluster, OnDisk: l.path != ""}
		home.Roots = func() *x509.CertPool { return l.identity.ClientTLS().RootCAs }
		isMember := l.identity.Self().Role == trust.Member
		if !isMember {
			home.Lapsed = l.leaveMembers
		}
		l.watcher = revoked.Watch(ctx, l.tally, home, l.dial, false)
		if !isMember {
			l.identity.DoubtServers(l.watcher.CheckSecond)
			time.AfterFunc(firstWordPatience, l.warnOfNoWord)
		}
	}
}

// FollowAlso adds addresses to those that FollowMembers polls.
func (l *List) FollowAlso(addrs ...string) {
	if l.watcher != nil {
		l.watcher.Add(addrs...)
	}
}

// firstWordPatience is how long a process waits for its first second word before it logs why.
const firstWordPatience = 5 * time.Second

func (l *List) warnOfNoWord() {
	if err := l.watcher.CheckSecond(); err != nil {
		slog.Warn("calling no member yet", "why", err)
	}
}

func (l *List) leaveMembers() {
	slog.Warn("calling no member for the present", "why", revoked.ErrLapsed)
	l.identity.CloseConnsWith(trust.Member)
}

// AwaitSurvey follows FollowMembers. It waits until the list rests on more than a thief's word, or
// for a few seconds if too few members answer.
func (l *List) AwaitSurvey(ctx context.Context) {
	if l.watcher != nil {
		_ = l.watcher.AwaitSurvey(ctx) // It fails only if the process is stopping.
	}
}

func (l *List) dial(ctx context.Context, addr string) (net.Conn, error) {
	return dialAnyHolder(ctx, l.machine, l.identity, addr)
}

// dialAnyHolder accepts any certificate of the cluster's authority. The watcher checks its role,
// and the tally whether it is revoked.
func dialAnyHolder(
	ctx context.Context, m *machine.Machine, id *trust.Identity, addr string,
) (net.Conn, error) {
	conn, err := m.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	config := id.ClientTLS()
	config.VerifyConnection = nil
	config.ServerName, _, _ = net.SplitHostPort(addr)
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}
