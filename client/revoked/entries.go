package revoked

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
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

// MaxEntryBytes is the longest that an entry can be. Readers drop longer ones, so that a thief's
// list cannot fill their memory.
const MaxEntryBytes = 128

// HolderEntry revokes every certificate with a role and a name. A name that is too long for an
// entry, as a SPIFFE ID's can be, is replaced by its digest.
func HolderEntry(role, name string) string {
	if entry := role + "/" + name; len(entry) <= MaxEntryBytes {
		return entry
	}
	return fmt.Sprintf("%s/sha256:%x", role, sha256.Sum256([]byte(name)))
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

// knownEntries saves a twentieth of a gateway's start, which asks about each frontend many times.
var knownEntries statement.Memo[*x509.Certificate, entries]

func entriesOf(cert *x509.Certificate) entries {
	if known, ok := knownEntries.Get(cert); ok {
		return known
	}
	serial := SerialEntry(cert.SerialNumber, "")
	owner := holder.Of(cert)
	e := entries{
		issued: serial + "@" + IssuerTag(cert.RawIssuer),
		serial: serial,
		holder: HolderEntry(owner.Role, owner.Name),
	}
	knownEntries.Put(cert, e)
	return e
}

func (e entries) areIn(list map[string]bool) bool {
	return list[e.issued] || list[e.serial] || list[e.holder]
}
