package safety

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
)

// askStampCheck is the first byte of that question, as in package store.
const askStampCheck = 2

// ask puts a question to a node. The answer's head has that node's stamp for the thief.
func (s forgerScene) ask(node uint64, question []byte) (frame []byte, err error) {
	conn, err := s.open(s.nodes[node], node, "question")
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := sendOnLink(conn, question); err != nil {
		return nil, err
	}
	return readLinkFrame(conn)
}

// A node sets its disk aside if a question shows it a stamp that it has not sent the coordinator.
// The thief shows it every stamp that it can get, right after a write that is in no heartbeat.
func TestNoQuestionMakesANodeBelieveThatItsDiskIsOld(t *testing.T) {
	s := newForgerScene(t)
	victim, route, _ := s.leaderOf(s.key)
	id := route.context.Peer.StoreId
	// A node hangs up on a stamp that it did not sign for the coordinator.
	show := func(stamp incarnation.Stamp) ([]byte, error) {
		frame, err := s.ask(id, stamp.Append([]byte{askStampCheck}))
		if s.logged(victim, "joining again") > 0 {
			t.Fatalf("%s has set its disk aside: %s", victim.Name, victim.LogTail(3))
		}
		return frame, err
	}
	for round := range 5 {
		var told incarnation.Stamp
		labtest.Await(t, func() error {
			found, err := s.pd.GetStore(t.Context(),
				&pdpb.GetStoreRequest{Header: s.header, StoreId: id})
			if err == nil {
				told = pdext.HoldingIn(found.XXX_unrecognized).Stamp
			}
			if told.Writes == 0 {
				return fmt.Errorf("the coordinator has no stamp: %v", err)
			}
			return nil
		})
		s.write(fmt.Sprint(s.key, round), "", "a write")
		var frame []byte
		labtest.Await(t, func() (err error) {
			frame, err = show(told)
			return err
		})
		overheard := told
		overheard.Writes = binary.BigEndian.Uint64(frame)
		copy(overheard.Signature[:], frame[8:])
		show(overheard)
		told.Writes += 1 << 20
		show(told)
		for kind := range byte(4) {
			noise := make([]byte, rand.N(2*incarnation.StampBytes))
			for i := range noise {
				noise[i] = byte(rand.Uint32())
			}
			_, _ = s.ask(id, append([]byte{kind}, noise...))
		}
	}
	s.watchFor(time.Second, s.key, savedBalance)
	show(incarnation.Stamp{})
}
