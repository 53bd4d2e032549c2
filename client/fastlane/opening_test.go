package fastlane

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	testHolder = Holder{Role: "gateway", Name: "payments", Serial: "serial/1f@0123456789abcdef"}
	testIssuer = NewIssuer([32]byte{1}, 7)
	testTerms  = Terms{Cluster: 7, Features: FeaturePacing | FeatureLingering, Revocations: 9}
	issuedAt   = time.Unix(1_800_000_000, 0)
)

func testTicket() Ticket {
	return surely(testIssuer.Issue(testHolder, issuedAt, issuedAt.AddDate(1, 0, 0)))
}

func parsed(datagram []byte) Frame {
	f, _ := Parse(datagram)
	return f
}

// accept plays the frontend.
func accept(t *testing.T, issuer *Issuer, open []byte) (*Session, []byte) {
	t.Helper()
	request, err := issuer.ReadOpen(parsed(open), issuedAt)
	if err != nil {
		t.Fatal(err)
	}
	return request.Accept(new(Packet), TicketSessionBit|5, NewNonce(), testTerms)
}

// carries says whether a datagram that one session seals opens in the other.
func carries(from, to *Session) bool {
	var p Packet
	f := parsed(from.Seal(&p, Frame{Kind: Answer, Serial: 1, Body: []byte("body")}))
	return to.Open(&p, &f) && string(f.Body) == "body"
}

func TestATicketOpensASession(t *testing.T) {
	for issuer, ticket := range map[*Issuer]Ticket{
		testIssuer: testTicket(), PlainIssuer(): PlainTicket(),
	} {
		opening := NewOpening(ticket, FeatureLingering)
		frontend, opened := accept(t, issuer, opening.Datagram())
		gateway, terms, ok := opening.Finish(parsed(opened))
		if !ok || terms != testTerms || gateway.Features != terms.Features {
			t.Fatalf("finished with %+v, %v", terms, ok)
		}
		if len(opened) > len(opening.Datagram()) {
			t.Errorf("an Opened of %d bytes is larger than its Open", len(opened))
		}
		if !carries(gateway, frontend) || !carries(frontend, gateway) || carries(gateway, gateway) {
			t.Error("each direction must have a key of its own, which both ends know")
		}
		tag := surely(gateway.LookupTag(nil, 0, nil))
		if !bytes.Equal(tag, surely(frontend.LookupTag(nil, 0, nil))) ||
			bytes.Equal(tag, surely(new(Session).LookupTag(nil, 0, nil))) {
			t.Error("both ends must have the same secret key for relayed lookups")
		}
		if _, _, ok := opening.Finish(parsed(opened)); ok {
			t.Error("a repeated Opened made a second session with the same keys")
		}
	}
}

func boundTicket() Ticket {
	ticket := testTicket()
	return surely(ticket.Bind(surely(ecdh.X25519().GenerateKey(rand.Reader)), ticket.IssuerKey))
}

func BenchmarkAnOpenAtTheFrontend(b *testing.B) {
	for name, ticket := range map[string]Ticket{"unbound": testTicket(), "bound": boundTicket()} {
		b.Run(name, func(b *testing.B) {
			open := parsed(NewOpening(ticket, 0).Datagram())
			for p := new(Packet); b.Loop(); {
				request := surely(testIssuer.ReadOpen(open, issuedAt))
				request.Accept(p, 1, NewNonce(), testTerms)
			}
		})
	}
}

func TestEveryBitOfAnOpeningIsChecked(t *testing.T) {
	expectEveryBitChecked(t, testTicket())
	expectEveryBitChecked(t, boundTicket())
}

func expectEveryBitChecked(t *testing.T, ticket Ticket) {
	opening := NewOpening(ticket, 0)
	open := opening.Datagram()
	_, opened := accept(t, testIssuer, open)
	flipped := func(b []byte, bit int) Frame {
		b = slices.Clone(b)
		b[bit/8] ^= 1 << (bit % 8)
		return parsed(b)
	}
	for bit := range 8 * len(open) {
		if _, err := testIssuer.ReadOpen(flipped(open, bit), issuedAt); err == nil {
			t.Errorf("bit %d of an Open can be changed", bit)
		}
	}
	for bit := range 8 * len(opened) {
		if _, _, ok := opening.Finish(flipped(opened, bit)); ok {
			t.Errorf("bit %d of an Opened can be changed", bit)
		}
	}
	if _, _, ok := opening.Finish(parsed(opened)); !ok {
		t.Error("forged answers have spoiled the opening")
	}
}

func TestATicketIsOfUseOnlyToItsIssuerAndUntilItsEnd(t *testing.T) {
	soon := issuedAt.Add(time.Minute)
	brief := surely(testIssuer.Issue(testHolder, issuedAt, soon))
	roleless := surely(testIssuer.Issue(Holder{}, issuedAt, soon))
	for name, c := range map[string]struct {
		issuer *Issuer
		ticket Ticket
		at     time.Time
		left   time.Duration
	}{
		"a restart":           {NewIssuer([32]byte{1}, 7), testTicket(), issuedAt, MaxTicketLife},
		"a clock set back":    {testIssuer, testTicket(), time.Unix(0, 0), MaxTicketLife},
		"its end":             {testIssuer, testTicket(), issuedAt.Add(MaxTicketLife), 0},
		"a certificate's end": {testIssuer, brief, soon, 0},
		"another key":         {NewIssuer([32]byte{2}, 7), testTicket(), issuedAt, 0},
		"another cluster":     {NewIssuer([32]byte{1}, 8), testTicket(), issuedAt, 0},
		"a plain ticket":      {testIssuer, PlainTicket(), issuedAt, 0},
		"no role":             {testIssuer, roleless, issuedAt, 0},
	} {
		request, err := c.issuer.ReadOpen(parsed(NewOpening(c.ticket, 0).Datagram()), c.at)
		isRefused := errors.Is(err, ErrUselessTicket)
		if request.Left != c.left || isRefused != (c.left == 0) {
			t.Errorf("%s: %v left, %v", name, request.Left, err)
		}
		if err == nil && request.Holder != testHolder {
			t.Errorf("%s: the holder is %+v", name, request.Holder)
		}
	}
	long := Holder{Role: "gateway", Name: strings.Repeat("n", MaxBlob)}
	if _, err := testIssuer.Issue(long, issuedAt, soon); err == nil {
		t.Error("issued a ticket that no Open can carry")
	}
}

func manyFrontends(count int) (frontends []Frontend) {
	for i := range count {
		f := Frontend{Addr: fmt.Sprintf("frontend-%04d.example:2379", i), Zone: "east", Loops: 1}
		if i >= count-3 {
			f.Flags = IsMember
		}
		frontends = append(frontends, f)
	}
	return frontends
}

func TestPagesAddUpToTheRoster(t *testing.T) {
	for _, count := range []int{0, 3, 26, 700} {
		want := manyFrontends(count)
		pages := Paginate(want)
		var reader RosterReader
		var roster []byte
		for isWhole := false; !isWhole; {
			body := pages[reader.Place()].Append(nil)
			page, ok := Frame{Body: body}.Page()
			if !ok || len(body) > MaxDatagramBody {
				t.Fatalf("a page of %d bytes", len(body))
			}
			roster, isWhole = reader.Take(page)
		}
		if got, _ := ParseFrontends(nil, roster); !slices.Equal(got, want) || reader.Place() != 0 {
			t.Errorf("%d entries came out as %d", count, len(got))
		}
	}
}

func TestARosterThatChangesBetweenPagesKeepsItsMembers(t *testing.T) {
	all := manyFrontends(40)
	for _, versions := range [][2][]Frontend{{all, all[5:]}, {all[5:], all}} {
		var reader RosterReader
		reader.Take(Paginate(versions[0])[0])
		roster, isWhole := reader.Take(Paginate(versions[1])[reader.Place()])
		got, _ := ParseFrontends(nil, roster)
		if !isWhole || !slices.Equal(got[len(got)-3:], all[37:]) ||
			len(slices.Compact(slices.Clone(got))) != len(got) {
			t.Errorf("got %v", got)
		}
	}
}

func TestANoticeHasAllAddedEntriesOrNone(t *testing.T) {
	for count, want := range map[int]int{1: 1, 19: 19, 20: 0} {
		added := slices.Repeat([]string{strings.Repeat("e", 60)}, count)
		body := NoticeBody{Revocations: 2, Since: 1, Added: added}.Append(nil)
		notice, ok := Frame{Body: body}.Notice()
		if !ok || len(notice.Added) != want || len(body) > MaxDatagramBody {
			t.Errorf("of %d entries, %d come in %d bytes", count, len(notice.Added), len(body))
		}
	}
}

func FuzzOpenings(f *testing.F) {
	// Everyone knows the plain issuer's key, so its blobs may have any content.
	plain := NewOpening(PlainTicket(), 0)
	request := surely(PlainIssuer().ReadOpen(parsed(plain.Datagram()), issuedAt))
	_, opened := request.Accept(new(Packet), 1, Nonce{}, testTerms)
	f.Add(plain.Datagram())
	f.Add(opened)
	f.Add(testTicket().Append(nil))
	f.Add(make([]byte, secretSize+8+3))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, _ := PlainIssuer().ReadOpen(parsed(b), issuedAt); r.Holder != (Holder{}) {
			t.Errorf("a plain ticket names %+v", r.Holder)
		}
		if _, err := testIssuer.ReadOpen(parsed(b), issuedAt); err == nil {
			t.Error("took an Open that no holder of a ticket has made")
		}
		if ticket, ok := ParseTicket(b); ok && !bytes.Equal(ticket.Append(nil), b) {
			t.Error("a ticket changed in being read")
		}
		zeros := make([]byte, blobNonceSize)
		testIssuer.unseal(testIssuer.aead.Seal(zeros, zeros, b, nil))
		opening := NewOpening(PlainTicket(), 0)
		answer := parsed(b)
		answer.Serial = opening.ID()
		if _, _, ok := opening.Finish(answer); ok {
			t.Error("took the answer to another opening")
		}
	})
}

func FuzzPagesAndNotices(f *testing.F) {
	f.Add(Paginate(manyFrontends(60))[0].Append(nil))
	f.Add(NoticeBody{Revocations: 3, IsStopping: true}.Append(nil))
	f.Add(NoticeBody{Revocations: 3, Since: 2, Added: []string{"relay/a", "serial/1f"}}.Append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		if notice, ok := (Frame{Body: body}).Notice(); ok && len(body) <= MaxDatagramBody {
			again, _ := Frame{Body: notice.Append(nil)}.Notice()
			if !reflect.DeepEqual(again, notice) {
				t.Errorf("%+v became %+v", notice, again)
			}
		}
		page, ok := Frame{Body: body}.Page()
		if ok && !bytes.Equal(page.Append(nil), body) {
			t.Error("a page changed in being read")
		}
		var reader RosterReader
		for pages := 1; ; pages++ {
			page.Next++
			if _, isWhole := reader.Take(page); isWhole {
				break
			}
			if pages > 2*maxRosterBytes/MaxDatagramBody+1 {
				t.Fatal("the roster never ends")
			}
		}
	})
}
