package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func TestAGatewaysRenewalCountsAtOnceBesideOtherHandshakes(t *testing.T) {
	dir := t.TempDir()
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	write := func(name, kind string, der []byte, err error) {
		encoded := pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), encoded, 0o600))
		if err != nil {
			t.Fatal(err)
		}
	}
	expiry := time.Now().Add(time.Hour)
	ca := &x509.Certificate{NotAfter: expiry, IsCA: true, BasicConstraintsValid: true}
	ca.Subject.CommonName = "authority"
	issue := func(serial int64) {
		leaf := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: expiry}
		der, err := x509.CreateCertificate(rand.Reader, leaf, ca, public, private)
		write("tls.crt", "CERTIFICATE", der, err)
	}
	der, err := x509.CreateCertificate(rand.Reader, ca, ca, public, private)
	write("ca.crt", "CERTIFICATE", der, err)
	der, err = x509.MarshalPKCS8PrivateKey(private)
	write("tls.key", "PRIVATE KEY", der, err)
	issue(1)
	c, err := LoadCertificates(dir)
	if err != nil {
		t.Fatal(err)
	}
	c.patience = time.Hour // A crowded machine must not pass for a hung disk.

	ctx, cancel := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer others.Wait()
	defer cancel()
	for range 3 {
		others.Go(func() {
			for ctx.Err() == nil {
				c.latestPair()
			}
		})
	}
	for serial := int64(2); serial < 100; serial++ {
		issue(serial)
		if shown := c.latestPair().Leaf.SerialNumber; shown.Int64() != serial {
			t.Fatalf("certificate %v is shown after %d was written", shown, serial)
		}
	}
}
