package revoked

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"math/big"
	"strings"

	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/client/statement"
)

// IssuerTagBytes is how much of the digest of an issuer's name an entry has.
const IssuerTagBytes = 8

// IssuerTag stands for an authority in an entry. It takes the authority's name in DER.
func IssuerTag(name []byte) string {
	digest := sha256.Sum256(name)
	return hex.EncodeToString(digest[:IssuerTagBytes])
}

// SerialEntry revokes the certificate that an issuer gave this number. If the tag is empty, it
// revokes every issuer's.
func SerialEntry(serial *big.Int, issuerTag string) string {
	return strings.TrimSuffix("serial/"+serial.Text(16)+"@"+issuerTag, "@")
}

const maxListedBytes = 8 << 20

// HasRoom says whether to add an entry to so many that one certificate has listed. That bounds what
// a thief's list can take of the memory. Most entries have under 80 bytes, but a SPIFFE ID's name
// can have 2,000.
func HasRoom(entry string, listed int) bool { return listed < maxListedBytes/max(len(entry), 128) }

// EntriesOf returns every entry of a list that would revoke a certificate.
func EntriesOf(cert *x509.Certificate) []string {
	e := entriesOf(cert)
	return []string{e.issued, e.serial, e.holder}
}

// IsMember says whether a certificate has the role member.
func IsMember(cert *x509.Certificate) bool {
	return holder.Of(cert).Role == "member"
}

// entries are the ways in which a list can name a certificate.
type entries struct{ issued, serial, holder string }

// knownEntries saves a twentieth of a gateway's start, which asks about each frontend many times.
var knownEntries statement.Memo[*x509.Certificate, entries]

func entriesOf(cert *x509.Certificate) entries {
	if known, ok := knownEntries.Get(cert); ok {
		return known
	}
	serial := SerialEntry(cert.SerialNumber, "")
	e := entries{
		issued: serial + "@" + IssuerTag(cert.RawIssuer),
		serial: serial,
		holder: holder.Of(cert).String(),
	}
	knownEntries.Put(cert, e)
	return e
}

func (e entries) areIn(list map[string]bool) bool {
	return list[e.issued] || list[e.serial] || list[e.holder]
}
