package rollkeeper_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func (n *node) offerIn(founding protocol.Founding, serial uint64) pdext.Offer {
	offer := n.offer(trust.Member, 1, serial)
	offer.Founding = founding
	offer.Records = records
	return offer
}

func TestAKeeperTakesNoRollOfAnotherFoundingAndShowsItNone(t *testing.T) {
	n := newNode(t)
	n.founding = 77
	n.mustHold(5, n.offerIn(77, 5), "after its own founding's roll")
	n.mustHold(5, n.offerIn(78, 6), "after another founding's roll")
	_, status := n.put(trust.Member, pdext.OfferPath, n.offerIn(78, 1))
	if status == http.StatusOK {
		t.Error("it tells another founding what it holds")
	}
	n.mustHold(6, n.offerIn(protocol.NoFounding, 6), "after a roll of release 0.3.0")
}

// The machine does not reboot, and its next node has an empty disk and the same ID. A founding that
// is not known may be the same, so that the disk may have been put back.
func TestAMarkerBindsNoNodeOfAnotherFounding(t *testing.T) {
	for _, c := range []struct {
		first, second protocol.Founding
		holds         uint64
	}{{77, 78, 1}, {77, 77, 0}, {protocol.NoFounding, 78, 0}, {77, protocol.NoFounding, 0}} {
		n := newNode(t)
		n.founding = c.first
		n.mustHold(9, n.offerIn(c.first, 9), "in the first founding")
		n.fs = vfs.NewCrashableMem()
		n.founding = protocol.NoFounding
		n.cutPower()
		if _, err := n.Kept(); err != nil { // A recovery asks before the node has its fence.
			t.Fatal(err)
		}
		n.founding = c.second
		n.mustHold(c.holds, n.offerIn(c.second, 1),
			fmt.Sprintf("in founding %d, beside a marker of %d", c.second, c.first))
	}
}
