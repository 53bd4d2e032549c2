package placement_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestAReceiptComesOnceItsReportsAreInTheMap(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	const ranges = 1000
	stream := a.send(protocol.AskForReceipt(protocol.Pack(knowing(1), many(ranges, 2)), 7))
	message, err := stream.Recv()
	labtest.Must(t, err)
	want(t, "the receipt", protocol.ReceiptOf(message), 7)
	want(t, "ranges", a.leader().RangeCount(), ranges)
}

func TestARefusedLookupAsksForItsRange(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	a.tell(report(200, "g", "p", 3, 1))
	g.loseASplit(a)
	b.lead()
	stream := b.send(protocol.AskForReceipt(protocol.PackAnswers(knowing(2), 1, nil), 1))
	_, err := stream.Recv()
	labtest.Must(t, err)
	b.refusesOrGives(4)
	message, err := stream.Recv()
	labtest.Must(t, err)
	want(t, "wanted ranges", protocol.WantedOf(message), []uint64{200})
}
