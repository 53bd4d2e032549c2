package revoked

import (
	"bufio"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/statement"
)

// conduct is how a scripted member answers. The zero value is a member that gets no endorsement.
type conduct struct {
	isEndorsed bool
	// replays sends an endorsement for the first nonce that the process has ever sent.
	replays bool
	// refuses answers with an error in place of a list.
	refuses bool
	// name is that of its certificate, if not its address.
	name         string
	isForeign    bool
	onlyByTunnel bool
}

// scene has members that are named after their addresses, a relay, and an endorsing storage node.
type scene struct {
	*Watcher
	node                   tls.Certificate
	asked, tunnels, lapses atomic.Int64

	mu         sync.Mutex
	members    map[string]conduct
	firstNonce string
}

func selfSigned(role, name string) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(int64(name[0])),
		Subject:      pkix.Name{CommonName: name, OrganizationalUnit: []string{role}},
		NotAfter:     time.Now().AddDate(1, 0, 0),
	}
	der, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	leaf, _ := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}
}

// newScene returns once the process has run for a while with a whole group.
func newScene(t *testing.T, options ...func(*Home)) *scene {
	s := &scene{node: selfSigned("store", "node")}
	s.set(map[string]conduct{"a:1": {}, "b:1": {}, "c:1": {}})
	roots := x509.NewCertPool()
	roots.AddCert(s.node.Leaf)
	home := Home{
		Cluster: func() uint64 { return 1 },
		Roots:   func() *x509.CertPool { return roots },
		Lapsed:  func() { s.lapses.Add(1) },
		Relays:  func() []string { return []string{"relay:1"} },
		Tunnel: func(ctx context.Context, _ string) (net.Conn, error) {
			s.tunnels.Add(1)
			return s.dial(ctx, s.anyMember(), true)
		},
	}
	for _, option := range options {
		option(&home)
	}
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		return s.dial(ctx, addr, false)
	}
	tally := NewTally(Seeds{Addrs: []string{"a:1", "b:1", "c:1"}}, func(_, _ []string) {})
	s.Watcher = Watch(t.Context(), tally, home, dial, false)
	s.Add("x:1", "y:1")
	time.Sleep(time.Minute)
	return s
}

func (s *scene) set(members map[string]conduct) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members = members
}

// anyMember takes them in turn.
func (s *scene) anyMember() string {
	for i := range int64(3) {
		addr := []string{"a:1", "b:1", "c:1"}[(s.tunnels.Load()+i)%3]
		if _, isUp := s.reach(addr, true); isUp {
			return addr
		}
	}
	return ""
}

func (s *scene) reach(addr string, byTunnel bool) (conduct, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	member, isUp := s.members[addr]
	return member, isUp && (byTunnel || !member.onlyByTunnel)
}

func (s *scene) dial(ctx context.Context, addr string, byTunnel bool) (net.Conn, error) {
	first, isUp := s.reach(addr, byTunnel)
	if !isUp {
		return nil, net.ErrClosed
	}
	pair := selfSigned("member", cmp.Or(first.name, addr))
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		server := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{pair}})
		for in := bufio.NewReader(server); ; {
			request, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			if request.FormValue("known") != "" && !sleep(s.life, LongPollTime) {
				return
			}
			member, isUp := s.reach(addr, byTunnel)
			if !isUp || member.name != first.name {
				return
			}
			status, body := s.answer(member, pair.Leaf, request.FormValue("nonce"))
			fmt.Fprintf(server, "HTTP/1.1 %s\r\nContent-Length: %d\r\n\r\n%s",
				status, len(body), body)
		}
	}()
	conn := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	return conn, conn.HandshakeContext(ctx)
}

func (s *scene) answer(member conduct, cert *x509.Certificate, nonce string) (string, []byte) {
	if member.refuses {
		return "403 Forbidden", nil
	}
	cluster := uint64(1)
	if member.isForeign {
		cluster = 2
	}
	answer := Answer{Version: "1", Cluster: cluster}
	if nonce != "" {
		s.asked.Add(1)
		s.mu.Lock()
		if s.firstNonce == "" {
			s.firstNonce = nonce
		}
		if member.replays {
			nonce = s.firstNonce
		}
		s.mu.Unlock()
	}
	if nonce != "" && (member.isEndorsed || member.replays) {
		text := Endorsement(nonce, cert.SerialNumber.Text(16), cluster)
		signed := statement.Signed{Statement: text, Chain: s.node.Certificate}
		signed.Signature = ed25519.Sign(s.node.PrivateKey.(ed25519.PrivateKey), signed.Text())
		answer.Endorsement, _ = asn1.Marshal(signed)
	}
	body, _ := json.Marshal(answer)
	return "200 OK", body
}

func TestASecondWordLapsesWhenOnlyAThiefIsLeft(t *testing.T) {
	for name, left := range map[string]map[string]conduct{
		"nobody":           {},
		"alone":            {"a:1": {}},
		"behind a relay":   {"a:1": {onlyByTunnel: true}},
		"beside a refusal": {"a:1": {}, "b:1": {refuses: true}},
		"at all addresses": {"a:1": {}, "b:1": {name: "a:1"}, "c:1": {name: "a:1"}},
		"replaying":        {"a:1": {replays: true}},
		"with another cluster": {
			"a:1": {}, "x:1": {isForeign: true, isEndorsed: true}, "y:1": {isForeign: true},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.set(map[string]conduct{"a:1": {isEndorsed: true}})
			time.Sleep(WordLifetime)
			s.set(left)
			time.Sleep(WordLifetime)
			synctest.Wait()
			if err := s.CheckSecond(); !errors.Is(err, ErrLapsed) || s.lapses.Load() != 1 {
				t.Errorf("%s: after %d lapses, the error is %v", name, s.lapses.Load(), err)
			}
			time.Sleep(WordLifetime)
			if !s.HasLapsed() {
				t.Errorf("%s: the word has been renewed", name)
			}
		})
	}
}

func TestASecondWordIsRenewedThroughOrdinaryFaults(t *testing.T) {
	for name, fault := range map[string]struct {
		left map[string]conduct
		// These are the most endorsements and tunnels in an hour.
		asked, tunnels int64
	}{
		"a dead member":    {map[string]conduct{"a:1": {}, "b:1": {}}, 0, 0},
		"replaced members": {map[string]conduct{"x:1": {}, "y:1": {}}, 0, 1},
		"one member":       {map[string]conduct{"a:1": {isEndorsed: true}}, 50, 80},
		"only a relay": {
			map[string]conduct{"a:1": {isEndorsed: true, onlyByTunnel: true}}, 50, 80,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.asked.Store(0)
			s.set(fault.left)
			time.Sleep(time.Hour)
			asked := s.asked.Load()
			tunnels := s.tunnels.Load()
			if s.lapses.Load() > 0 || asked > fault.asked || tunnels > fault.tunnels {
				t.Errorf("%s: %d lapses, %d endorsements and %d tunnels in an hour",
					name, s.lapses.Load(), asked, tunnels)
			}
		})
	}
}

func TestALapsedWordIsRenewedSoonAfterAnOutage(t *testing.T) {
	for name, back := range map[string]map[string]conduct{
		"two members":  {"a:1": {}, "b:1": {}},
		"one member":   {"a:1": {isEndorsed: true}},
		"only a relay": {"a:1": {isEndorsed: true, onlyByTunnel: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			s.set(nil)
			time.Sleep(time.Hour)
			if tunnels := s.tunnels.Load(); tunnels > 400 || !s.HasLapsed() {
				t.Errorf("%s: %d tunnels in an hour, and the error %v",
					name, tunnels, s.CheckSecond())
			}
			s.set(back)
			briefly, cancel := context.WithTimeout(t.Context(), 3*retryPause/2)
			defer cancel()
			if err := s.AwaitRenewal(briefly); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
