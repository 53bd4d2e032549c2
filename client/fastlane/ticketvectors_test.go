package fastlane

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"testing"
	"time"
)

// ticketVector follows one session from its ticket to its Goodbye.
type ticketVector struct {
	Secret        hexBytes `json:"secret"`
	Blob          hexBytes `json:"blob"`
	GatewayNonce  hexBytes `json:"gateway_nonce"`
	FrontendNonce hexBytes `json:"frontend_nonce"`
	Session       uint64   `json:"session,string"`
	OpenKey       hexBytes `json:"open_key"`
	SessionKeys   hexBytes `json:"session_keys"`
	Open          hexBytes `json:"open"`
	Opened        hexBytes `json:"opened"`
	OpenedBody    hexBytes `json:"opened_body"`
	// Datagrams are in plain and sealed.
	Datagrams []ticketDatagram `json:"datagrams"`
	Gone      hexBytes         `json:"gone"`
	PlainBlob hexBytes         `json:"plain_ticket_blob"`
	Bound     boundVector      `json:"bound"`
}

// boundVector is the same opening with the ticket bound.
type boundVector struct {
	GatewayPrivate hexBytes `json:"gateway_private_key"`
	IssuerKey      hexBytes `json:"issuer_key"`
	SessionKeys    hexBytes `json:"session_keys"`
	Open           hexBytes `json:"open"`
	Opened         hexBytes `json:"opened"`
}

type ticketDatagram struct {
	Name   string   `json:"name"`
	Plain  hexBytes `json:"plain"`
	Sealed hexBytes `json:"sealed"`
}

// ticketExample also follows the manual's recipe, with the standard library alone.
func ticketExample(t *testing.T) ticketVector {
	v := ticketVector{
		Secret: counting(0x10, 32), GatewayNonce: counting(0x30, 16),
		FrontendNonce: counting(0x40, 16), Session: vectorSession, PlainBlob: PlainTicket().Blob,
	}
	ticket := surely(testIssuer.issue(
		[32]byte(v.Secret), [12]byte{}, testHolder, issuedAt.Add(time.Hour)))
	v.Blob = ticket.Blob
	opening := &Opening{ticket: ticket, wants: FeatureLingering, nonce: Nonce(v.GatewayNonce)}
	v.Open = opening.Datagram()
	request := surely(testIssuer.ReadOpen(parsed(v.Open), issuedAt))
	terms := Terms{vectorCluster, FeaturePacing | FeatureLingering | FeatureTickets, 9, 0}
	frontend, opened := request.Accept(new(Packet), v.Session, Nonce(v.FrontendNonce), terms)
	v.Opened = opened
	gateway, _, _ := opening.Finish(parsed(opened))
	v.Gone = GoneFor(new(Packet), parsed(v.Open))

	v.OpenKey = surely(hkdf.Key(sha256.New, v.Secret, v.GatewayNonce, "meridian open 1", 32))
	mac := hmac.New(sha256.New, v.OpenKey)
	mac.Write(v.Open[:len(v.Open)-16])
	if !bytes.HasSuffix(v.Open, mac.Sum(nil)[:16]) {
		t.Error("the recipe gives another tag for the Open")
	}
	info := le.AppendUint64([]byte("meridian session 1"), v.Session)
	salt := slices.Concat(v.GatewayNonce, v.FrontendNonce)
	v.SessionKeys = surely(hkdf.Key(sha256.New, v.Secret, salt, string(info), 64))
	unseal := func(key, header, sealed []byte) []byte {
		nonce := append([]byte{header[1], 0, 0, 0}, header[10:18]...)
		gcm := surely(cipher.NewGCM(surely(aes.NewCipher(key))))
		return surely(gcm.Open(nil, nonce, sealed, header))
	}
	v.OpenedBody = unseal(v.SessionKeys[16:32], opened[:18], opened[18+16:])

	own := surely(ecdh.X25519().NewPrivateKey(counting(0x50, 32)))
	b := &v.Bound
	b.GatewayPrivate = own.Bytes()
	b.IssuerKey = testTicket().IssuerKey
	opening = NewOpening(surely(ticket.Bind(own, b.IssuerKey)), FeatureLingering)
	opening.nonce = Nonce(v.GatewayNonce)
	b.Open = opening.Datagram()
	request = surely(testIssuer.ReadOpen(parsed(b.Open), issuedAt))
	_, b.Opened = request.Accept(new(Packet), v.Session, Nonce(v.FrontendNonce), terms)
	agreed := surely(own.ECDH(surely(ecdh.X25519().NewPublicKey(b.IssuerKey))))
	secret := slices.Concat(v.Secret, agreed)
	b.SessionKeys = surely(hkdf.Key(sha256.New, secret, salt, string(info), 64))
	if !bytes.Equal(unseal(b.SessionKeys[16:32], b.Opened[:18], b.Opened[18+16:]), v.OpenedBody) {
		t.Error("the recipe gives other terms for a bound ticket")
	}

	add := func(name string, from *Session, key []byte, f Frame) {
		sealed := from.Seal(new(Packet), f)
		plain := slices.Concat(sealed[:18], unseal(key, sealed[:18], sealed[18:]))
		v.Datagrams = append(v.Datagrams, ticketDatagram{name, plain, sealed})
	}
	page := Paginate([]Frontend{{Addr: "10.0.0.1:2379", Flags: IsMember | IsLeader, Loops: 4}})[0]
	page.Revocations = 9
	page.Gateways = 2500
	checkIn := CheckInBody{Hold: vectorLast}.Append(nil)
	notice := NoticeBody{Revocations: 10, Since: 9, Added: []string{"relay/r1"}}.Append(nil)
	add("CheckIn", gateway, v.SessionKeys[:16], Frame{Kind: CheckIn, Serial: 1, Body: checkIn})
	add("RosterPage", frontend, v.SessionKeys[16:32],
		Frame{Kind: RosterPage, Serial: 1, Body: page.Append(nil)})
	add("Notice", frontend, v.SessionKeys[16:32], Frame{Kind: Notice, Serial: 1, Body: notice})
	add("Goodbye", gateway, v.SessionKeys[:16], Frame{Kind: Goodbye})
	return v
}
