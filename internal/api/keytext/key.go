// Package keytext is the syntax in which people write and read keys: on the command line, in JSON
// and in messages.
//
// Range bounds are not the keys that applications write. A transactional client encodes each key
// (the memcomparable encoding) before it routes it, and a raw client does not. So the syntax has to
// say which kind is meant, and it has to be able to carry any byte.
package keytext

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// Syntax tells people how to write a Key.
const Syntax = `a transactional client's key (\xNN for any byte), raw:KEY for a raw client's key, or hex:DIGITS as PD prints it`

// Key is a position in the order of range bounds. In text, and so in JSON, it is written as Syntax
// says. The empty Key is the start of all keys or, as an upper bound, their end.
type Key []byte

// UnmarshalText reads a key.
func (k *Key) UnmarshalText(text []byte) (err error) {
	if digits, ok := strings.CutPrefix(string(text), "hex:"); ok {
		*k, err = hex.DecodeString(digits)
	} else if raw, ok := strings.CutPrefix(string(text), "raw:"); ok {
		*k, err = Unescape(raw)
	} else {
		*k, err = Unescape(string(text))
		if len(*k) > 0 {
			*k = keycodec.Encode(*k)
		}
	}
	if err != nil {
		return fmt.Errorf("%s is not a key: write %s", text, Syntax)
	}
	return nil
}

// Unescape replaces \xNN and \\ with the bytes that they stand for. No other escape is allowed.
func Unescape(text string) (key []byte, err error) {
	for text != "" {
		b := rune(text[0])
		switch {
		case b != '\\':
			text = text[1:]
		case strings.HasPrefix(text, `\x`), strings.HasPrefix(text, `\\`):
			b, _, text, err = strconv.UnquoteChar(text, 0)
			if err != nil {
				return nil, err
			}
		default:
			return nil, strconv.ErrSyntax
		}
		key = append(key, byte(b))
	}
	return key, nil
}

// MarshalText writes a key so that UnmarshalText reads the same one.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// String uses the transactional form where it can. It falls back to hex for a key whose plain form
// would be misread: one that is empty, or that begins with "raw:" or "hex:".
func (k Key) String() string {
	if len(k) == 0 {
		return ""
	}
	plain, rest, ok := keycodec.Decode(k)
	if !ok || len(rest) > 0 {
		return "raw:" + escape(k)
	}
	text := escape(plain)
	if text != "" && !strings.HasPrefix(text, "raw:") && !strings.HasPrefix(text, "hex:") {
		return text
	}
	return fmt.Sprintf("hex:%X", []byte(k))
}

func escape(key []byte) string {
	var text strings.Builder
	for _, b := range key {
		if b > ' ' && b <= '~' && b != '\\' {
			text.WriteByte(b)
		} else {
			fmt.Fprintf(&text, `\x%02x`, b)
		}
	}
	return text.String()
}

// Span writes the half-open interval of keys from start up to end.
func Span(start, end Key) string {
	return fmt.Sprintf("[%s, %s)", cmp.Or(start.String(), "-inf"), cmp.Or(end.String(), "+inf"))
}

// BoundAt returns the bound with which a range must begin if key is to be its first. client-go
// fails on a range whose bounds it cannot decode, so the bound of a short raw key is a decodable
// one just below it. A longer raw key has none, and is returned for the caller to refuse.
func BoundAt(key Key) Key {
	if len(key) == 0 {
		return nil
	}
	if _, rest, ok := keycodec.Decode(key); ok {
		return key[:len(key)-len(rest)] // The rest is a version, as PD's tools print it.
	}
	if below := planner.BoundBelow(key); below != nil && len(key) <= planner.RawPrefixBytes {
		return below
	}
	return key
}

// IsRawBound says whether a transactional client would fail on a range with this bound.
func IsRawBound(bound Key) bool {
	_, _, ok := keycodec.Decode(bound)
	return len(bound) > 0 && !ok
}
