package proof

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

var (
	gateway, _ = NewRecipient()
	claim      = gateway.Claim([NonceSize]byte{2}, 10)
	// The gateway has the keys of members 1 to 4, and not that of member 5.
	keys = []Key{keyOf(member(1)), keyOf(member(2)), keyOf(member(3)), keyOf(member(4))}
)

func member(n byte) Issuer { return NewIssuer([SecretSize]byte{n}, 1, 5) }

func keyOf(issuer Issuer) Key {
	sealed, _ := issuer.Seal(gateway.Public())
	key, _ := gateway.Open(sealed)
	return key
}

func numbers(all ...uint64) (encoded []byte) {
	for _, n := range all {
		encoded = le.AppendUint64(encoded, n)
	}
	return encoded
}

// says returns a member's statement, with its tag for the claim above. That claim is the second in
// its poll, after one for 3 timestamps. A grant is its last timestamp, followed by the voters.
func says(by Issuer, basis Basis, member, term uint64, grant ...uint64) []byte {
	return saysAt(time.Minute, by, basis, member, term, grant...)
}

// saysAt is says with a reading of the leader's clock.
func saysAt(
	clock time.Duration, by Issuer, basis Basis, member, term uint64, grant ...uint64,
) []byte {
	body := append(numbers(member, by.Cluster, by.Generation, term), numbers(grant...)...)
	if basis == Clocked {
		body = append(body, numbers(uint64(clock.Milliseconds()), uint64(clock))...)
	}
	first := gateway.Claim([NonceSize]byte{}, 3)
	body, tags := SplitTags(by.AppendTags(body, basis, slices.Concat(first[:], claim[:])))
	return AppendStatement(nil, basis, body, tags[TagSize:])
}

func TestAGatewayRepeatsTheQuorumCheck(t *testing.T) {
	ofThree := says(member(1), Clocked, 1, 8, 1000, 1, 2, 5)
	ofFour := says(member(1), Clocked, 1, 8, 1000, 1, 2, 3, 4)
	ofUnknown := says(member(5), Clocked, 5, 8, 1000, 2)
	second := says(member(2), Clocked, 2, 8)
	unknown := says(member(5), Clocked, 5, 8)
	foreign := NewIssuer([SecretSize]byte{2}, 2, 5)
	earlier := NewIssuer([SecretSize]byte{1}, 1, 4)
	later := NewIssuer([SecretSize]byte{1}, 1, 6)
	impostor := member(5)
	impostor.master.mark = member(2).master.mark
	for name, test := range map[string]struct {
		proof [][]byte
		want  error
	}{
		"two of three":      {[][]byte{ofThree, second}, nil},
		"a lagging voter":   {[][]byte{ofThree, says(member(2), Clocked, 2, 7)}, nil},
		"the only voter":    {[][]byte{says(member(1), Clocked, 1, 8, 1000, 1)}, nil},
		"a detour":          {[][]byte{says(member(2), Confirmed, 1, 8, 1000, 1, 2, 3)}, nil},
		"a spare unknown":   {[][]byte{ofThree, unknown, second}, nil},
		"a deposed leader":  {[][]byte{ofThree, says(member(2), Clocked, 2, 9)}, ErrNoQuorum},
		"a learner":         {[][]byte{ofThree, says(member(4), Clocked, 4, 8)}, ErrNoQuorum},
		"one voter twice":   {[][]byte{ofFour, second, second}, ErrNoQuorum},
		"no grant":          {[][]byte{second, ofThree}, ErrNoProof},
		"another's mark":    {[][]byte{ofThree, says(impostor, Clocked, 2, 8)}, ErrForged},
		"an unknown voter":  {[][]byte{ofThree, unknown}, ErrUnknownKey},
		"an unknown leader": {[][]byte{ofUnknown, second}, ErrUnknownKey},
		"an unknown detour": {[][]byte{says(member(5), Confirmed, 1, 8, 1000, 1)}, ErrUnknownKey},
		"another cluster":   {[][]byte{ofThree, says(foreign, Clocked, 2, 8)}, ErrUnknownKey},
		"a replaced group":  {[][]byte{says(earlier, Clocked, 1, 8, 1000, 1)}, ErrUnknownKey},
		"a recovered group": {[][]byte{says(later, Clocked, 1, 8, 1000, 1)}, ErrUnknownKey},
	} {
		if err := Verify(keys, &claim, 0, 997, slices.Concat(test.proof...)); err != test.want {
			t.Errorf("%s: got %v, and want %v", name, err, test.want)
		}
	}
}

func TestAGatewayTakesNoGrantFromTheLeadersPast(t *testing.T) {
	const ms = time.Millisecond
	grant := says(member(1), Clocked, 1, 8, 1000, 1, 2, 3)
	bareGrant := says(member(1), Polled, 1, 8, 1000, 1, 2, 1<<50)
	heard := func(ahead time.Duration, term uint64) []byte {
		return saysAt(time.Minute+ahead, member(2), Clocked, 2, term)
	}
	for name, test := range map[string]struct {
		grant, reply []byte
		age          time.Duration
		want         error
	}{
		"heard before the grant":     {grant, heard(-ms, 8), 0, nil},
		"heard during the check":     {grant, heard(2*ms, 8), ms, nil},
		"an earlier leader's clock":  {grant, heard(time.Second, 7), 0, nil},
		"an earlier era, much later": {grant, heard(2*time.Second, 7), 0, ErrNoQuorum},
		"heard in the future":        {grant, heard(3*ms, 8), ms, ErrNoQuorum},
		"a voter from the past":      {grant, heard(-2*time.Second, 7), 0, ErrNoQuorum},
		"an answer held back":        {grant, heard(501*ms, 8), time.Hour, ErrNoQuorum},
		"a reply without the clock":  {grant, says(member(2), Polled, 2, 8), 0, ErrNoQuorum},
		"a grant without the clock":  {bareGrant, heard(0, 8), 0, ErrNoQuorum},
		"a grant with no reading, and a reply without the clock": {
			saysAt(0, member(1), Clocked, 1, 8, 1000, 1, 2, 3), says(member(2), Polled, 2, 7),
			0, ErrNoQuorum,
		},
	} {
		err := Verify(keys, &claim, test.age, 997, slices.Concat(test.grant, test.reply))
		if err != test.want {
			t.Errorf("%s: got %v, and want %v", name, err, test.want)
		}
	}
}

// Anyone may ask a member for keys, with any public key that it has seen.
func TestNobodyGetsAnotherGatewaysKey(t *testing.T) {
	thief, _ := NewRecipient()
	issuer := member(1)
	sealed, _ := issuer.Seal(gateway.Public())
	if _, err := thief.Open(sealed); err == nil {
		t.Error("a thief opens a key that was sealed for another")
	}
	sealed, _ = issuer.Seal(thief.Public())
	if own, err := thief.Open(sealed); err != nil || own == keyOf(issuer) {
		t.Errorf("a thief's own key is that of another gateway, or the error is %v", err)
	}
	for _, bad := range [][]byte{nil, {1}, make([]byte, publicSize)} {
		_, sealErr := issuer.Seal(bad)
		if _, openErr := thief.Open(bad); sealErr == nil || openErr == nil {
			t.Errorf("%x gives the errors %v and %v", bad, sealErr, openErr)
		}
	}
}

func goodProof() []byte {
	grant := says(member(1), Clocked, 1, 8, 1000, 1, 2, 3)
	return append(grant, says(member(2), Clocked, 2, 8)...)
}

func TestEveryBitOfAnAnswerIsChecked(t *testing.T) {
	good := goodProof()
	for bit := range 8 * len(good) {
		changed := slices.Clone(good)
		changed[bit/8] ^= 1 << (bit % 8)
		if Verify(keys, &claim, 0, 997, changed) == nil ||
			Verify(keys, &claim, 0, 997, good[:bit/8]) == nil {
			t.Fatalf("bit %d of the proof can be changed or left out", bit)
		}
	}
	for bit := range 8 * ClaimSize {
		changed := claim
		changed[bit/8] ^= 1 << (bit % 8)
		if Verify(keys, &changed, 0, 997, good) == nil ||
			Verify(keys, &claim, 0, 997^1<<(bit%64), good) == nil {
			t.Fatalf("bit %d of the claim or of the timestamp can be changed", bit)
		}
	}
}

// Claims for more than was granted would reach into the timestamps of an earlier poll.
func TestClaimsMustAddUpToTheGrant(t *testing.T) {
	wrapping := gateway.Claim([NonceSize]byte{}, 1<<32-1)
	two := slices.Concat(claim[:], claim[:])
	if !AddsUp(two, 20) || AddsUp(two, 10) || AddsUp(two[1:], 20) || AddsUp(nil, 0) ||
		AddsUp(slices.Concat(claim[:], wrapping[:]), 9) {
		t.Error("a list of claims is misjudged")
	}
}

func BenchmarkTagging(b *testing.B) {
	claims := bytes.Repeat(claim[:], MaxClaims)
	grant := make([]byte, votersAt+3*8, 1024)
	leader := member(1)
	for b.Loop() {
		leader.AppendTags(grant, Clocked, claims)
	}
}

func BenchmarkVerifying(b *testing.B) {
	good := goodProof()
	for b.Loop() {
		_ = Verify(keys, &claim, 0, 997, good)
	}
}

func BenchmarkSealing(b *testing.B) {
	issuer := member(1)
	for b.Loop() {
		_, _ = issuer.Seal(gateway.Public())
	}
}
