package port

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// serve opens a port that tells each caller who it is, over HTTP and after "WHO?", and has gRPC
// health.
func serve(t testing.TB, id *trust.Identity, adjust ...func(*Port)) (*Port, string) {
	p, err := Listen("127.0.0.1:0", id)
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range adjust {
		f(p)
	}
	rpc := NewGRPCServer(id)
	grpc_health_v1.RegisterHealthServer(rpc, health.NewServer())
	go rpc.Serve(p.GRPC())
	go NewHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, trust.CallerFrom(r.Context()))
	})).Serve(p.HTTP())
	who := p.Magic("WHO?")
	go func() {
		for conn, err := who.Accept(); err == nil; conn, err = who.Accept() {
			fmt.Fprintln(conn, strings.ReplaceAll(trust.CallerOf(conn).String(), " ", "/"))
			go func() { io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()
	go p.Serve()
	t.Cleanup(func() { p.Close(); rpc.Stop() })
	return p, p.Addr().String()
}

func askWho(t testing.TB, id *trust.Identity, addr string) (net.Conn, string, error) {
	conn, err := Dialer{Machine: machine.Real(), Identity: id}.Dial(t.Context(), addr)
	if err != nil {
		return nil, "", err
	}
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, "WHO?")
	var who string
	_, err = fmt.Fscanln(conn, &who)
	return conn, who, err
}

func get(transport *http.Transport, url string) (string, error) {
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func checkHealth(ctx context.Context, conn *grpc.ClientConn, err error) error {
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return err
}

func TestEveryProtocolSharesThePort(t *testing.T) {
	ca := trusttest.New(t)
	for want, ids := range map[string][2]*trust.Identity{
		"anonymous":  {},
		"gateway g1": {ca.Identity(trust.Member, "a"), ca.Identity(trust.Gateway, "g1")},
	} {
		_, addr := serve(t, ids[0])
		dialer := Dialer{Machine: machine.Real(), Identity: ids[1]}
		if _, who, err := askWho(t, ids[1], addr); who != strings.ReplaceAll(want, " ", "/") {
			t.Errorf("magic: got %q, %v; want %s", who, err, want)
		}
		if who, err := get(dialer.HTTP(), "http://"+addr); who != want {
			t.Errorf("HTTP: got %q, %v; want %s", who, err, want)
		}
		conn, err := dialer.GRPC(addr)
		if err := checkHealth(t.Context(), conn, err); err != nil {
			t.Errorf("gRPC as %s: %v", want, err)
		}
	}
}

func TestStockClientsNegotiateTheirOwnProtocol(t *testing.T) {
	ca := trusttest.New(t)
	_, addr := serve(t, ca.Identity(trust.Member, "a"))
	admin := ca.Identity(trust.Admin, "ann")

	browser := &http.Transport{TLSClientConfig: admin.ClientTLS(), ForceAttemptHTTP2: true}
	if who, err := get(browser, "https://"+addr); who != "admin ann" {
		t.Errorf("a client that offers HTTP/2 got %q, %v", who, err)
	}
	// TiDB offers the second, even for gRPC.
	for _, offered := range [][]string{nil, {"h2", "http/1.1"}} {
		config := admin.ClientTLS()
		config.NextProtos = offered
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(credentials.NewTLS(config)))
		if err := checkHealth(t.Context(), conn, err); err != nil {
			t.Errorf("gRPC offering %v: %v", offered, err)
		}
	}
}

func TestMismatchesAreExplained(t *testing.T) {
	ca := trusttest.New(t)
	other := trusttest.New(t)
	gateway := ca.Identity(trust.Gateway, "g")
	_, plain := serve(t, nil)
	_, secure := serve(t, ca.Identity(trust.Store, "s"))
	for _, c := range []struct {
		dialer     Dialer
		addr, want string
	}{
		{Dialer{Identity: gateway}, plain, "does not use TLS"},
		{Dialer{Identity: other.Identity(trust.Admin, "x")}, secure, "another authority"},
		{
			Dialer{Identity: gateway},
			strings.Replace(secure, "127.0.0.1", "localhost", 1),
			"--host localhost",
		},
		{
			Dialer{Identity: gateway, Expect: []trust.Role{trust.Member}},
			secure,
			"belongs to store s",
		},
	} {
		c.dialer.Machine = machine.Real()
		_, err := c.dialer.Dial(t.Context(), c.addr)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
	if body, err := get(&http.Transport{}, "http://"+secure); !strings.Contains(body, WantsTLS) {
		t.Errorf("plaintext got %q, %v", body, err)
	}
}

func TestStrangersAreTurnedAway(t *testing.T) {
	ca := trusttest.New(t)
	_, addr := serve(t, ca.Identity(trust.Member, "a"))
	for name, certificate := range map[string]func(
		*tls.CertificateRequestInfo,
	) (*tls.Certificate, error){
		"no certificate": nil,
		"another authority": trusttest.New(t).Identity(trust.Admin, "x").ClientTLS().
			GetClientCertificate,
	} {
		config := ca.Identity(trust.Admin, "ann").ClientTLS()
		config.GetClientCertificate = certificate
		if body, err := get(&http.Transport{TLSClientConfig: config}, "https://"+addr); err == nil {
			t.Errorf("%s was answered: %q", name, body)
		}
	}
}

func TestAtTheBoundASilentConnectionMakesRoom(t *testing.T) {
	_, addr := serve(t, nil, func(p *Port) { p.conns.limit = 2 })
	silent, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	var first net.Conn
	for range 2 {
		first, _, err = askWho(t, nil, addr)
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := silent.Read(make([]byte, 1)); err == nil {
		t.Error("the silent connection was answered")
	}
	if _, _, err := askWho(t, nil, addr); err == nil {
		t.Error("a third connection was served")
	}
	first.Close()
	for err = errors.New("full"); err != nil; { // Until the server has seen the close.
		_, _, err = askWho(t, nil, addr)
	}
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	p, addr := serve(t, nil)
	conn, _, err := askWho(t, nil, addr)
	if err != nil {
		t.Fatal(err)
	}
	open := func() int {
		p.conns.mu.Lock()
		defer p.conns.mu.Unlock()
		return len(p.conns.open)
	}
	p.conns.closeIdleFor(maxIdle)
	if open() != 1 {
		t.Fatal("a connection in use was closed")
	}
	for open() > 0 {
		p.conns.closeIdleFor(1)
	}
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("got %v, want EOF", err)
	}
}

// A child process has such a copy between its fork and its exec.
func TestAClosedPortIsFreeThoughItsSocketWasCopied(t *testing.T) {
	p, addr := serve(t, nil)
	copied, err := p.tcp.File()
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	p.Close()
	again, err := Listen(addr, nil)
	if err != nil {
		t.Fatal(err)
	}
	again.Close()
}

func FuzzGarbageCostsOnlyItsConnection(f *testing.F) {
	for _, seed := range []string{
		"", "\x00", "garbage", "PRI * HTTP/9", "GET \x00\r\n\r\n", "\x16\x03\x01\xff\xff",
	} {
		f.Add([]byte(seed))
	}
	ca := trusttest.New(f)
	gateway := ca.Identity(trust.Gateway, "g")
	_, plain := serve(f, nil)
	_, secure := serve(f, ca.Identity(trust.Member, "a"))
	f.Fuzz(func(t *testing.T, garbage []byte) {
		for addr, id := range map[string]*trust.Identity{plain: nil, secure: gateway} {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				t.Fatal(err)
			}
			conn.Write(garbage)
			conn.(*net.TCPConn).CloseWrite()
			io.Copy(io.Discard, conn)
			conn.Close()
			if _, _, err := askWho(t, id, addr); err != nil {
				t.Fatal(err)
			}
		}
	})
}
