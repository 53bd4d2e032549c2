package trust

import (
	"bytes"
	"testing"
	"time"
)

func TestAStatementIsBelievedOnlyAsSignedByACertificateInForce(t *testing.T) {
	ca := must(NewAuthority(t.TempDir()))
	load := func(ca *Authority, holder Caller) *Identity {
		return must(Load(issue(t, ca, t.TempDir(), holder, time.Hour)))
	}
	holder := Caller{Store, "n1"}
	member := load(ca, Caller{Member, "a"})
	text := []byte("the truth")
	signed := must(load(ca, holder).Sign(text))
	statement, signer, err := member.Verify(signed)
	if err != nil || signer != holder || !bytes.Equal(statement, text) {
		t.Fatalf("got %q from %v: %v", statement, signer, err)
	}

	refuses := func(what string, signed []byte) {
		if _, _, err := member.Verify(signed); err == nil {
			t.Errorf("a statement that is %s was believed", what)
		}
	}
	refuses("altered", bytes.Replace(signed, text, []byte("a big lie"), 1))
	refuses("cut short", signed[:len(signed)-1])
	refuses("unsigned", must((*Identity)(nil).Sign(text)))
	refuses("of another authority", must(load(must(NewAuthority(t.TempDir())), holder).Sign(text)))
	member.Revoke(must(RevocationOfHolder(holder)))
	refuses("under a revoked name", signed)
}
