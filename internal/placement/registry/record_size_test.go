package registry

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestANodesRecordIsBoundedAsItIsEncoded(t *testing.T) {
	escaped := strings.Repeat("<", MaxNameBytes)
	plain := strings.Repeat("a", MaxNameBytes)
	long := map[string]string{plain: plain}
	many := map[string]string{}
	for _, name := range strings.Split("abcdefgh", "") {
		many[name] = plain
	}
	bulky := map[string]string{escaped: escaped}
	old := Record{NodeRecord: rangemap.NodeRecord{Addr: escaped, Labels: bulky}}
	for name, test := range map[string]struct {
		joiner Joiner
		old    Record
		fits   bool
	}{
		"long plain text":    {Joiner{Addr: plain, Labels: long}, old, true},
		"many labels":        {Joiner{Addr: "a:1", Labels: many}, Record{}, false},
		"escaped labels":     {Joiner{Addr: "a:1", Labels: bulky}, Record{}, false},
		"an escaped address": {Joiner{Addr: escaped}, Record{}, false},
		"what 0.1.0 took":    {Joiner{Addr: escaped, Labels: bulky, Version: "2"}, old, true},
	} {
		if err := test.joiner.checkDescription(test.old); (err == nil) != test.fits {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, state := range []rangemap.State{rangemap.Serving, rangemap.Removed} {
		old.State = state
		old.ShrinkIfRemoved()
		if (old.Labels == nil) != (state == rangemap.Removed) {
			t.Errorf("a node in the state %v has %d bulky labels", state, len(old.Labels))
		}
	}
}
