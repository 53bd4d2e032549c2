package proof

import (
	"bytes"
	"encoding/hex"
	"testing"
)

func TestARenewedPassTakesOnlyTagsOfItsOwnSecret(t *testing.T) {
	first := NewSharedIssuer(make([]byte, SecretSize), 1, 1)
	foreign := NewSharedIssuer(make([]byte, SecretSize), 2, 1)
	once := first
	once.Renewals = first.Renewals.Next()
	twice := first
	twice.Renewals = once.Renewals.Next()
	old := ParsePass(first.Issue([passIDSize]byte{1}))
	renewed := ParseRenewedPass(once.IssueRenewed(once.Renewals, [HolderSize]byte{1}))
	latest := ParseRenewedPass(twice.IssueRenewed(twice.Renewals, [HolderSize]byte{1}))
	for name, c := range map[string]struct {
		pass   *Pass
		member SharedIssuer
		want   error
	}{
		"the first pass":         {old, twice, nil},
		"a gateway that lags":    {renewed, twice, nil},
		"both up to date":        {latest, twice, nil},
		"the first secret":       {renewed, first, ErrOldSecret},
		"an earlier renewed one": {latest, once, ErrOldSecret},
		"another group":          {latest, foreign, ErrForged},
	} {
		claim := c.pass.Claim([PassNonceSize]byte{9, 9, 9}, 1)
		var grant []byte
		for _, n := range []uint64{1, 1, 1, 1, 1000, 1} {
			grant = le.AppendUint64(grant, n)
		}
		grant, tag := SplitTags(c.member.AppendTags(grant, Polled, claim[:]))
		err := c.pass.Verify(&claim, 1000, AppendStatement(nil, Polled, grant, tag))
		if err != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// These bytes are from the test vectors of release 0.1.1.
func TestAProofOfTheFormerReleaseIsTaken(t *testing.T) {
	pass, _ := hex.DecodeString(
		"88776655443322110500000000000000101112131415161714f73b751210450df734e88f2c825bd9")
	claim, _ := hex.DecodeString("1011121314151617202122232425262728292a2b0a000000")
	evidence, _ := hex.DecodeString(
		"014001000000000000008877665544332211050000000000000008000000000000000100a0cf0a86" +
			"8b06010000000000000002000000000000000300000000000000f837bec679c7e3f1012002000000" +
			"00000000887766554433221105000000000000000800000000000000c47eb4ad346490e2")
	const last = 471617966981513214
	if err := ParsePass(pass).Verify((*Claim)(claim), last, evidence); err != nil {
		t.Error(err)
	}
	secret := make([]byte, SecretSize)
	for i := range secret {
		secret[i] = 0x40 + byte(i)
	}
	issuer := NewSharedIssuer(secret, ParsePass(pass).Cluster, ParsePass(pass).Generation)
	if issued := issuer.Issue([passIDSize]byte(claim)); !bytes.Equal(issued, pass) {
		t.Errorf("a member gives the pass %x", issued)
	}
}

func TestAUselessPassReplacesEveryOther(t *testing.T) {
	group := NewSharedIssuer(make([]byte, SecretSize), 1, 1)
	group.Renewals = group.Renewals.Next()
	renewed := ParseRenewedPass(group.IssueRenewed(group.Renewals, [HolderSize]byte{1}))
	useless := ParseRenewedPass(UselessPass(1, 1))
	if useless == nil || useless.Cluster != 1 || !useless.IsAfter(renewed) {
		t.Fatalf("a gateway would keep its pass in spite of %+v", useless)
	}
	claim := useless.Claim([PassNonceSize]byte{}, 1)
	grant, tag := SplitTags(group.AppendTags(numbers(1, 1, 1, 1, 1000, 1), Polled, claim[:]))
	if useless.Verify(&claim, 1000, AppendStatement(nil, Polled, grant, tag)) == nil {
		t.Error("it takes a tag under the shared secret")
	}
}
