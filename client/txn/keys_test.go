package txn

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/keycodec"
)

func TestFirstKeyFromPartsKeysAsTheBoundDoes(t *testing.T) {
	oneByte := rapid.SampledFrom([]byte{0, 0, 0, 1, 0xF6, 0xF7, 0xF8, 0xFE, 0xFF})
	someBytes := rapid.SliceOfN(oneByte, 0, 20)
	rapid.Check(t, func(t *rapid.T) {
		stem := someBytes.Draw(t, "stem")
		position := keycodec.Encode(stem)
		bound := position[:rapid.IntRange(0, len(position)).Draw(t, "kept")]
		bound = append(bound, someBytes.Draw(t, "suffix")...)
		first := firstKeyFrom(bound)
		if bytes.Compare(keycodec.Encode(first), bound) < 0 {
			t.Fatalf("the key %x lies before the bound %x", first, bound)
		}
		for length := range len(first) {
			for _, key := range [][]byte{first[:length], stem, append(first[:length:length], 0)} {
				isBeyond := bytes.Compare(keycodec.Encode(key), bound) >= 0
				if isBeyond && bytes.Compare(key, first) < 0 {
					t.Fatalf("going on at %x skips the key %x beyond %x", first, key, bound)
				}
			}
		}
	})
}

func TestOnlySmallRequestsAreSentInGreaterNumbers(t *testing.T) {
	for _, c := range []struct{ keys, bytesEach, want int }{
		{1, 0, smallRequestsAtOnce},
		{batchKeys / 2, 1, 2 * requestsAtOnce},
		{batchKeys, 1, requestsAtOnce},
		{1, MaxValueBytes, requestsAtOnce},
	} {
		batches := [][][]byte{make([][]byte, c.keys), make([][]byte, 1)}
		if got := countAtOnce(batches, func([]byte) int { return c.bytesEach }); got != c.want {
			t.Errorf("%+v: %d requests are sent at once", c, got)
		}
	}
}
