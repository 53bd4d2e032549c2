package admission

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/statement"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKey() *ecdh.PrivateKey { return must(ecdh.X25519().GenerateKey(rand.Reader)) }

// authority accepts the certificates that it has issued.
type authority map[string]bool

func (a authority) issueFor(role string, key crypto.Signer) *tls.Certificate {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	template.Subject.OrganizationalUnit = strings.Fields(role)
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	a[string(der)] = true
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

func (a authority) issue(role string) *tls.Certificate {
	return a.issueFor(role, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)))
}

func (a authority) verify(chain [][]byte) (*x509.Certificate, error) {
	if len(chain) == 0 || !a[string(chain[0])] {
		return nil, errors.New("another authority has issued it")
	}
	return x509.ParseCertificate(chain[0])
}

const secret = "a ticket, and a list that names the thief"

// exchange is an honest application, and a member's admission.
type exchange struct {
	ca              authority
	gateway, member *tls.Certificate
	application     Application
	sealer          *Sealer
	admission       []byte
}

func newExchange() *exchange {
	e := &exchange{ca: authority{}}
	e.gateway = e.ca.issue("gateway")
	e.member = e.ca.issue("member")
	e.application = must(Apply(e.gateway, newKey()))
	e.sealer = must(NewSealer(e.member))
	e.admission = e.admit(e.sealer)
	return e
}

func (e *exchange) admit(s *Sealer) []byte {
	return must(s.Admit(must(Check(e.application.Signed, e.ca.verify)), []byte(secret)))
}

func (e *exchange) opens(admission []byte) bool {
	_, _, err := e.application.Open(admission, e.ca.verify)
	return err == nil
}

func TestEveryKindOfKeyAppliesAndAdmits(t *testing.T) {
	_, edwards, _ := ed25519.GenerateKey(rand.Reader)
	for _, key := range []crypto.Signer{
		edwards, must(rsa.GenerateKey(rand.Reader, 2048)),
		must(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)),
	} {
		e := newExchange()
		e.application = must(Apply(e.ca.issueFor("gateway", key), newKey()))
		member := e.ca.issueFor("member", key)
		from, contents, err := e.application.Open(e.admit(must(NewSealer(member))), e.ca.verify)
		isGood := err == nil && bytes.Equal(from.Raw, member.Certificate[0])
		if !isGood || string(contents) != secret {
			t.Errorf("a %T gets %q: %v", key, contents, err)
		}
	}
}

func TestAContactCannotRead(t *testing.T) {
	e := newExchange()
	e.application.key = newKey()
	if e.opens(e.admission) || bytes.Contains(e.admission, []byte(secret)) {
		t.Error("the contact reads the admission")
	}
}

func TestAContactCannotChangeAnAdmission(t *testing.T) {
	e := newExchange()
	for i := range e.admission {
		changed := slices.Clone(e.admission)
		changed[i] ^= 1
		if e.opens(changed) || e.opens(e.admission[:i]) {
			t.Fatalf("a change at byte %d passes", i)
		}
	}
}

func TestAContactCannotReplayAnAdmission(t *testing.T) {
	e := newExchange()
	// Ed25519 signs without randomness, so only the nonce tells two applications apart.
	_, edwards, _ := ed25519.GenerateKey(rand.Reader)
	gateway := e.ca.issueFor("gateway", edwards)
	e.application = must(Apply(gateway, e.application.key))
	earlier := e.admit(e.sealer)
	e.application = must(Apply(gateway, e.application.key))
	if e.opens(earlier) {
		t.Error("an earlier admission passes for a fresh one")
	}
}

func TestARepeatedApplicationRepeatsNoNonce(t *testing.T) {
	e := newExchange()
	if bytes.Equal(e.admit(e.sealer), e.admission) {
		t.Error("two admissions have one key and one nonce")
	}
}

func TestAContactCannotApplyInAnothersName(t *testing.T) {
	e := newExchange()
	forged := must(statement.Parse(e.application.Signed))
	copy(forged.Statement[len(applicationLabel):], newKey().PublicKey().Bytes())
	if _, err := Check(must(asn1.Marshal(forged)), e.ca.verify); err == nil {
		t.Error("the contact has put in its own key")
	}
	stranger := must(Apply(authority{}.issue("gateway"), newKey()))
	if _, err := Check(stranger.Signed, e.ca.verify); err == nil {
		t.Error("a stranger is admitted")
	}
}

func TestNoOtherStatementPassesForAnApplication(t *testing.T) {
	e := newExchange()
	other := must(statement.Sign(e.member, bytes.Repeat([]byte{'x'}, publicSize+nonceSize)))
	if _, err := Check(other, e.ca.verify); err == nil {
		t.Error("a statement of another kind passes")
	}
}

func TestARelayCannotPoseAsAMember(t *testing.T) {
	e := newExchange()
	relay := e.ca.issue("relay")
	posing := *relay
	posing.Certificate = e.member.Certificate
	if e.opens(e.admit(must(NewSealer(&posing)))) {
		t.Error("a relay's signature passes for a member's")
	}
	if e.opens(e.admit(&Sealer{key: newKey(), card: e.sealer.card})) {
		t.Error("a copy of a member's card is enough")
	}
}

// A member's thief could otherwise make one honest answer count for two names.
func TestNobodyCanAdoptAnothersAdmission(t *testing.T) {
	e := newExchange()
	said := must(statement.Parse(e.sealer.card)).Statement
	card := must(statement.Sign(e.ca.issue("member"), said))
	sealed := e.admission[2+len(e.sealer.card):]
	if e.opens(slices.Concat(le.AppendUint16(nil, uint16(len(card))), card, sealed)) {
		t.Error("one member's contents pass for another's")
	}
}

func TestOnlyRolesThatMayAskForTimestampsAreAdmitted(t *testing.T) {
	ca := authority{}
	for role, want := range map[string]bool{
		"gateway": true, "admin": true, "store": true, "relay": true, "member": true,
		"observer": false, "": false, "gateway observer": false,
	} {
		application := must(Apply(ca.issue(role), newKey()))
		if _, err := Check(application.Signed, ca.verify); (err == nil) != want {
			t.Errorf("the role %q is misjudged: %v", role, err)
		}
	}
}

func TestOnlyFrontendsAdmit(t *testing.T) {
	e := newExchange()
	for role, want := range map[string]bool{
		"member": true, "relay": true, "store": false, "gateway": false, "member relay": false,
	} {
		if e.opens(e.admit(must(NewSealer(e.ca.issue(role))))) != want {
			t.Errorf("the role %q is misjudged", role)
		}
	}
	if e.opens(e.admit(must(NewSealer(authority{}.issue("member"))))) {
		t.Error("a stranger admits")
	}
}

func FuzzApplicationsAndAdmissions(f *testing.F) {
	e := newExchange()
	f.Add(e.application.Signed)
	f.Add(e.admission)
	key := e.application.key.PublicKey().Bytes()
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, err := Check(b, e.ca.verify); err == nil && !bytes.Equal(got.Public, key) {
			t.Error("an application for another key passes")
		}
		if _, got, err := e.application.Open(b, e.ca.verify); err == nil && string(got) != secret {
			t.Error("other contents pass")
		}
	})
}

func FuzzMessages(f *testing.F) {
	request := Request{Addrs: []string{"[::1]:2", "a:1"}, Members: true, Relays: true, Nonce: "n"}
	f.Add(Message{Applied, 7, request.Encode(), []byte("signed")}.Append(nil))
	f.Add([]byte("HTTP/1.0 400 Bad Request"))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Read(bytes.NewReader(b), MaxRequest)
		if err != nil {
			return
		}
		if again := m.Append(nil); !bytes.HasPrefix(b, again) || len(again) > 4+MaxRequest {
			t.Errorf("%+v is not what was sent", m)
		}
		r, err := ParseRequest(m.Text)
		if err == nil && !reflect.DeepEqual(must(ParseRequest(r.Encode())), r) {
			t.Errorf("%+v changes on its way", r)
		}
	})
}

func BenchmarkAdmitting(b *testing.B) {
	e := newExchange()
	cert := must(x509.ParseCertificate(e.gateway.Certificate[0]))
	known := func([][]byte) (*x509.Certificate, error) { return cert, nil }
	for b.Loop() {
		must(e.sealer.Admit(must(Check(e.application.Signed, known)), []byte(secret)))
	}
}
