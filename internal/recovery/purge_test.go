package recovery

import (
	"encoding/json"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/routesync"
)

func TestAPlanOutranksThePurgesThatItsLogLacks(t *testing.T) {
	s := nodes()
	s.SwitchedOff = backup.Members.Addrs()
	p, err := s.Restoration(backup, backup.Members, now)
	if err != nil {
		t.Fatal(err)
	}
	var purge routesync.Purge
	err = json.Unmarshal(p.State.Records["placement/route-purge"], &purge)
	if err != nil || purge.Number != p.Generation {
		t.Errorf("generation %d begins with the purge %+v: %v", p.Generation, purge, err)
	}
}

func TestARestoreRevivesNoSilence(t *testing.T) {
	const key = "placement/silences"
	old := backup
	old.Records = map[string][]byte{key: []byte(`{"3":30000000000}`)}
	p, err := newKeepers(t).Restoration(old, members, now)
	if err != nil || p.State.Records[key] != nil {
		t.Errorf("the new generation begins with the silences %s (%v)", p.State.Records[key], err)
	}
}
