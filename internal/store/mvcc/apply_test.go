package mvcc

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func TestACommandThatCannotBeDecodedIsNotLoggedAndStopsNoReplica(t *testing.T) {
	db := openDB(t)
	for _, actions := range [][]kvrpcpb.PrewriteRequest_PessimisticAction{
		{-1}, {0, -1 << 31}, {-200, 2, -1},
	} {
		request := &kvrpcpb.PrewriteRequest{
			PrimaryLock: []byte("a"), StartVersion: 1, PessimisticActions: actions,
			Mutations: []*kvrpcpb.Mutation{{Key: []byte("a")}},
		}
		if command, err := Command(request); err == nil {
			t.Errorf("actions %v became the command %x", actions, command)
		}

		body, _ := request.Marshal()
		logged := append([]byte{1}, body...) // As version 0.1.0 logged it.
		batch := db.NewIndexedBatch()
		defer batch.Close()
		result, err := Apply(batch, new(Range), logged)
		if err != nil || result.TooLarge == nil || !batch.Empty() {
			t.Errorf("applying %x gave %+v, %v", logged, result, err)
		}
		// Other damage may be one replica's alone, and to skip it would make the replicas differ.
		if _, err := Apply(batch, new(Range), []byte{1, 0xff}); err == nil {
			t.Error("a corrupt command was skipped")
		}
	}
}
