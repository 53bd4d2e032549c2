package adminserver

import (
	"context"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/roll"
)

// awaitFirstRoll delays a backup that is asked for just after the first nodes have joined, since
// one without a roll cannot be restored without an operator's word. The roll may never begin, as
// when the nodes' ports are closed, so the wait is short.
func (s *Server) awaitFirstRoll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, placement.EvidenceLifetime)
	defer cancel()
	var reader placement.RollReader
	for {
		state := s.member.State()
		if _, hasRoll := roll.LedgerIn(state.Records); hasRoll {
			return
		}
		contents, err := reader.Read(state)
		isDue := err == nil && roll.MayBegin(state, contents)
		if !isDue || !machine.Sleep(ctx, settlingCheckEvery) {
			return
		}
	}
}
