package placement

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/trust"
)

// This file fills the notary's seat that a storage node may have given to the coordinator's log.
// Package notary has the rules. A node asks the log only while its other notaries are too few or
// too slow, and with one call at a time.

const markPrefix = recordPrefix + "mark/"

// markTable maps a rangemap.NodeID to a *loggedMark. Each has a lock of its own, so that the marks
// of many nodes can share a round of consensus, and hold up no other change of the records.
type markTable struct{ byNode sync.Map }

// loggedMark is what the log holds for a node. mu is held until a change has been committed.
type loggedMark struct {
	mu   sync.Mutex
	held notary.Mark
}

func (t *markTable) of(id rangemap.NodeID) *loggedMark {
	found, _ := t.byNode.LoadOrStore(id, new(loggedMark))
	return found.(*loggedMark)
}

func (t *markTable) load(records map[string][]byte) error {
	for key := range records {
		name, isMark := strings.CutPrefix(key, markPrefix)
		id, err := strconv.ParseUint(name, 10, 64)
		if !isMark || err != nil {
			continue
		}
		if err := decodeRecord(records, key, &t.of(rangemap.NodeID(id)).held); err != nil {
			return err
		}
	}
	return nil
}

// Notarize answers a node's probe. It gives no answer to a node that may have been given up.
func (l *Leader) Notarize(
	ctx context.Context, id rangemap.NodeID, probe notary.Probe,
) (notary.Answer, error) {
	caller := trust.CallerFrom(ctx)
	own := l.seats.of(id).Seats
	err := l.besideLookups(func(*rangemap.Map) error {
		node := l.nodes[id]
		if node == nil {
			return registry.NoSuchNode(id)
		}
		if node.Record.Gone() || node.Record.BannedBy != 0 {
			return fmt.Errorf("%w: node %d has been given up", ErrRefused, id)
		}
		for _, forwarder := range own.Nodes() {
			other := l.nodes[rangemap.NodeID(forwarder)]
			mayForward := notary.MayForward(own) && other != nil && !other.Record.Gone()
			if mayForward && other.Record.CheckHolder(caller) == nil {
				return nil
			}
		}
		return node.Record.CheckHolder(caller)
	})
	if err != nil {
		return notary.Answer{}, l.Confirmed(ctx, err)
	}
	m := l.marks.of(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	next, isAccepted := probe.Accept(m.held)
	if next == m.held {
		err = l.Confirm(ctx)
	} else {
		// A commit shows as well as Confirm does that this member still led after the call began.
		err = l.commit(map[string]any{fmt.Sprintf("%s%d", markPrefix, id): next})
	}
	if err != nil {
		return notary.Answer{}, err
	}
	m.held = next
	// Only a restore or a recovery can make the log forget, and each begins a generation.
	return notary.Answer{
		Number: probe.Number, IsAccepted: isAccepted, Held: next, Era: l.fence.Generation,
	}, nil
}
