package registry

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

func TestANodeHasOnlyTheAbilitiesThatItDeclares(t *testing.T) {
	declaring := func(a protocol.Abilities) []byte {
		store := new(metapb.Store)
		protocol.AddAbilities(store, a)
		return store.XXX_unrecognized
	}
	const some = protocol.Corroborates | protocol.SearchesLocks
	const all = protocol.AllAbilities
	for name, c := range map[string]struct {
		says []byte
		run  uint64
		want protocol.Abilities
		// looksOurs is what release 0.2.0 reads, in both the description and the record.
		looksOurs bool
	}{
		"TiKV":                      {nil, 0, 0, false},
		"release 0.2.0":             {tuple.Field(7101), 7, all, true},
		"the reference node":        {declaring(all), 7, all, true},
		"its record from the roll":  {declaring(all), 0, all, true},
		"another engine":            {declaring(some), 0, some, false},
		"another with incarnations": {declaring(some), 7, some, false},
		"only incarnations":         {nil, 7, impliedByIncarnation, false},
	} {
		var record Record
		record.Declared = declare(protocol.AbilitiesOf(&metapb.Store{XXX_unrecognized: c.says}))
		record.Incarnations.Incarnation.Run = c.run
		encoded, _ := json.Marshal(record)
		var logged Record
		if err := json.Unmarshal(encoded, &logged); err != nil {
			t.Fatal(err)
		}
		for ability := protocol.Corroborates; ability <= all; ability <<= 1 {
			if logged.Can(ability) != c.want.Has(ability) {
				t.Errorf("%s is misjudged on ability %d: %s", name, ability, encoded)
			}
		}
		if tuple.Read(c.says, 7101) != c.looksOurs ||
			strings.Contains(string(encoded), `"corroborates":true`) != c.looksOurs {
			t.Errorf("release 0.2.0 would misjudge %s: %s", name, encoded)
		}
	}
}
