package keytext

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/ledgerline/meridian/client/keycodec"
)

// alphabets has the digits in which keys may be written, the narrowest set first. Equal steps over
// all 256 bytes would leave most parts of a span of decimal keys empty for ever.
var alphabets = [][]byte{
	run('0', '9'),
	slices.Concat(run('0', '9'), run('a', 'f')),
	slices.Concat(run('0', '9'), run('A', 'F')),
	run('a', 'z'),
	run('A', 'Z'),
	slices.Concat(run('0', '9'), run('a', 'z')),
	run(' ', '~'),
	run(0, 255),
}

func run(first, last int) (digits []byte) {
	for b := first; b <= last; b++ {
		digits = append(digits, byte(b))
	}
	return digits
}

// Divide returns the keys that cut [start, end) into parts of equal width. It reads what follows
// the bounds' common prefix as fractions, in the first alphabet that has all their digits. The
// bounds must come from BoundAt. ok is false if the span has too few keys, or no end.
func Divide(start, end Key, parts int) (cuts []Key, ok bool) {
	low, _, _ := keycodec.Decode(start)
	high, _, _ := keycodec.Decode(end)
	shared := 0
	for shared < min(len(low), len(high)) && low[shared] == high[shared] {
		shared++
	}
	prefix := high[:shared]
	marks := sharedMarks(low[shared:], high[shared:])
	from := marks.without(low[shared:])
	to := marks.without(high[shared:])
	for _, digits := range alphabets {
		if between, ok := fractionsBetween(from, to, parts, digits); ok {
			for _, fraction := range between {
				cuts = append(cuts, keycodec.Encode(slices.Concat(prefix, marks.into(fraction))))
			}
			return cuts, true
		}
	}
	return nil, false
}

// A mark is punctuation that both bounds have at the same place, like the dashes of two UUIDs. It
// is no digit, since every key between them is likely to have it too.
type mark struct {
	at   int
	sign byte
}

// marks are in order of their places.
type marks []mark

func sharedMarks(low, high []byte) (found marks) {
	for at := range min(len(low), len(high)) {
		if low[at] == high[at] && bytes.IndexByte([]byte("-_/:."), low[at]) >= 0 {
			found = append(found, mark{at, low[at]})
		}
	}
	return found
}

func (ms marks) without(text []byte) []byte {
	text = slices.Clone(text)
	for _, m := range slices.Backward(ms) {
		text = slices.Delete(text, m.at, m.at+1)
	}
	return text
}

func (ms marks) into(digits []byte) []byte {
	for _, m := range ms {
		digits = slices.Insert(digits, m.at, m.sign)
	}
	return digits
}

func fractionsBetween(low, high []byte, parts int, digits []byte) (between [][]byte, ok bool) {
	base := big.NewInt(int64(len(digits)))
	count := big.NewInt(int64(parts))
	width := max(len(low), len(high))
	from, isLowValid := numberOf(low, width, digits)
	to, isHighValid := numberOf(high, width, digits)
	span := new(big.Int).Sub(to, from)
	if !isLowValid || !isHighValid || span.Sign() <= 0 {
		return nil, false
	}
	for ; span.Cmp(count) < 0; width++ {
		from.Mul(from, base)
		span.Mul(span, base)
	}
	for i := 1; i < parts; i++ {
		// This rounds up, so that the span from 000 to 999 is cut at round numbers.
		n := new(big.Int).Mul(span, big.NewInt(int64(i)))
		n.Add(n, big.NewInt(int64(parts-1))).Div(n, count).Add(n, from)
		fraction := make([]byte, width)
		for at := range slices.Backward(fraction) {
			_, digit := n.DivMod(n, base, new(big.Int))
			fraction[at] = digits[digit.Int64()]
		}
		between = append(between, fraction)
	}
	return between, true
}

// numberOf pads text with the lowest digit. ok is false if it has a byte that is no digit.
func numberOf(text []byte, width int, digits []byte) (n *big.Int, ok bool) {
	n = new(big.Int)
	for _, b := range slices.Concat(text, bytes.Repeat(digits[:1], width-len(text))) {
		digit := bytes.IndexByte(digits, b)
		if digit < 0 {
			return n, false
		}
		n.Mul(n, big.NewInt(int64(len(digits)))).Add(n, big.NewInt(int64(digit)))
	}
	return n, true
}
