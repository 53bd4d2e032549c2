package rollkeeper

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// markerBytes is more than any holding takes, so that each write replaces all of the last.
const markerBytes = 1024

// marker is the keeper's rollback marker: a copy of its holding in the machine's memory. The node's
// own marker would not do, since that is neither moved nor checked until the node has joined.
//
// A disk that is behind the marker was put back. The keeper is then still bound by what it forgot.
type marker struct {
	file    *machine.StoreMarker
	holding roll.Holding
	// founding is NoFounding if the node had no fence when it wrote this, or ran release 0.3.0.
	founding protocol.Founding
}

// markerContent is what the file holds.
type markerContent struct {
	roll.Holding
	Founding protocol.Founding `json:"founding,string,omitempty"`
}

// openMarker takes over from the last process that has run as this node since the machine booted.
func openMarker(m *machine.Machine, self pdext.Addressee) (*marker, error) {
	name := fmt.Sprintf("keeper-%x-%d", self.Cluster, self.Node)
	data, _, err := m.ReadStoreMarker(name)
	if err != nil {
		return nil, err
	}
	var last markerContent
	_ = json.Unmarshal(data, &last) // After a reboot there is none.
	if leadership.FoundingsDiffer(last.Founding, self.Founding) {
		last = markerContent{} // Another founding with this cluster's ID has given the node's too.
	}
	opened := &marker{holding: last.Holding, founding: cmp.Or(self.Founding, last.Founding)}
	opened.file, err = m.CreateStoreMarker(name, opened.encode(opened.holding))
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (m *marker) encode(h roll.Holding) []byte {
	encoded, _ := json.Marshal(markerContent{h, m.founding}) // It is a plain struct.
	return fmt.Appendf(nil, "%-*s", markerBytes, encoded)
}

// cover must succeed before anyone is told what the disk holds. It never moves the marker back.
func (m *marker) cover(disk roll.Holding) error {
	next := m.holding
	if next.Version.Before(disk.Version) {
		next = disk
	}
	next.Promised = max(m.holding.Promised, disk.Promised)
	if next == m.holding {
		return nil
	}
	if err := m.file.Write(m.encode(next)); err != nil {
		return err
	}
	m.holding = next
	return nil
}

// exposes says whether a disk has lost a roll.
func (m *marker) exposes(disk roll.Holding) bool { return disk.Version.Before(m.holding.Version) }
