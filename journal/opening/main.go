// Command opening compares a resumed QUIC connection with a session that a ticket opens. It starts
// itself as the server, and prints what that process spends. See journal/new-frames.md.
package main

import (
	"bufio"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/big"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	sessions  = 4000
	exchanges = 20
	callers   = 32
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func cpu() time.Duration {
	var r syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &r)
	return time.Duration(r.Utime.Nano() + r.Stime.Nano())
}

// identity is the same in both processes, and is its own authority.
func identity() (*ecdsa.PrivateKey, *tls.Config) {
	seed := sha256.Sum256([]byte("opening"))
	key := must(ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:]))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"x"},
		NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	pool := x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	return key, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAnyClientCert,
		ServerName: "x", NextProtos: []string{"x"}, InsecureSkipVerify: true,
		CurvePreferences: []tls.CurveID{tls.CurveP256},
	}
}

var quicConfig = &quic.Config{EnableDatagrams: true, MaxIdleTimeout: time.Hour, DisablePathMTUDiscovery: true}

func gcm(key []byte) cipher.AEAD { return must(cipher.NewGCM(must(aes.NewCipher(key)))) }

func keys(secret, nonces []byte) (in, out cipher.AEAD) {
	k := must(hkdf.Key(sha256.New, secret, nonces, "session", 64))
	return gcm(k[:16]), gcm(k[16:32])
}

func listen() *net.UDPConn {
	return must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
}

func serveQUIC(socket *net.UDPConn) {
	_, config := identity()
	listener := must(quic.ListenEarly(socket, config, quicConfig))
	for {
		conn := must(listener.Accept(context.Background()))
		go func() {
			for {
				b, err := conn.ReceiveDatagram(context.Background())
				if err != nil {
					return
				}
				conn.SendDatagram(append(b, b...))
			}
		}()
	}
}

// The first byte of a datagram is 0 for an opening and 1 for an exchange.
func serveTickets(socket *net.UDPConn) {
	vault := gcm(make([]byte, 16))
	var slots [][2]cipher.AEAD
	b, reply := make([]byte, 1500), make([]byte, 1500)
	for {
		n, from, _ := socket.ReadFromUDPAddrPort(b)
		if b[0] == 0 {
			ticket := must(vault.Open(nil, b[17:29], b[29:n-16], nil))
			opening := gcm(must(hkdf.Key(sha256.New, ticket[:32], b[1:17], "open", 16)))
			must(opening.Open(nil, make([]byte, 12), b[n-16:n], b[:n-16]))
			rand.Read(reply[4:20])
			binary.LittleEndian.PutUint32(reply, uint32(len(slots)))
			in, out := keys(ticket[:32], append(b[1:17:17], reply[4:20]...))
			slots = append(slots, [2]cipher.AEAD{in, out})
			socket.WriteToUDPAddrPort(out.Seal(reply[:20], make([]byte, 12), make([]byte, 24), nil), from)
			continue
		}
		slot := slots[binary.LittleEndian.Uint32(b[1:])]
		must(slot[0].Open(b[13:13], b[1:13], b[13:n], nil))
		socket.WriteToUDPAddrPort(slot[1].Seal(reply[:0], b[1:13], b[:16], nil), from)
	}
}

func serve(design string) {
	socket := listen()
	go map[string]func(*net.UDPConn){"quic": serveQUIC, "tickets": serveTickets}[design](socket)
	fmt.Println(socket.LocalAddr())
	last := cpu()
	for in := bufio.NewScanner(os.Stdin); in.Scan(); last = cpu() {
		spent := cpu() - last
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		fmt.Println(spent.Nanoseconds(), m.HeapAlloc+m.StackInuse, runtime.NumGoroutine())
	}
}

// An opener opens a session, and returns the function that makes one exchange on it.
type opener func() (exchange func())

func quicOpener(addr *net.UDPAddr) opener {
	_, config := identity()
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	transport := &quic.Transport{Conn: listen()}
	open := func(mustResume bool) func() {
		conn := must(transport.Dial(context.Background(), addr, config, quicConfig))
		if mustResume && !conn.ConnectionState().TLS.DidResume {
			panic("not resumed")
		}
		return func() {
			conn.SendDatagram(make([]byte, 8))
			must(conn.ReceiveDatagram(context.Background()))
		}
	}
	open(false)()
	time.Sleep(20 * time.Millisecond)
	return func() func() { return open(true) }
}

func ticketOpener(addr *net.UDPAddr) opener {
	socket := must(net.DialUDP("udp4", nil, addr))
	contents := make([]byte, 96)
	ticket := gcm(make([]byte, 16)).Seal(make([]byte, 12), make([]byte, 12), contents, nil)
	reply := make([]byte, 1500)
	return func() func() {
		b := append(make([]byte, 17), ticket...)
		rand.Read(b[1:17])
		opening := gcm(must(hkdf.Key(sha256.New, contents[:32], b[1:17], "open", 16)))
		socket.Write(append(b, opening.Seal(nil, make([]byte, 12), nil, b)...))
		must(socket.Read(reply))
		out, in := keys(contents[:32], append(b[1:17:17], reply[4:20]...))
		header := append(append([]byte{1}, reply[:4]...), make([]byte, 8)...)
		return func() {
			header[12]++
			socket.Write(out.Seal(header[:13:13], header[1:], make([]byte, 8), nil))
			must(in.Open(nil, header[1:], reply[:must(socket.Read(reply))], nil))
		}
	}
}

func measure(design string, newOpener func(*net.UDPAddr) opener) {
	server := exec.Command(os.Args[0], design)
	server.Stderr = os.Stderr
	ask, said := must(server.StdinPipe()), bufio.NewReader(must(server.StdoutPipe()))
	must(0, server.Start())
	defer server.Wait()
	defer ask.Close()
	var addr string
	must(fmt.Fscanln(said, &addr))
	var openers [callers]opener
	for i := range openers {
		openers[i] = newOpener(must(net.ResolveUDPAddr("udp4", addr)))
	}
	phase := func(work func(caller int)) (micros float64, bytes, goroutines int) {
		var wg sync.WaitGroup
		for caller := range callers {
			wg.Go(func() { work(caller) })
		}
		wg.Wait()
		fmt.Fprintln(ask)
		must(fmt.Fscanln(said, &micros, &bytes, &goroutines))
		return micros / 1000, bytes, goroutines
	}
	_, before, _ := phase(func(int) {})
	var open [callers][]func()
	opening, _, _ := phase(func(c int) {
		for range sessions / callers {
			open[c] = append(open[c], openers[c]())
		}
	})
	exchanging, after, goroutines := phase(func(c int) {
		for range exchanges {
			for _, exchange := range open[c] {
				exchange()
			}
		}
	})
	fmt.Printf("%-8s %6.1f µs to open, %5.1f µs an exchange, %6d bytes a session, %d goroutines\n",
		design, opening/sessions, exchanging/sessions/exchanges, (after-before)/sessions, goroutines)
}

// measureIssuing times the public-key steps of giving a ticket to a gateway behind a relay.
func measureIssuing() {
	key, _ := identity()
	digest := make([]byte, 32)
	signature := must(ecdsa.SignASN1(rand.Reader, key, digest))
	steps := map[string]func(){
		"sign":   func() { ecdsa.SignASN1(rand.Reader, key, digest) },
		"verify": func() { ecdsa.VerifyASN1(&key.PublicKey, digest, signature) },
	}
	for name, kem := range map[string]hpke.KEM{"P-256": hpke.DHKEM(ecdh.P256()),
		"X25519": hpke.DHKEM(ecdh.X25519()), "ML-KEM and X25519": hpke.MLKEM768X25519()} {
		public := must(kem.GenerateKey()).PublicKey()
		steps["seal with "+name] = func() { hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES128GCM(), nil, digest) }
	}
	for name, step := range steps {
		began := cpu()
		for range 1000 {
			step()
		}
		fmt.Printf("%s: %d µs; ", name, (cpu()-began).Microseconds()/1000)
	}
	fmt.Println()
}

func main() {
	if len(os.Args) > 1 {
		serve(os.Args[1])
		return
	}
	for range 3 {
		measure("quic", quicOpener)
		measure("tickets", ticketOpener)
		measureIssuing()
	}
}
