package reread

import (
	"bytes"
	"crypto/tls"
	"os"
)

// PEM reads a file of certificates or keys, and drops the byte order marks that some editors add.
// Package pem would pass over the block behind such a mark without an error.
func PEM(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.ReplaceAll(content, []byte("\ufeff"), nil), err
}

// KeyPair is [tls.LoadX509KeyPair], but reads its files with [PEM].
func KeyPair(certPath, keyPath string) (tls.Certificate, error) {
	cert, err := PEM(certPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := PEM(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
