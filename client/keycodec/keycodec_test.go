package keycodec

import (
	"bytes"
	"testing"
)

// Package clienttest in the root module also compares this codec with the one in TiKV's client.
func FuzzEncodingKeepsTheOrderAndDecodes(f *testing.F) {
	f.Add([]byte(""), []byte("\x00"))
	f.Add([]byte("12345678"), []byte("12345678\x00"))
	f.Add([]byte("account/7"), []byte("1234567\x00\xfetail"))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		if bytes.Compare(Encode(a), Encode(b)) != bytes.Compare(a, b) {
			t.Fatalf("the encodings of %q and %q are in another order than the keys", a, b)
		}
		key, rest, ok := Decode(append(Encode(a), b...))
		if !ok || !bytes.Equal(key, a) || !bytes.Equal(rest, b) {
			t.Fatalf("%q, followed by %q, was decoded as %q and %q", a, b, key, rest)
		}
		if _, rest, ok := Decode(Bound(b)); !ok || len(rest) > 0 {
			t.Fatalf("the bound for %q is not exactly one encoded key", b)
		}
	})
}
