package store

import (
	"context"
	"errors"

	"github.com/ledgerline/meridian/internal/store/wire"
)

// The first byte of a question that one node puts to another with link.Mesh.Ask. The numbers are
// sent, so only add to the end.
const (
	askIsForgotten byte = iota + 1 // See latelocks.go.
	askStampCheck                  // See stampcheck.go.
	askOutcome                     // See outcomes.go.
	askRaise                       // See secondaries.go.
	askExpire                      // See outcomes.go.
	askYourLeader                  // Another question follows. See thirdnode.go.
)

// answerQuestion runs outside the loop. After an error, the node hangs up.
func (p *process) answerQuestion(
	ctx context.Context, from uint64, question []byte,
) ([]byte, error) {
	if len(question) == 0 || len(question) > wire.MaxBodyBytes {
		return nil, errors.New("a question is not as any node sends it")
	}
	switch question[0] {
	case askIsForgotten, askOutcome, askRaise, askExpire, askYourLeader:
		// Until its turn, a question holds only its frame, which counts against its certificate.
		asker := p.peerLane(ctx, from)
		if err := asker.acquire(ctx, asker.questions, 1); err != nil {
			return nil, err
		}
		defer asker.questions.Release(1)
		return p.answerAboutTxn(ctx, from, question[0], question[1:])
	case askStampCheck:
		return p.answerStampCheck(ctx, from, question[1:])
	}
	return nil, errors.New("a question is from a newer version")
}
