package contact

// A gateway that has a disk keeps its tickets and its X25519 key there, and then starts without a
// handshake. The file is sealed under a key that is derived from the certificate's private key. So
// a copy is useless without that, and a file that is damaged, planted or another's fails to open.
//
// Gateways may share that private key, and a thief may have it and the file. So a ticket is in the
// file only if its frontend has signed a key to bind it to, and is then only ever used bound
// (fastlane.Ticket.Bind). No answer from the network can change that: a frontend that refuses a
// bound ticket is asked for a new one, over TLS.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/client/reread"
)

// File is where one gateway's tickets are saved. A nil File saves nothing.
type File struct {
	path string
	aead cipher.AEAD
	// leaf is the certificate with which the gateway has started.
	leaf   []byte
	loaded savedState
	// unsaved is the key to which the tickets are bound. Each start draws its own.
	unsaved *ecdh.PrivateKey

	mu sync.Mutex
	// written is what the file was last given, before sealing.
	written []byte
}

type savedState struct {
	Key     []byte                 `json:"key"`
	Tickets map[string]savedTicket `json:"tickets"`
}

type savedTicket struct {
	Chain    [][]byte  `json:"chain"`
	Contents Contents  `json:"contents"`
	EndsAt   time.Time `json:"ends_at"`
}

// OpenFile reads what a gateway with this certificate and these seeds has saved in dir. It returns
// nil if the private key cannot be read out, as in a hardware module, or if the disk hangs.
func OpenFile(dir string, config *tls.Config, seeds []string) *File {
	opened := make(chan *File, 1)
	go func() {
		f, _ := newFile(dir, config, seeds)
		if f != nil {
			f.loaded, _ = f.load() // Without it, the gateway only starts more slowly.
		}
		opened <- f
	}()
	select {
	case f := <-opened:
		return f
	case <-time.After(reread.Patience):
		return nil
	}
}

// OwnCertificate returns the one that config would show to a server.
func OwnCertificate(config *tls.Config) (*tls.Certificate, error) {
	own, err := ownCertificate(config, &tls.CertificateRequestInfo{
		Version: tls.VersionTLS13,
		SignatureSchemes: []tls.SignatureScheme{
			tls.ECDSAWithP256AndSHA256, tls.ECDSAWithP384AndSHA384, tls.ECDSAWithP521AndSHA512,
			tls.Ed25519, tls.PSSWithSHA256,
		},
	})
	if err != nil || own == nil || len(own.Certificate) == 0 {
		return nil, errors.Join(err, errors.New("the gateway has no certificate"))
	}
	return own, nil
}

func newFile(dir string, config *tls.Config, seeds []string) (*File, error) {
	own, err := OwnCertificate(config)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, private, own.Certificate[0], "Meridian saved tickets", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(own.Certificate[0])
	if err != nil {
		return nil, err
	}
	// Gateways of other names or clusters may share the directory, and a renewal leaves no litter.
	seeds = slices.Sorted(slices.Values(seeds))
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q", holder.Of(leaf), seeds))
	f := &File{path: filepath.Join(dir, fmt.Sprintf("tickets-%x", name[:8])), leaf: leaf.Raw}
	f.unsaved, err = ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	f.aead, err = cipher.NewGCMWithRandomNonce(block)
	return f, err
}

func (f *File) load() (savedState, error) {
	file, err := os.Open(f.path)
	if err != nil {
		return savedState{}, err
	}
	defer file.Close()
	sealed, err := io.ReadAll(io.LimitReader(file, admission.MaxAnswer))
	if err != nil {
		return savedState{}, err
	}
	f.written, err = f.aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return savedState{}, err
	}
	var state savedState
	if err := json.Unmarshal(f.written, &state); err != nil {
		return savedState{}, err
	}
	return state, nil
}

// Key returns the saved X25519 key, or nil. The saved keys for proofs go with it.
func (f *File) Key() []byte {
	if f == nil {
		return nil
	}
	return f.loaded.Key
}

// bind binds a ticket if it will be saved. Any other is known only to this process and its
// frontend, which is then spared the exchange.
func (f *File) bind(
	ticket fastlane.Ticket, c Contents, frontend *x509.Certificate,
) (fastlane.Ticket, error) {
	if f == nil || !c.isBindable() {
		return ticket, nil
	}
	issuerKey, err := admission.CheckIssuerKey(c.IssuerKey, frontend)
	if err != nil {
		return fastlane.Ticket{}, err
	}
	return ticket.Bind(f.unsaved, issuerKey)
}

// tickets hands over those that have not ended, and can be bound.
func (f *File) tickets() map[string]savedTicket {
	if f == nil {
		return nil
	}
	tickets := f.loaded.Tickets
	f.loaded.Tickets = nil
	for addr, t := range tickets {
		if time.Now().After(t.EndsAt) || !t.Contents.isBindable() {
			delete(tickets, addr)
		}
	}
	return tickets
}

// save writes the Wallet's file, if that has changed. It stops once the gateway has another
// certificate: the old one may have been stolen with the file, so the X25519 key must not outlast
// the next start.
func (w *Wallet) save(own *tls.Certificate) {
	f := w.file
	if f == nil || len(own.Certificate) == 0 || !bytes.Equal(own.Certificate[0], f.leaf) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	state := savedState{Key: w.config.Key.Bytes(), Tickets: map[string]savedTicket{}}
	w.mu.Lock()
	for addr, e := range w.entries {
		if e.chain != nil && e.contents.isBindable() {
			state.Tickets[addr] = savedTicket{e.chain, e.contents, e.endsAt}
		}
	}
	w.mu.Unlock()
	encoded, err := json.Marshal(state)
	if err != nil || len(state.Tickets) == 0 || bytes.Equal(encoded, f.written) {
		return
	}
	if replace(f.path, f.aead.Seal(nil, nil, encoded, nil)) == nil {
		f.written = encoded
	}
}

// replace makes a file that only its owner can read. It does not sync, since a file that a power
// cut has damaged costs only time.
func replace(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
