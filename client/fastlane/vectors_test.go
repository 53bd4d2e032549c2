package fastlane

// testdata/vectors.json is published for those who write a client in another language, and
// docs/fast-lane.md explains its fields. These tests build each vector with the code that ships,
// and fail if the file differs. Other people's clients depend on those bytes, so a difference
// normally means that the code has broken the protocol. To add a vector, run with -update.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/dchest/siphash"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/client/zone"
)

// update saves editing the vectors by hand. It is off because the test could then not fail, so turn
// it on only after a deliberate change of the wire format. Nothing was measured, and there is no
// journal entry.
var update = flag.Bool("update", false, "write testdata/vectors.json from the code")

const (
	vectorsFile = "testdata/vectors.json"

	vectorCluster    = 0x1122334455667788
	vectorGeneration = 5
	vectorSession    = 0xA1A2A3A4A5A6A7A8
	// The leader's grant ends at vectorGrantEnd. Its last 3 timestamps go to another gateway's
	// claim, so that the offset in the tags is not zero.
	vectorGrantEnd = 471617966981513217
	vectorOffset   = 3
	vectorLast     = vectorGrantEnd - vectorOffset
	vectorCount    = 10
)

var (
	vectorPrivate      = counting(0x60, 32)
	vectorRecipient, _ = proof.ParseRecipient(vectorPrivate)
	vectorNonce        = [proof.NonceSize]byte(counting(0x20, proof.NonceSize))
	vectorClaim        = vectorRecipient.Claim(vectorNonce, vectorCount)
)

// hexBytes appears in JSON in hexadecimal.
type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

type vectors struct {
	Version       int               `json:"version"`
	Opening       hexBytes          `json:"opening"`
	Frames        []frameVector     `json:"frames"`
	Lingering     frameVector       `json:"lingering_answer"`
	ExporterLabel string            `json:"exporter_label"`
	Sealed        []sealedVector    `json:"sealed_datagrams"`
	Ticket        ticketVector      `json:"ticket"`
	Recipient     recipientVector   `json:"recipient"`
	Tag           tagVector         `json:"tag"`
	Proofs        []proofVector     `json:"proofs"`
	Timestamps    []timestampVector `json:"timestamps"`
	Keys          []keyVector       `json:"keys"`
}

type frameVector struct {
	Name     string     `json:"name"`
	Kind     Kind       `json:"kind"`
	Session  uint64     `json:"session,string"`
	Serial   uint64     `json:"serial,string"`
	Fields   bodyFields `json:"fields"`
	Datagram hexBytes   `json:"datagram,omitempty"`
	Stream   hexBytes   `json:"stream,omitempty"`
}

// bodyFields has the fields of every kind of body. Each vector sets those that its kind has.
type bodyFields struct {
	Cluster        uint64        `json:"cluster,string,omitempty"`
	Count          uint32        `json:"count,omitempty"`
	DelayMicros    int64         `json:"delay_us,omitempty"`
	Claim          hexBytes      `json:"claim,omitempty"`
	Last           uint64        `json:"last,string,omitempty"`
	LingerMicros   int64         `json:"linger_us,omitempty"`
	IntervalMicros int64         `json:"interval_us,omitempty"`
	HeldMicros     int64         `json:"held_us,omitempty"`
	Proof          hexBytes      `json:"proof,omitempty"`
	Roster         []entryFields `json:"roster,omitempty"`
	Reason         string        `json:"reason,omitempty"`
	Hold           uint64        `json:"hold,string,omitempty"`
	RosterPlace    uint16        `json:"roster_place,omitempty"`
	Report         *reportFields `json:"report,omitempty"`
}

// reportFields is SelfReport, with names and units for JSON.
type reportFields struct {
	ID            uint64          `json:"id,string"`
	Name          string          `json:"name"`
	Zone          string          `json:"zone"`
	Version       string          `json:"version"`
	PeriodMillis  int64           `json:"period_ms"`
	Requests      uint32          `json:"requests"`
	MedianMicros  int64           `json:"median_wait_us"`
	P99Micros     int64           `json:"p99_wait_us"`
	LongestMicros int64           `json:"longest_wait_us"`
	Failing       []failingFields `json:"failing"`
}

type failingFields struct {
	Node      uint64 `json:"node,string"`
	ForMillis int64  `json:"for_ms"`
	AgoMillis int64  `json:"ago_ms"`
	Calls     uint32 `json:"calls"`
}

func fieldsOfReport(r SelfReport) *reportFields {
	fields := &reportFields{
		r.ID, r.Name, r.Zone, r.Version, r.Period.Milliseconds(), r.Requests,
		r.MedianWait.Microseconds(), r.P99Wait.Microseconds(), r.LongestWait.Microseconds(), nil,
	}
	for _, failing := range r.Failing {
		fields.Failing = append(fields.Failing, failingFields{
			failing.Node, failing.For.Milliseconds(), failing.Ago.Milliseconds(), failing.Calls,
		})
	}
	return fields
}

// entryFields is Frontend, with names for JSON.
type entryFields struct {
	Addr            string    `json:"address"`
	Zone            zone.Name `json:"zone,omitempty"`
	Flags           Flags     `json:"flags"`
	Loops           uint8     `json:"cores"`
	IntervalUnits   uint8     `json:"interval_250us"`
	Messages        uint32    `json:"messages_per_s"`
	Timestamps      uint32    `json:"timestamps_per_s"`
	WorstWaitMicros uint32    `json:"longest_wait_us"`
}

type sealedVector struct {
	Direction string   `json:"direction"`
	Exported  hexBytes `json:"exporter_output"`
	Plain     hexBytes `json:"plain"`
	Nonce     hexBytes `json:"nonce"`
	Sealed    hexBytes `json:"sealed"`
}

type recipientVector struct {
	Private hexBytes `json:"private"`
	Public  hexBytes `json:"public"`
	ID      hexBytes `json:"id"`
	// Keys are those of members 1 to 4.
	Keys []keyOfMember `json:"keys"`
}

type keyOfMember struct {
	Sealed hexBytes `json:"sealed"`
	Opened hexBytes `json:"opened"`
}

type tagVector struct {
	Key     hexBytes `json:"key"`
	Message hexBytes `json:"message"`
	Tag     hexBytes `json:"tag"`
}

type proofVector struct {
	Name    string   `json:"name"`
	Claim   hexBytes `json:"claim"`
	Last    uint64   `json:"last,string"`
	Proof   hexBytes `json:"proof"`
	Verdict string   `json:"verdict"`
}

type timestampVector struct {
	Timestamp timestamp.Timestamp `json:"timestamp,string"`
	Millis    int64               `json:"unix_ms"`
	Counter   int64               `json:"counter"`
}

type keyVector struct {
	Key      hexBytes `json:"key"`
	Position hexBytes `json:"position"`
}

func TestThePublishedVectorsAreWhatTheCodeProduces(t *testing.T) {
	all := vectors{
		Version:       Version,
		Opening:       openingBytes(t),
		Frames:        frameVectors(t),
		Lingering:     lingeringVector(),
		ExporterLabel: keyLabel,
		Sealed:        sealedVectors(t),
		Ticket:        ticketExample(t),
		Recipient:     recipientExample(t),
		Tag:           tagExample(t),
		Proofs:        proofVectors(t),
	}
	endOfMillisecond := timestamp.At(1_800_000_000_000) + timestamp.MaxCount
	for _, ts := range []timestamp.Timestamp{vectorLast, endOfMillisecond} {
		all.Timestamps = append(all.Timestamps, timestampVector{ts, ts.Millis(), ts.Counter()})
	}
	for _, key := range []string{"", "a", "1234567", "12345678", "account/7", "\x00\xff"} {
		all.Keys = append(all.Keys, keyVector{hexBytes(key), keycodec.Encode([]byte(key))})
	}
	produced, err := json.MarshalIndent(all, "", "  ")
	must(t, err)
	produced = append(produced, '\n')
	if *update {
		must(t, os.WriteFile(vectorsFile, produced, 0o644))
	}
	published, err := os.ReadFile(vectorsFile)
	must(t, err)
	if !bytes.Equal(produced, published) {
		t.Fatalf("the code no longer produces %s: run with -update, and read the diff", vectorsFile)
	}
}

// openingBytes returns what a gateway sends first on a new connection.
func openingBytes(t *testing.T) []byte {
	gateway, frontend := net.Pipe()
	defer frontend.Close()
	go open(gateway, "", 0)
	sent := make([]byte, len(Magic)+2+headerSize)
	_, err := io.ReadFull(frontend, sent)
	must(t, err)
	return sent
}

func frameVectors(t *testing.T) (all []frameVector) {
	add := func(name string, kind Kind, serial uint64, body []byte) {
		session := &Session{ID: vectorSession}
		f := Frame{Kind: kind, Serial: serial, Body: body}
		v := frameVector{Name: name, Kind: kind, Session: session.ID, Serial: serial}
		if kind >= Ping && kind <= Answer {
			v.Datagram = session.Seal(new(Packet), f)
		}
		if kind != Ping && kind != Pong {
			v.Stream = session.appendFrame(nil, f)
		}
		v.Fields = decodeBody(t, f)
		all = append(all, v)
	}
	plainFeatures := FeaturePacing | FeatureDetours
	add("Welcome", Welcome, uint64(plainFeatures), welcomeBody(t))
	add("Welcome with proofs", Welcome, uint64(plainFeatures|FeatureProofs), welcomeBody(t))
	add("Check", Check, 0, nil)
	add("Roster", Roster, 0, AppendFrontends(nil,
		Frontend{
			Addr: "10.0.0.1:2379", Flags: IsMember | IsLeader, Loops: 8,
			Messages: 70_000, Timestamps: 300_000, WorstWaitMicros: 900,
		},
		Frontend{Addr: "[fd00::2]:2379", Flags: IsMember | IsDown, Loops: 1},
		Frontend{Addr: "relay-1:2379", Flags: IsOverloaded, Loops: 2, IntervalUnits: 40},
	))
	add("Ping", Ping, 1, nil)
	add("Pong", Pong, 1, nil)

	paced := &CallerSession{Session: new(Session)}
	add("Ask", Ask, 1, le.AppendUint32(nil, vectorCount))
	add("Ask for the most", Ask, 1<<32+2, le.AppendUint32(nil, timestamp.MaxCount))
	add("Ask with an unknown delay", Ask, 3, paced.AppendAsk(nil, vectorCount))
	paced.Path.Measure(time.Second, 400*time.Microsecond, 0)
	paced.Path.Measure(time.Second, 2*time.Millisecond, 0)
	add("Ask with a delay", Ask, 4, paced.AppendAsk(nil, vectorCount))
	add("Ask with a claim", Ask, 5, append(paced.AppendAsk(nil, vectorCount), vectorClaim[:]...))

	reply := Reply{Last: vectorLast, Interval: 2 * time.Millisecond, Held: 300 * time.Microsecond}
	add("Answer", Answer, 1, reply.Append(nil, false))
	add("Answer with an interval", Answer, 4, reply.Append(nil, true))
	reply.Proof = goodProof()
	add("Answer with a proof", Answer, 5, reply.Append(nil, true))
	add("Goodbye", Goodbye, 0, []byte("a count of 0 timestamps is out of range"))
	add("CheckIn", CheckIn, 1, CheckInBody{Hold: vectorLast, RosterPlace: 3}.Append(nil))
	add("CheckIn with a self-report", CheckIn, 2,
		CheckInBody{Report: exampleReport.Append(nil)}.Append(nil))
	return all
}

// lingeringVector is apart from the frames, since only a session with bit 16 reads it rightly.
func lingeringVector() frameVector {
	session := &Session{ID: vectorSession, Features: FeatureLingering}
	sent := Reply{Last: vectorLast, Interval: 5 * time.Millisecond, Linger: 4 * time.Millisecond}
	f := Frame{Kind: Answer, Serial: 6, Body: session.AppendReply(nil, sent, true)}
	reply, _ := session.ReadReply(f)
	return frameVector{
		Name: "Answer with a linger", Kind: f.Kind, Session: session.ID, Serial: f.Serial,
		Fields: bodyFields{
			Last:           reply.Last,
			LingerMicros:   reply.Linger.Microseconds(),
			IntervalMicros: reply.Interval.Microseconds(),
		},
		Datagram: session.Seal(new(Packet), f),
		Stream:   session.appendFrame(nil, f),
	}
}

func welcomeBody(t *testing.T) []byte {
	frontend, gateway := net.Pipe()
	defer gateway.Close()
	session := newSession(frontend, 0)
	session.Welcome(vectorCluster)
	f, err := newSession(gateway, 1<<10).Read()
	must(t, err)
	return f.Body
}

// decodeBody uses the decoders that ship, so the file holds those to the protocol as well.
func decodeBody(t *testing.T, f Frame) (fields bodyFields) {
	ok := true
	switch f.Kind {
	case Welcome:
		fields = bodyFields{Cluster: le.Uint64(f.Body)}
	case Roster:
		var roster []Frontend
		roster, ok = ParseFrontends(nil, f.Body)
		for _, entry := range roster {
			fields.Roster = append(fields.Roster, entryFields(entry))
		}
	case Ask:
		var request Request
		request, ok = f.Request()
		fields = bodyFields{Count: request.Count, Claim: request.Claims}
		if request.Paced {
			fields.DelayMicros = request.Delay.Microseconds()
		}
	case Answer:
		var reply Reply
		reply, ok = f.Reply()
		fields = bodyFields{
			Last:           reply.Last,
			IntervalMicros: reply.Interval.Microseconds(),
			HeldMicros:     reply.Held.Microseconds(),
			Proof:          reply.Proof,
		}
	case Goodbye:
		fields.Reason = string(f.Body)
	case CheckIn:
		var checkIn CheckInBody
		var report SelfReport
		checkIn, ok = f.CheckIn()
		fields = bodyFields{Hold: uint64(checkIn.Hold), RosterPlace: checkIn.RosterPlace}
		if len(checkIn.Report) > 0 {
			ok = report.Parse(checkIn.Report)
			fields.Report = fieldsOfReport(report)
		}
	}
	if !ok {
		t.Fatalf("%+v cannot be decoded", f)
	}
	return fields
}

// sealedVectors also opens each datagram by the document's recipe, without this package's code.
func sealedVectors(t *testing.T) (all []sealedVector) {
	exported := counting(0x80, 32)
	toFrontend, fromFrontend, err := sealsFrom(exported)
	must(t, err)
	add := func(direction string, out seal, key []byte, f Frame) {
		plain := (&Session{ID: vectorSession}).Seal(new(Packet), f)
		sealed := (&Session{ID: vectorSession, out: out}).Seal(new(Packet), f)
		nonce := le.AppendUint64([]byte{byte(f.Kind), 0, 0, 0}, f.Serial)
		block, err := aes.NewCipher(key)
		must(t, err)
		gcm, err := cipher.NewGCM(block)
		must(t, err)
		body, err := gcm.Open(nil, nonce, sealed[18:], sealed[:18])
		if err != nil || !bytes.Equal(body, f.Body) {
			t.Fatalf("the recipe opens %x as %x: %v", sealed, body, err)
		}
		all = append(all, sealedVector{direction, exported, plain, nonce, sealed})
	}
	ask := Frame{Kind: Ask, Serial: 7, Body: le.AppendUint32(nil, vectorCount)}
	answer := Frame{Kind: Answer, Serial: 7, Body: Reply{Last: vectorLast}.Append(nil, false)}
	add("to the frontend", toFrontend, exported[:16], Frame{Kind: Ping, Serial: 1})
	add("to the frontend", toFrontend, exported[:16], ask)
	add("from the frontend", fromFrontend, exported[16:], answer)
	return all
}

func issuerOf(member uint64) proof.Issuer {
	secret := [proof.SecretSize]byte(counting(byte(member), proof.SecretSize))
	return proof.NewIssuer(secret, vectorCluster, vectorGeneration)
}

// cipherFor follows the document's recipe for a sealed key, without package proof.
func cipherFor(t *testing.T, sender []byte) cipher.AEAD {
	private, err := ecdh.X25519().NewPrivateKey(vectorPrivate)
	must(t, err)
	public, err := ecdh.X25519().NewPublicKey(sender)
	must(t, err)
	shared, err := private.ECDH(public)
	must(t, err)
	salt := slices.Concat(sender, private.PublicKey().Bytes())
	key, err := hkdf.Key(sha256.New, shared, salt, "Meridian proof key", 16)
	must(t, err)
	block, err := aes.NewCipher(key)
	must(t, err)
	gcm, err := cipher.NewGCM(block)
	must(t, err)
	return gcm
}

// recipientExample opens what members seal. That is random, so it is sealed again for the file.
func recipientExample(t *testing.T) recipientVector {
	v := recipientVector{Private: vectorPrivate, Public: vectorRecipient.Public()}
	sum, err := pbkdf2.Key(sha256.New, string(v.Public), []byte("Meridian gateway ID"), 256, 32)
	must(t, err)
	v.ID = sum[:10]
	if !bytes.HasPrefix(vectorClaim[:], v.ID) {
		t.Fatalf("the recipe gives the ID %x, and a gateway claims %x", v.ID, vectorClaim)
	}
	nonce := make([]byte, 12)
	for member := range uint64(4) {
		issuer := issuerOf(member + 1)
		sealed, err := issuer.Seal(v.Public)
		must(t, err)
		opened, err := cipherFor(t, sealed[:32]).Open(nil, nonce, sealed[32:], nil)
		must(t, err)
		once, err := ecdh.X25519().NewPrivateKey(counting(0xA0+byte(member), 32))
		must(t, err)
		sender := once.PublicKey().Bytes()
		sealed = cipherFor(t, sender).Seal(sender, nonce, opened, nil)
		v.Keys = append(v.Keys, keyOfMember{sealed, opened})
	}
	return v
}

// vectorLeaderClock has each member's reading. Member 3 has heard a later one than the grant's.
var vectorLeaderClock = map[uint64]uint64{1: 60e9, 2: 59e9, 3: 61e9}

// statement returns one part of a proof for vectorClaim. Voters make it the leader's grant.
func statement(by proof.Issuer, basis proof.Basis, member, term uint64, voters ...uint64) []byte {
	fields := []uint64{member, by.Cluster, by.Generation, term}
	if len(voters) > 0 {
		fields = slices.Concat(fields, []uint64{vectorGrantEnd}, voters)
	}
	if basis == proof.Clocked {
		fields = append(fields, 1_800_000_000_000, vectorLeaderClock[member])
	}
	var body []byte
	for _, field := range fields {
		body = le.AppendUint64(body, field)
	}
	other := vectorRecipient.Claim([proof.NonceSize]byte{}, vectorOffset)
	claims := slices.Concat(other[:], vectorClaim[:])
	body, tags := proof.SplitTags(by.AppendTags(body, basis, claims))
	return proof.AppendStatement(nil, basis, body, tags[proof.TagSize:])
}

// The grant is from member 1, which leads term 8 of a group of three.
func grantStatement() []byte { return statement(issuerOf(1), proof.Clocked, 1, 8, 1, 2, 3) }

func withFollower(member, term uint64) []byte {
	return append(grantStatement(), statement(issuerOf(member), proof.Clocked, member, term)...)
}

func goodProof() []byte { return withFollower(2, 8) }

// tagExample computes the grant's tag by the document's recipe, without package proof.
func tagExample(t *testing.T) tagVector {
	grant := grantStatement()
	tagAt := len(grant) - proof.TagSize
	opened := recipientExample(t).Keys[0].Opened
	key := opened[24:]
	offset := le.AppendUint64(nil, vectorOffset)
	message := slices.Concat(vectorClaim[:], offset, grant[:1], grant[2:tagAt])
	mac := siphash.New(key)
	mac.Write(message)
	tag := slices.Concat(le.AppendUint64(nil, mac.Sum64())[:6], opened[22:24])
	if !bytes.Equal(tag, grant[tagAt:]) {
		t.Fatalf("the recipe gives the tag %x, and a member %x", tag, grant[tagAt:])
	}
	return tagVector{key, message, grant[tagAt:]}
}

func proofVectors(t *testing.T) (all []proofVector) {
	verdicts := map[error]string{
		nil:                 "accept",
		proof.ErrNoProof:    "refuse: malformed",
		proof.ErrForged:     "refuse: wrong tag",
		proof.ErrNoQuorum:   "refuse: no majority",
		proof.ErrUnknownKey: "refuse: get a key",
	}
	var keys []proof.Key
	for _, given := range recipientExample(t).Keys {
		key, err := vectorRecipient.Open(given.Sealed)
		must(t, err)
		keys = append(keys, key)
	}
	add := func(name string, claim proof.Claim, last uint64, evidence []byte, want error) {
		if err := proof.Verify(keys, &claim, 0, last, evidence); err != want {
			t.Errorf("%s: got %v, and want %v", name, err, want)
		}
		all = append(all, proofVector{name, claim[:], last, evidence, verdicts[want]})
	}
	addProof := func(name string, evidence []byte, want error) {
		add(name, vectorClaim, vectorLast, evidence, want)
	}
	recovered := proof.NewIssuer([32]byte(counting(1, 32)), vectorCluster, vectorGeneration+1)
	addProof("two of three voters", goodProof(), nil)
	addProof("a voter in an earlier term", withFollower(3, 7), nil)
	addProof("a detour", statement(issuerOf(1), proof.Confirmed, 1, 8, 1, 2, 3), nil)
	addProof("the leader alone", grantStatement(), proof.ErrNoQuorum)
	addProof("the leader twice", withFollower(1, 8), proof.ErrNoQuorum)
	addProof("a voter in a later term", withFollower(2, 9), proof.ErrNoQuorum)
	addProof("a voter from the leader's future", withFollower(3, 8), proof.ErrNoQuorum)
	addProof("a member that is no voter", withFollower(4, 8), proof.ErrNoQuorum)
	addProof("no proof", nil, proof.ErrNoProof)
	addProof("a proof that is cut short", goodProof()[:len(goodProof())-1], proof.ErrNoProof)
	addProof("a later generation",
		statement(recovered, proof.Clocked, 1, 8, 1), proof.ErrUnknownKey)
	addProof("a member whose key is lacking", withFollower(5, 8), proof.ErrUnknownKey)
	add("another timestamp", vectorClaim, vectorLast+1, goodProof(), proof.ErrForged)
	add("another nonce", vectorRecipient.Claim([proof.NonceSize]byte{1}, vectorCount), vectorLast,
		goodProof(), proof.ErrForged)
	add("another count", vectorRecipient.Claim(vectorNonce, vectorCount+1), vectorLast,
		goodProof(), proof.ErrForged)
	return all
}

// counting returns bytes that rise by one, so that a reader can see where each ends up.
func counting(first byte, size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = first + byte(i)
	}
	return b
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
