package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net"
	"sync"
	"testing"
	"time"
)

// forgedChain is a certificate that no authority has signed, followed by 100 invented authorities
// of one name. If that is "issuer", a server tries the key of each of them.
func forgedChain(authorityName string) tls.Certificate {
	newKey := func(curve elliptic.Curve) *ecdsa.PrivateKey {
		return must(ecdsa.GenerateKey(curve, rand.Reader))
	}
	template := func(name string, isCA bool) *x509.Certificate {
		return &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
			IsCA: isCA, BasicConstraintsValid: isCA, SubjectKeyId: []byte(name),
		}
	}
	issuer := template("issuer", true)
	own := newKey(elliptic.P256())
	leaf := must(x509.CreateCertificate(
		rand.Reader, template("nobody", false), issuer, own.Public(), newKey(elliptic.P521())))
	chain := tls.Certificate{Certificate: [][]byte{leaf}, PrivateKey: own}
	for range 100 {
		chain.Certificate = append(chain.Certificate, must(x509.CreateCertificate(rand.Reader,
			template(authorityName, true), template("root", true),
			newKey(elliptic.P521()).Public(), own)))
	}
	return chain
}

// allocationsToRefuse counts the allocations of a handshake in which a caller shows this chain.
func allocationsToRefuse(t *testing.T, server *Identity, chain tls.Certificate) float64 {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	caller := &tls.Config{
		InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &chain, nil
		},
	}
	return testing.AllocsPerRun(3, func() {
		var calling sync.WaitGroup
		defer calling.Wait()
		calling.Go(func() {
			if conn, err := tls.Dial("tcp", listener.Addr().String(), caller); err == nil {
				conn.Close()
			}
		})
		conn := must(listener.Accept())
		defer conn.Close()
		if tls.Server(conn, server.ServerTLS()).Handshake() == nil {
			t.Error("a forged chain was accepted")
		}
	})
}

// Handshakes take turns at the processors, and members allow an attempt to connect one second. So
// what a handshake can be made to cost decides how few of them a second keep members apart.
//
// One check of a P-521 signature costs more than a whole handshake. The library does not count its
// checks, but each makes the same number of allocations. So the test compares two chains that
// differ only in whether their authorities have the issuer's name.
func TestAForgedChainCostsAMemberLittleMoreThanAHandshake(t *testing.T) {
	const allowedChecks = 10
	ca := must(NewAuthority(t.TempDir()))
	server := must(Load(issue(t, ca, t.TempDir(), Caller{Member, "a"}, time.Hour)))
	chain := forgedChain("issuer")
	leaf := must(x509.ParseCertificate(chain.Certificate[0]))
	authority := must(x509.ParseCertificate(chain.Certificate[1]))
	perCheck := testing.AllocsPerRun(3, func() { _ = leaf.CheckSignatureFrom(authority) })
	extra := allocationsToRefuse(t, server, chain) -
		allocationsToRefuse(t, server, forgedChain("others"))
	if checks := extra / perCheck; checks > allowedChecks {
		t.Errorf("a caller without a certificate made the server check about %.0f signatures",
			checks)
	}
}
