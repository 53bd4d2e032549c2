package proof

import "testing"

func TestARenewedPassTakesOnlyTagsOfItsOwnSecret(t *testing.T) {
	first := NewIssuer(make([]byte, SecretSize), 1, 1)
	once := first
	once.Renewals = first.Renewals.Next()
	twice := first
	twice.Renewals = once.Renewals.Next()
	old := ParsePass(first.Issue([idSize]byte{1}))
	renewed := ParseRenewedPass(once.IssueRenewed(once.Renewals, [HolderSize]byte{1}))
	latest := ParseRenewedPass(twice.IssueRenewed(twice.Renewals, [HolderSize]byte{1}))
	for name, c := range map[string]struct {
		pass   *Pass
		member Issuer
		want   error
	}{
		"a gateway of 0.1.0":     {old, twice, nil},
		"a gateway that lags":    {renewed, twice, nil},
		"both up to date":        {latest, twice, nil},
		"the first secret":       {renewed, first, ErrOldSecret},
		"an earlier renewed one": {latest, once, ErrOldSecret},
		"another group":          {latest, NewIssuer(make([]byte, SecretSize), 2, 1), ErrForged},
	} {
		claim := c.pass.Claim([NonceSize]byte{9, 9, 9}, 1)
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
