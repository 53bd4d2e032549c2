package revocation

// A gateway gets each member's key for proofs in that member's answer to its poll, so the news that
// voids a key travels the same way as the keys. Package proof says what they are for.

import (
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

// keysFor takes a gateway's public key. It seals each key, unless an admission will seal them all.
func keysFor(self Member, public []byte, mustSeal bool) (keys []revoked.SealedKey, err error) {
	state := self.State()
	for _, secret := range self.Secrets() {
		issuer := proof.NewIssuer(secret.Bytes, state.Cluster, state.Generation)
		key := revoked.SealedKey{VoidedBy: revoked.EntriesOf(secret.Certificate)}
		if mustSeal {
			key.Sealed, err = issuer.Seal(public)
		} else {
			key.Plain, err = issuer.KeyFor(public)
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
