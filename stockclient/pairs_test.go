package stockclient

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func TestOnlyTheKeysThatWereAskedForAreTaken(t *testing.T) {
	b := []byte("b")
	d := []byte("d")
	locked := func(key []byte) *kvrpcpb.KeyError {
		return &kvrpcpb.KeyError{Locked: &kvrpcpb.LockInfo{Key: key}}
	}
	for name, c := range map[string]struct {
		request any
		asked   string
	}{
		"a batch":        {&kvrpcpb.BatchGetRequest{Keys: [][]byte{b, d}}, "bd"},
		"a scan":         {&kvrpcpb.ScanRequest{StartKey: b, EndKey: d}, "bc"},
		"to the end":     {&kvrpcpb.ScanRequest{StartKey: b}, "bcde"},
		"in reverse":     {&kvrpcpb.ScanRequest{StartKey: d, EndKey: b, Reverse: true}, "bc"},
		"from the end":   {&kvrpcpb.ScanRequest{EndKey: d, Reverse: true}, "de"},
		"to the start":   {&kvrpcpb.ScanRequest{StartKey: b, Reverse: true}, "a"},
		"no such number": {nil, ""},
	} {
		for form, pairOf := range map[string]func(key []byte) *kvrpcpb.KvPair{
			"a value": func(key []byte) *kvrpcpb.KvPair { return &kvrpcpb.KvPair{Key: key} },
			"a lock": func(key []byte) *kvrpcpb.KvPair {
				return &kvrpcpb.KvPair{Error: locked(key)}
			},
		} {
			var taken []byte
			for _, key := range []byte("abcde") {
				reply := &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{pairOf([]byte{key})}}
				if !hasForeignPairs(c.request, reply) {
					taken = append(taken, key)
				}
			}
			if string(taken) != c.asked {
				t.Errorf("%s: %s is taken at %q, and not %q", name, form, taken, c.asked)
			}
		}
	}
}
