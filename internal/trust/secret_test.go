package trust

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"testing"
)

func TestASecretGoesWithBothTheKeyAndTheCertificate(t *testing.T) {
	derive := func(key, cert byte) [32]byte {
		seed := make([]byte, ed25519.SeedSize)
		seed[0] = key
		secret, err := secretOf(tls.Certificate{
			PrivateKey: ed25519.NewKeyFromSeed(seed), Leaf: &x509.Certificate{Raw: []byte{cert}},
		})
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
