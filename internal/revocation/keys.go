package revocation

// A gateway gets each member's key for proofs in that member's answer to its poll, so the news that
// voids a key travels the same way as the keys. Package proof says what they are for.

import (
	"encoding/hex"
	"fmt"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// keysVersion changes whenever a gateway needs other keys from this member.
func keysVersion(self Member) string {
	version := fmt.Sprint(self.State().Generation)
	for _, secret := range self.Secrets() {
		version += "-" + revoked.SerialEntry(
			secret.Certificate.SerialNumber, revoked.IssuerTag(secret.Certificate.RawIssuer))
	}
	return version
}

// sealKeys takes a gateway's public key in hexadecimal.
func sealKeys(self Member, recipient string) (keys []revoked.SealedKey, err error) {
	public, err := hex.DecodeString(recipient)
	if err != nil {
		return nil, err
	}
	state := self.State()
	for _, secret := range self.Secrets() {
		issuer := proof.NewIssuer(secret.Bytes, state.Cluster, state.Generation)
		sealed, err := issuer.Seal(public)
		if err != nil {
			return nil, err
		}
		voidedBy := revoked.EntriesOf(secret.Certificate)
		keys = append(keys, revoked.SealedKey{Sealed: sealed, VoidedBy: voidedBy})
	}
	return keys, nil
}
