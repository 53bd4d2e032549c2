package contactdesk

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
)

// isPosedWith says whether a thief that has a secret can answer a ticket's Open as its frontend.
// It follows docs/fast-lane.md.
func isPosedWith(secret [32]byte, held *fastlane.HeldTicket) bool {
	opening := fastlane.NewOpening(held.Ticket, 0)
	open, _ := fastlane.Parse(opening.Datagram())
	le := binary.LittleEndian
	own := fastlane.NewNonce()
	info := string(le.AppendUint64([]byte("meridian session 1"), 1))
	keys := must(hkdf.Key(sha256.New, secret[:], slices.Concat(open.Body[:16], own[:]), info, 64))
	header := le.AppendUint64(le.AppendUint64([]byte{2, byte(fastlane.Opened)}, 1), open.Session)
	nonce := slices.Concat([]byte{header[1], 0, 0, 0}, header[10:])
	gcm := must(cipher.NewGCM(must(aes.NewCipher(keys[16:32]))))
	sealed := gcm.Seal(slices.Concat(header, own[:]), nonce, make([]byte, 24), header)
	opened, _ := fastlane.Parse(sealed)
	_, _, isPosed := opening.Finish(opened)
	return isPosed
}

// opensAtIssuer says whether the world's frontends can answer a ticket's Open.
func opensAtIssuer(held *fastlane.HeldTicket) bool {
	opening := fastlane.NewOpening(held.Ticket, 0)
	open, _ := fastlane.Parse(opening.Datagram())
	request := must(fastlane.NewIssuer([32]byte{}, 1).ReadOpen(open, time.Now()))
	_, answer := request.Accept(new(fastlane.Packet), 1, fastlane.NewNonce(), fastlane.Terms{})
	opened, _ := fastlane.Parse(answer)
	_, _, hasOpened := opening.Finish(opened)
	return hasOpened
}

// stateFile is a gateway's file of tickets, in the hands of one who has its key.
type stateFile struct {
	path string
	aead cipher.AEAD
}

func stateIn(dir string, id *trust.Identity) stateFile {
	own := id.KeyPair()
	private := must(x509.MarshalPKCS8PrivateKey(own.PrivateKey))
	key := must(hkdf.Key(sha256.New, private, own.Certificate[0], "Meridian saved tickets", 32))
	path := must(filepath.Glob(filepath.Join(dir, "tickets-*")))[0]
	return stateFile{path, must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))}
}

func (f stateFile) read() []byte {
	return must(f.aead.Open(nil, nil, must(os.ReadFile(f.path)), nil))
}

// sendAsIssuerKey has a server's admissions carry that statement. Release 0.3.0's have none.
func (s *server) sendAsIssuerKey(statement []byte) {
	ticket, own, _ := s.Issue(nil, time.Time{})
	must(s.keysFor(own, ticket.IssuerKey)).issuerKey = statement
}

func TestAStateDirectoryLetsNobodyPoseAsAFrontend(t *testing.T) {
	inWorld(t, func(w *world) {
		unsaved, _ := w.gateway(nil, "").await("a:1")
		if !isPosedWith(unsaved.Ticket.Secret, unsaved) {
			w.t.Fatal("the thief fails even against a ticket that is not bound")
		}
		id := w.identity(trust.Gateway, "g", year)
		dir := w.t.TempDir()
		first, _ := w.gateway(id, dir).await("a:1")
		time.Sleep(time.Minute)
		w.block("a:1", refusal)
		restarted, _ := w.gateway(id, dir).For("a:1")
		stolen, _ := w.gateway(id, dir).For("a:1")
		keyIn := func(held *fastlane.HeldTicket) []byte {
			open, _ := fastlane.Parse(fastlane.NewOpening(held.Ticket, 0).Datagram())
			return fastlane.BlobIn(open)
		}
		for _, held := range []*fastlane.HeldTicket{first, restarted} {
			if isPosedWith(stolen.Ticket.Secret, held) || bytes.Equal(keyIn(held), keyIn(stolen)) {
				w.t.Error("the directory's thief can pose as a member")
			}
			if !opensAtIssuer(held) {
				w.t.Error("the member cannot answer")
			}
		}
	})
}

func TestATicketThatIsNotBoundIsNeverSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		id := w.identity(trust.Gateway, "g", year)
		dir := w.t.TempDir()
		a := w.at["a:1"]
		a.sendAsIssuerKey(nil)
		g := w.gateway(id, dir)
		held, _ := g.await("a:1")
		expectNoPose := func(when string) {
			time.Sleep(time.Minute)
			held, _ = g.For("a:1")
			secret := []byte(base64.StdEncoding.EncodeToString(held.Ticket.Append(nil)))
			isSaved := bytes.Contains(stateIn(dir, id).read(), secret)
			if isSaved && isPosedWith(held.Ticket.Secret, held) {
				w.t.Errorf("%s the directory's thief can pose as a member", when)
			}
		}
		expectNoPose("with an old member,")

		a.signed = nil
		a.version = 2
		g.Heard("a:1", held, a.version, time.Now())
		expectNoPose("after its upgrade,")

		a.sendAsIssuerKey(nil)
		g.Refused("a:1", held)
		expectNoPose("after its rollback,")
		if !opensAtIssuer(held) {
			w.t.Error("the gateway cannot use a member that was rolled back")
		}
	})
}

func TestAFileOfTheReleaseBeforeBindingHasNoTicket(t *testing.T) {
	inWorld(t, func(w *world) {
		id := w.identity(trust.Gateway, "g", year)
		dir := w.t.TempDir()
		w.gateway(id, dir).await("a:1")
		time.Sleep(time.Minute)
		file := stateIn(dir, id)
		old := bytes.ReplaceAll(file.read(), []byte(`"issuer_key"`), []byte(`"unknown"`))
		must(0, os.WriteFile(file.path, file.aead.Seal(nil, nil, old, nil), 0o600))
		g := w.gateway(id, dir)
		if held, _ := g.For("a:1"); held != nil {
			w.t.Error("a saved ticket that cannot be bound is used")
		}
		if held, _ := g.await("a:1"); held == nil {
			w.t.Error("the gateway gets no other ticket")
		}
	})
}

func TestATicketIsBoundOnlyToAKeyThatItsFrontendHasSigned(t *testing.T) {
	inWorld(t, func(w *world) {
		id := w.identity(trust.Gateway, "g", year)
		w.at["a:1"].sendAsIssuerKey(
			must(admission.SignIssuerKey(id.KeyPair(), bytes.Repeat([]byte{9}, 32))))
		if held, _ := w.gateway(id, w.t.TempDir()).await("a:1"); held != nil {
			w.t.Error("a ticket is bound to a key that a gateway has signed")
		}
	})
}
