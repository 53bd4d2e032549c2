package keytext

import (
	"bytes"
	"testing"
)

func TestKeysAreReadAsEachClientMeansThem(t *testing.T) {
	for text, want := range map[string]string{
		"":           "",
		"ab":         "ab\x00\x00\x00\x00\x00\x00\xf9",
		`a\xff`:      "a\xff\x00\x00\x00\x00\x00\x00\xf9",
		`raw:a\\b`:   `a\b`,
		"raw:é":      "é",
		"hex:00fF1a": "\x00\xff\x1a",
	} {
		var key Key
		if err := key.UnmarshalText([]byte(text)); err != nil || string(key) != want {
			t.Errorf("%s is %q, %v; want %q", text, []byte(key), err, want)
		}
	}
	for _, text := range []string{"hex:0", "hex:zz", `a\`, `a\x1`, `\u1234`} {
		if err := new(Key).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%s was taken for a key", text)
		}
	}
}

func FuzzKeysSurviveBeingPrinted(f *testing.F) {
	for _, seed := range []string{
		"", "k1", "raw:x", `raw\x3ax`, "hex:00", `\x00 é`, "\x00\x00\x00\x00\x00\x00\x00\x00\xf7",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var parsed Key
		parsed.UnmarshalText(input)
		for _, key := range []Key{input, parsed} {
			var again Key
			err := again.UnmarshalText([]byte(key.String()))
			if err != nil || !bytes.Equal(again, key) {
				t.Errorf("%q is printed as %s, which is read as %q, %v",
					[]byte(key), key, []byte(again), err)
			}
		}
	})
}

func TestABoundPartsTheRawKeysAtItsKey(t *testing.T) {
	for key, before := range map[string]string{
		"m":                                "l\xff\xff\xff\xff\xff\xff\xff\xffz",
		"ledger/":                          "ledger.zzzzzzzzzzzz",
		"accounts":                         "accountr/9",
		"accounts/5000":                    "accounts/4999",
		"\x00\x00\x00\x00\x00\x00\x01\x00": "\x00\x00\x00\x00\x00\x00\x00\xff",
		"\x00":                             "",
	} {
		bound := BoundAt(Key(key))
		if string(bound) <= before || string(bound) > key {
			t.Errorf("the bound at %q is %q, which does not part it from %q", key, bound, before)
		}
		if isShort := len(key) <= 8 && key != "\x00"; IsRawBound(bound) == isShort {
			t.Errorf("the bound at %q is %q, and IsRawBound says %t", key, bound, isShort)
		}
		if again := BoundAt(bound); !bytes.Equal(again, bound) {
			t.Errorf("the bound %q is moved on to %q", bound, again)
		}
	}
}
