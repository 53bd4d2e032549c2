package clienttest

import (
	"bytes"
	"testing"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/ledgerline/meridian/client/keycodec"
)

// TiKV's client computes positions by itself, so the two codecs must agree on every input.
func FuzzTheKeyEncodingIsThatOfTiKV(f *testing.F) {
	for _, seed := range []string{
		"", "a", "12345678", "1234567\x00\xfetail", "1234567x\xfe", "12345678\xff", "12345678\x01",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		want := codec.EncodeBytes(nil, input)
		if got := keycodec.Encode(input); !bytes.Equal(got, want) {
			t.Fatalf("%q is encoded as %x, and by TiKV's client as %x", input, got, want)
		}
		wantRest, wantKey, err := codec.DecodeBytes(input, nil)
		key, rest, ok := keycodec.Decode(input)
		if ok != (err == nil) || !bytes.Equal(key, wantKey) || !bytes.Equal(rest, wantRest) {
			t.Fatalf("%x is decoded as %q and %q, and by TiKV's client as %q and %q (%v)",
				input, key, rest, wantKey, wantRest, err)
		}
	})
}
