package revoked

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"math/big"
	"strings"

	"github.com/ledgerline/meridian/client/holder"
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

func entriesOf(cert *x509.Certificate) entries {
	serial := SerialEntry(cert.SerialNumber, "")
	return entries{
		issued: serial + "@" + IssuerTag(cert.RawIssuer),
		serial: serial,
		holder: holder.Of(cert).String(),
	}
}

func (e entries) areIn(list map[string]bool) bool {
	return list[e.issued] || list[e.serial] || list[e.holder]
}
