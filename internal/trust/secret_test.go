package trust

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"
)

func TestASecretGoesWithBothTheKeyAndTheCertificate(t *testing.T) {
	derive := func(key, cert byte) [32]byte {
		seed := make([]byte, ed25519.SeedSize)
		seed[0] = key
		secret, err := secretOf(tls.Certificate{
			PrivateKey: ed25519.NewKeyFromSeed(seed), Leaf: &x509.Certificate{Raw: []byte{cert}},
		}, nil, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		return secret.Bytes
	}
	own := derive(1, 1)
	if own != derive(1, 1) || own == derive(1, 2) {
		t.Error("a restart changes the secret, or a renewal does not")
	}
	if own == derive(2, 1) {
		t.Error("the secret can be had without the private key")
	}
}

func TestTheKeyForTicketsGoesWithTheAuthoritiesToo(t *testing.T) {
	derive := func(key byte, authorities string) [32]byte {
		seed := make([]byte, ed25519.SeedSize)
		seed[0] = key
		cert := tls.Certificate{Leaf: new(x509.Certificate)}
		cert.PrivateKey = ed25519.NewKeyFromSeed(seed)
		secret, err := secretOf(cert, []byte(authorities), time.Time{})
		if err != nil || secret.ForTickets == secret.Bytes {
			t.Fatal("it has no key of its own:", err)
		}
		return secret.ForTickets
	}
	own := derive(1, "a")
	if own != derive(1, "a") || own == derive(2, "a") || own == derive(1, "b") {
		t.Error("a restart changes the key, or another private key or authority does not")
	}
}
