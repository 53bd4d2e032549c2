package keytext

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/keycodec"
)

func TestASpanIsDividedInTheAlphabetOfItsBounds(t *testing.T) {
	for _, c := range []struct {
		start, end string
		parts      int
		want       string
	}{
		{"account/000", "account/999", 4, "[account/250 account/500 account/750]"},
		{"account/", "account/9", 3, "[account/3 account/6]"},
		{"k1", "k2", 4, "[k13 k15 k18]"},
		{"id/00", "id/ff", 4, "[id/40 id/80 id/c0]"},
		{"id/00-00-0", "id/ff-ff-f", 4, "[id/40-00-0 id/80-00-0 id/c0-00-0]"},
		{"0/000", "1/999", 4, "[0/500 1/000 1/500]"},
		{"a", "z", 2, "[n]"},
		{"sale/", "sale0", 2, "[sale/P]"},
		{`\x00`, `\xff`, 2, `[\x80]`},
		{"", "8", 2, "[4]"},
		{"a", "b", 1, "[]"},
	} {
		var start, end Key
		if start.UnmarshalText([]byte(c.start)) != nil || end.UnmarshalText([]byte(c.end)) != nil {
			t.Fatalf("%q or %q is no key", c.start, c.end)
		}
		if cuts, ok := Divide(start, end, c.parts); !ok || fmt.Sprint(cuts) != c.want {
			t.Errorf("%v gave %v, %v", c, cuts, ok)
		}
	}
}

func FuzzCutsAreInOrderAndInsideTheSpan(f *testing.F) {
	f.Add([]byte("1"), []byte("10"), uint8(200))
	f.Add([]byte("a"), []byte("a\x00"), uint8(2))
	f.Add([]byte("b"), []byte("a"), uint8(2))
	f.Add([]byte("0-"), []byte("1-"), uint8(30))
	f.Add([]byte("09"), []byte("1"), uint8(255))
	f.Fuzz(func(t *testing.T, low, high []byte, more uint8) {
		start := Key(keycodec.Encode(low))
		end := Key(keycodec.Encode(high))
		cuts, ok := Divide(start, end, 1+int(more))
		hasRoom := bytes.Compare(bytes.TrimRight(low, "\x00"), bytes.TrimRight(high, "\x00")) < 0
		if ok != hasRoom || (ok && len(cuts) != int(more)) {
			t.Fatalf("%d cuts, %v", len(cuts), ok)
		}
		all := slices.Concat([]Key{start}, cuts, []Key{end})
		for i := 1; ok && i < len(all); i++ {
			if bytes.Compare(all[i-1], all[i]) >= 0 {
				t.Fatalf("%s comes before %s", all[i-1], all[i])
			}
		}
	})
}
