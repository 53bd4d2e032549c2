package proof

import (
	"bytes"
	"slices"
	"testing"
)

var (
	secret = bytes.Repeat([]byte{7}, SecretSize)
	group  = NewIssuer(secret, 1, 5)
	pass   = ParsePass(group.Issue([idSize]byte{1}))
	claim  = pass.Claim([NonceSize]byte{2}, 10)
)

// says returns a member's statement, with its tag for the claim above. That claim is the second in
// its poll, after one for 3 timestamps. A grant is its last timestamp, followed by the voters.
func says(by Issuer, basis Basis, member, term uint64, grant ...uint64) []byte {
	var body []byte
	for _, n := range append([]uint64{member, by.Cluster, by.Generation, term}, grant...) {
		body = le.AppendUint64(body, n)
	}
	first := pass.Claim([NonceSize]byte{}, 3)
	body, tags := SplitTags(by.AppendTags(body, basis, slices.Concat(first[:], claim[:])))
	return AppendStatement(nil, basis, body, tags[TagSize:])
}

func TestAGatewayRepeatsTheQuorumCheck(t *testing.T) {
	ofThree := says(group, Polled, 1, 8, 1000, 1, 2, 3)
	ofFour := says(group, Polled, 1, 8, 1000, 1, 2, 3, 4)
	second := says(group, Polled, 2, 8)
	foreign := NewIssuer(secret, 2, 5)
	earlier := NewIssuer(secret, 1, 4)
	later := NewIssuer(secret, 1, 6)
	for name, test := range map[string]struct {
		proof [][]byte
		want  error
	}{
		"two of three":      {[][]byte{ofThree, second}, nil},
		"a lagging voter":   {[][]byte{ofThree, says(group, Polled, 3, 7)}, nil},
		"the only voter":    {[][]byte{says(group, Polled, 1, 8, 1000, 1)}, nil},
		"a detour":          {[][]byte{says(group, Confirmed, 1, 8, 1000, 1, 2, 3)}, nil},
		"a deposed leader":  {[][]byte{ofThree, says(group, Polled, 2, 9)}, ErrNoQuorum},
		"a learner":         {[][]byte{ofThree, says(group, Polled, 4, 8)}, ErrNoQuorum},
		"one voter twice":   {[][]byte{ofFour, second, second}, ErrNoQuorum},
		"no grant":          {[][]byte{second, ofThree}, ErrNoProof},
		"another cluster":   {[][]byte{ofThree, says(foreign, Polled, 2, 8)}, ErrForged},
		"a replaced group":  {[][]byte{says(earlier, Polled, 1, 8, 1000, 1)}, ErrForged},
		"a recovered group": {[][]byte{says(later, Polled, 1, 8, 1000, 1)}, ErrOldPass},
	} {
		if err := pass.Verify(&claim, 997, slices.Concat(test.proof...)); err != test.want {
			t.Errorf("%s: got %v, and want %v", name, err, test.want)
		}
	}
}

func TestEveryBitOfAnAnswerIsChecked(t *testing.T) {
	good := slices.Concat(says(group, Polled, 1, 8, 1000, 1, 2, 3), says(group, Polled, 2, 8))
	for bit := range 8 * len(good) {
		changed := slices.Clone(good)
		changed[bit/8] ^= 1 << (bit % 8)
		if pass.Verify(&claim, 997, changed) == nil ||
			pass.Verify(&claim, 997, good[:bit/8]) == nil {
			t.Fatalf("bit %d of the proof can be changed or left out", bit)
		}
	}
	for bit := range 8 * ClaimSize {
		changed := claim
		changed[bit/8] ^= 1 << (bit % 8)
		if pass.Verify(&changed, 997, good) == nil ||
			pass.Verify(&claim, 997^1<<(bit%64), good) == nil {
			t.Fatalf("bit %d of the claim or of the timestamp can be changed", bit)
		}
	}
}

// Claims for more than was granted would reach into the timestamps of an earlier poll.
func TestClaimsMustAddUpToTheGrant(t *testing.T) {
	wrapping := pass.Claim([NonceSize]byte{}, 1<<32-1)
	two := slices.Concat(claim[:], claim[:])
	if !AddsUp(two, 20) || AddsUp(two, 10) || AddsUp(two[1:], 20) || AddsUp(nil, 0) ||
		AddsUp(slices.Concat(claim[:], wrapping[:]), 9) {
		t.Error("a list of claims is misjudged")
	}
}

func BenchmarkTagging(b *testing.B) {
	claims := bytes.Repeat(claim[:], MaxClaims)
	grant := make([]byte, votersAt+3*8, 1024)
	for b.Loop() {
		group.AppendTags(grant, Polled, claims)
	}
}

func BenchmarkVerifying(b *testing.B) {
	good := slices.Concat(says(group, Polled, 1, 8, 1000, 1, 2, 3), says(group, Polled, 2, 8))
	for b.Loop() {
		_ = pass.Verify(&claim, 997, good)
	}
}
