package layout

import (
	"bytes"
	"testing"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

func TestSharesAddUpToOneCluster(t *testing.T) {
	for _, text := range []string{
		"0/1/1/1", "0/2/1/9", "0/4/2/50", "0/6/3/1000", "0/7/3/333", "0/320/16/10240",
		"0/10/5/100/5", "0/4/2/50/5",
	} {
		l, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		l.RangeBytes = 96e6
		l.FillerBytes = 1
		ranges := map[uint64]Range{}
		copies := map[uint64]int{}
		for l.Index = range l.Nodes {
			held := 0
			for r := range l.Share() {
				other, ok := ranges[r.Region.Id]
				if ok && (other.Region.String() != r.Region.String() || other.Bytes != r.Bytes) {
					t.Fatalf("%s: nodes disagree: %v and %v", text, other, r)
				}
				ranges[r.Region.Id] = r
				held = held + 1
				copies[r.Region.Id]++
			}
			if even := l.Ranges * l.replicas() / l.Nodes; l.Ranges%l.Nodes == 0 &&
				l.Nodes%l.Racks == 0 && held != even && l.Nodes >= l.replicas() {
				t.Errorf("%s: node %d holds %d replicas, want %d", text, l.Node(), held, even)
			}
		}
		var end []byte
		for i := range l.Ranges {
			r := ranges[uint64(l.Nodes+1+i)]
			s := rangedesc.Descriptor{Region: r.Region}
			racks := map[uint64]bool{}
			for _, p := range r.Region.GetPeers() {
				racks[(p.StoreId-1)%uint64(l.Racks)] = true
			}
			if s.Validate() != nil || !bytes.Equal(r.Region.StartKey, end) ||
				copies[r.Region.Id] != min(l.replicas(), l.Nodes) ||
				len(racks) != min(l.replicas(), l.Racks) {
				t.Fatalf("%s: range %d is wrong: %v", text, i, r)
			}
			for key := range l.Filler(r) {
				if !s.Contains(key) {
					t.Fatalf("%s: filler %q is outside %v", text, key, r)
				}
			}
			end = r.Region.EndKey
		}
		if len(end) != 0 {
			t.Errorf("%s: the last range ends at %q", text, end)
		}
	}
}

func TestParseRefusesNonsense(t *testing.T) {
	for _, text := range []string{
		"", "1/2/3", "0/6/3/10x", "6/6/3/10", "-1/6/3/10", "0/6/7/10", "0/6/3/0", "0/6/3/10/4",
		"0/6/3/10/", "0/6/3/10/5/5",
	} {
		if _, err := Parse(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
