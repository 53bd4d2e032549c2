package placement

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file keeps each storage node's notaries in the log, and tells the node of them. Package
// seats makes every decision. A node that has no incarnations, such as TiKV, has no notaries and is
// nobody's.

const (
	seatsPrefix = recordPrefix + "seats/"
	// seatsFormatLevel is the format level from which nodes have notaries.
	seatsFormatLevel = 2

	// notaryDeadAfter is the silence after which a notary is replaced. It outlasts a restart of the
	// process, and a change of seats copies no data, so there is no reason to wait for a reboot.
	notaryDeadAfter = 10 * time.Second
	// seatsReviewInterval is half the interval of the heartbeats that carry each step of a change.
	seatsReviewInterval = protocol.HeartbeatInterval / 2
)

// seatTable has a lock of its own, so that no lookup of a route waits for a review. It is never
// held together with the map lock, except while a term is loaded.
type seatTable struct {
	mu sync.Mutex
	seats.Table
	// relieved is what Table.Relieved said at the last review. It is read without the lock.
	relieved atomic.Pointer[map[uint64]bool]
}

func (t *seatTable) of(node rangemap.NodeID) seats.Record {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.Of(uint64(node))
}

func (t *seatTable) noteConsent(node rangemap.NodeID, consent seats.Consent) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.NoteConsent(uint64(node), consent)
}

func (t *seatTable) review(in seats.Review) map[uint64]seats.Record {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.relieved.Store(new(t.Relieved(in.Nodes)))
	return t.Review(in)
}

func (t *seatTable) put(records map[uint64]seats.Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for node, record := range records {
		t.Put(node, record)
	}
}

func seatsKey(node uint64) string { return seatsPrefix + strconv.FormatUint(node, 10) }

func (l *Leader) loadSeats(records map[string][]byte) error {
	for id := range l.nodes {
		var record seats.Record
		if err := decodeRecord(records, seatsKey(uint64(id)), &record); err != nil {
			return err
		}
		l.seats.Put(uint64(id), record)
	}
	return nil
}

func (l *Leader) hasSeats(node *registry.Node) bool {
	return node != nil && node.Record.Can(protocol.Notarizes) &&
		node.Record.State != rangemap.Removed && l.FormatLevel() >= seatsFormatLevel
}

// isNeededAsNotary says that a node which is leaving has yet to be replaced. It needs the map lock.
func (l *Leader) isNeededAsNotary(id rangemap.NodeID) bool {
	if node := l.nodes[id]; node != nil && node.DiskFormatLevel > uint64(l.FormatLevel()) {
		return true // It may have seats that a restore has forgotten (level1_restored.go).
	}
	relieved := l.seats.relieved.Load()
	return l.hasSeats(l.nodes[id]) && (relieved == nil || !(*relieved)[uint64(id)])
}

// exchange takes the nodes that an accepted heartbeat rules out as its sender's notaries, and its
// letters. It returns those that wait for the sender.
func (t *seatTable) exchange(
	id rangemap.NodeID, unreachable []uint64, sent []seats.Letter,
) []seats.Letter {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.NoteUnreachable(uint64(id), unreachable)
	return t.Exchange(uint64(id), sent)
}

// Seating takes the consent of a heartbeat that Heartbeat has accepted, and returns what to tell
// the node of its notaries. Every other caller passes a zero consent.
func (l *Leader) Seating(id rangemap.NodeID, consent seats.Consent) (s pdext.Seating, err error) {
	l.seats.noteConsent(id, consent)
	assignment := l.seats.of(id).Assignment
	err = l.besideLookups(func(*rangemap.Map) error {
		if !l.hasSeats(l.nodes[id]) {
			return nil
		}
		s.Assignment = assignment
		s.Addrs = map[uint64]string{}
		for _, notary := range s.Nodes() {
			known := l.nodes[rangemap.NodeID(notary)]
			if known != nil && known.Record.Gone() {
				s.Gone = append(s.Gone, notary)
			} else if known != nil {
				s.Addrs[notary] = known.Record.Addr
			}
		}
		return nil
	})
	return s, err
}

// DurableSeats returns notaries without a majority of which a node answers no request. They are
// empty if it is not known to have any. They stay the same once the node has been given up.
func (l *Leader) DurableSeats(id rangemap.NodeID) seats.Seats {
	if record := l.seats.of(id); record.Seated || record.Agreed {
		return record.Durable()
	}
	return nil
}

// MayHaveUnknownSeats says that a node may rely on notaries which a restore has forgotten. It goes
// by the level of the nodes' disks, since the log's may be behind (level1_restored.go).
func (l *Leader) MayHaveUnknownSeats(id rangemap.NodeID) (mayHave bool) {
	if l.fence.Generation == 1 || len(l.DurableSeats(id)) > 0 {
		return false
	}
	l.ranges.besideLookups(func(*rangemap.Map) {
		for _, node := range l.nodes {
			mayHave = mayHave || node.DiskFormatLevel >= seatsFormatLevel
		}
	})
	return mayHave
}

func (l *Leader) seatsLoop() {
	for l.ctx.Err() == nil {
		l.reviewSeatsUntilAChange()
	}
}

// reviewSeatsUntilAChange waits for the roll beside its reviews, and only once. The log grows all
// the time, so each new wait would ask for a later roll, and a slow one would never be in time.
func (l *Leader) reviewSeatsUntilAChange() {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	var isSettled atomic.Bool
	waiting.Go(func() {
		for l.AwaitRoll(ctx) != nil {
			if !machine.Sleep(ctx, seatsReviewInterval) {
				return
			}
		}
		isSettled.Store(true)
	})
	for hasChanged := false; !hasChanged && machine.Sleep(ctx, seatsReviewInterval); {
		if l.isUnproven() {
			continue // The roll may have later seats.
		}
		var err error
		l.recordsMu.Lock()
		hasChanged, err = l.reviewSeats(isSettled.Load())
		l.recordsMu.Unlock()
		if err != nil {
			slog.Debug("cannot change the seats of notaries", "error", err)
		}
	}
}

// reviewSeats takes every node's seats one step further. The caller holds recordsMu, so no node is
// given up or granted an incarnation meanwhile.
func (l *Leader) reviewSeats(isSettled bool) (hasChanged bool, _ error) {
	review := seats.Review{Generation: l.fence.Generation, IsSettled: isSettled}
	err := l.besideLookups(func(m *rangemap.Map) error {
		review.Needs = l.findNeeds(m)
		for _, n := range m.Nodes() {
			if l.hasSeats(l.nodes[n.ID]) {
				review.Nodes = append(review.Nodes, l.asNotary(n))
			}
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	changed := l.seats.review(review)
	if len(changed) == 0 {
		return false, nil
	}
	values := map[string]any{}
	for node, record := range changed {
		values[seatsKey(node)] = record
	}
	if err := l.commit(values); err != nil {
		return true, err
	}
	l.seats.put(changed)
	return true, nil
}

func (l *Leader) asNotary(n *rangemap.Node) seats.Node {
	state := l.nodes[n.ID]
	notary := seats.Node{
		ID: uint64(n.ID), Holder: state.Record.Holder,
		Zone: n.Labels["zone"], Rack: n.Labels["rack"], Host: n.Labels["host"],
		IsAccused: state.Accuser != 0, Accuses: state.Record.BansPending,
		IsInMaintenance: n.Maintenance,
	}
	switch silence := l.now() - n.HeardAt; {
	case state.Record.Gone() || state.Record.BannedBy != 0:
		notary.Health = seats.Gone
	case silence >= notaryDeadAfter:
		notary.Health = seats.Dead
	case n.State == rangemap.Draining:
		notary.Health = seats.Leaving
	case silence >= rangemap.AliveWithin || state.AcceptedAt == 0:
		notary.Health = seats.Quiet
	}
	return notary
}
