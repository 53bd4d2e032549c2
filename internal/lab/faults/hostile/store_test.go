package hostile

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
)

// losingCoordinator registers the first node, but loses that answer, as in a change of leader.
type losingCoordinator struct {
	pdpb.PDClient
	lastID, occupant uint64
}

func (c *losingCoordinator) AllocID(
	context.Context, *pdpb.AllocIDRequest, ...grpc.CallOption,
) (*pdpb.AllocIDResponse, error) {
	c.lastID++
	return &pdpb.AllocIDResponse{Id: c.lastID}, nil
}

func (c *losingCoordinator) PutStore(
	_ context.Context, request *pdpb.PutStoreRequest, _ ...grpc.CallOption,
) (*pdpb.PutStoreResponse, error) {
	switch c.occupant {
	case 0:
		c.occupant = request.Store.Id
		return nil, errors.New("not leader")
	case request.Store.Id:
		return new(pdpb.PutStoreResponse), nil
	}
	return nil, errors.New("duplicate address")
}

func TestARogueNodeRegistersThoughItsFirstAnswerIsLost(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	p := &Peer{ctx: ctx}
	if id := p.registerUntilAccepted(new(losingCoordinator), "127.0.0.1:600"); id != 1 {
		t.Errorf("the node has the ID %d", id)
	}
}
