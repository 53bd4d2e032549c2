package admin

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/tikv/client-go/v2/util/codec"
)

// KeySyntax tells people how a Key is written.
const KeySyntax = `a key as a transaction writes it (\xNN for any byte), raw:KEY for a raw client's key, or hex:DIGITS as PD prints it`

// Key is a position among range bounds. In text, and so in JSON, it is written as KeySyntax says.
// The empty Key is the start of all keys or, as an upper bound, their end.
type Key []byte

// UnmarshalText reads a key.
func (k *Key) UnmarshalText(text []byte) (err error) {
	if digits, ok := strings.CutPrefix(string(text), "hex:"); ok {
		*k, err = hex.DecodeString(digits)
	} else if raw, ok := strings.CutPrefix(string(text), "raw:"); ok {
		*k, err = unescape(raw)
	} else if *k, err = unescape(string(text)); len(*k) > 0 {
		*k = codec.EncodeBytes(nil, *k)
	}
	if err != nil {
		return fmt.Errorf("%s is not a key: write %s", text, KeySyntax)
	}
	return nil
}

func unescape(text string) (key []byte, err error) {
	for text != "" {
		b := rune(text[0])
		if b != '\\' {
			text = text[1:]
		} else if !strings.HasPrefix(text, `\x`) && !strings.HasPrefix(text, `\\`) {
			return nil, strconv.ErrSyntax
		} else if b, _, text, err = strconv.UnquoteChar(text, 0); err != nil {
			return nil, err
		}
		key = append(key, byte(b))
	}
	return key, nil
}

// MarshalText writes a key so that UnmarshalText reads the same one.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (k Key) String() string {
	if len(k) == 0 {
		return ""
	}
	rest, plain, err := codec.DecodeBytes(k, nil)
	if err != nil || len(rest) > 0 {
		return "raw:" + escape(k)
	}
	if text := escape(plain); text != "" && !strings.HasPrefix(text, "raw:") && !strings.HasPrefix(text, "hex:") {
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

// Span writes the keys from start up to end.
func Span(start, end Key) string {
	return fmt.Sprintf("[%s, %s)", cmp.Or(start.String(), "-inf"), cmp.Or(end.String(), "+inf"))
}
