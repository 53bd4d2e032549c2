package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/shape"
)

// maxCopyBytes bounds the real data of a copy, which may have to wait in memory to be installed in one batch.
// It is twice the size at which the planner splits a range.
const maxCopyBytes = 512 << 20

func decodeManifest(data []byte, node uint64) (m manifest, err error) {
	if err := json.Unmarshal(data, &m); err != nil {
		return m, err
	}
	if err := m.Shape.Validate(); err != nil {
		return m, err
	}
	if self := m.Shape.PeerOn(node); self == nil || self.Id != m.RecipientID ||
		m.Index < birthIndex || m.Term < birthTerm || m.SenderTerm < m.Term {
		return m, errors.New("a copy is for another node, or from no point in its range's log")
	}
	return m, nil
}

// receiveCopy serves the other end of sendCopy. Nothing is installed until all has arrived.
func (n *node) receiveCopy(ctx context.Context, _ uint64, s *link.Stream) error {
	frame, err := s.Receive()
	if err != nil {
		return err
	}
	m, err := decodeManifest(frame, n.id)
	if err != nil {
		return err
	}
	id := m.Shape.Region.Id
	var staged *staging
	verdict, err := await(ctx, n, func(finish func(string)) {
		verdict := n.judgeCopy(m)
		if verdict == verdictSend && (n.copiesIn[id] || len(n.copiesIn) >= maxCopies) {
			verdict = "this node is receiving all the copies that it can"
		} else if verdict == verdictSend {
			n.copiesIn[id], staged = true, n.disk.stage(id, n.vacant(m.Shape))
		}
		finish(verdict)
	})
	if err == nil && verdict == verdictSend {
		defer func() { _ = n.post(ctx, func() { delete(n.copiesIn, id) }) }()
		if err = n.receiveChunks(ctx, s, m.Shape, staged); err != nil {
			staged.discard()
			return err
		}
		verdict, err = await(ctx, n, func(finish func(string)) { finish(n.install(m, staged)) })
	}
	if err != nil {
		return err
	}
	return s.Send([]byte(verdict))
}

func (n *node) receiveChunks(ctx context.Context, s *link.Stream, of shape.Shape, staged *staging) error {
	if err := s.Send([]byte(verdictSend)); err != nil {
		return err
	}
	lower, upper := mvcc.Span(of.Region.StartKey, of.Region.EndKey)
	for staged.bytes() < maxCopyBytes {
		chunk, err := s.Receive()
		if err != nil {
			return err
		}
		if len(chunk) == 0 {
			return staged.seal()
		}
		charge, err := stageChunk(chunk, lower, upper, staged.batch)
		if err == nil {
			err = errors.Join(staged.spill(), pay(ctx, n.copyIn, charge))
		}
		if err != nil {
			return err
		}
		n.Counts.CopiedInBytes.Add(charge)
	}
	return fmt.Errorf("range %d holds over %d bytes: split it before moving it", of.Region.Id, maxCopyBytes)
}

func stageChunk(chunk, lower, upper []byte, staged *pebble.Batch) (charge uint64, err error) {
	chunk, err = readNumbers(chunk, &charge)
	for err == nil && len(chunk) > 0 {
		var keySize, valueSize uint64
		if chunk, err = readNumbers(chunk, &keySize, &valueSize); err != nil {
			break
		}
		if size := uint64(len(chunk)); keySize > size || valueSize > size-keySize {
			return 0, errors.New("a chunk is cut short")
		}
		key := chunk[:keySize]
		if bytes.Compare(key, lower) < 0 || bytes.Compare(key, upper) >= 0 {
			return 0, errors.New("a chunk has a key outside its range")
		}
		err, chunk = staged.Set(key, chunk[keySize:keySize+valueSize], nil), chunk[keySize+valueSize:]
	}
	return min(charge, maxCharge), err
}

// judgeCopy gives the verdict on a copy, were it installed now.
func (n *node) judgeCopy(m manifest) string {
	region := m.Shape.Region
	if r := n.replicas[region.Id]; r != nil {
		n.advance(r)
	}
	switch r := n.replicas[region.Id]; {
	case r == nil:
	case n.held(r):
		return "this node is not yet sure of its disk"
	case r.self.Id == m.RecipientID:
		if n.hasEntry(r, m.Index, m.Term) {
			return verdictHeld
		}
	case r.Region.RegionEpoch.ConfVer < region.RegionEpoch.ConfVer:
		n.destroy(r, "the range has a later replica on this node")
	default:
		return "this node has a later replica of the range"
	}
	if n.buried(m.Shape) {
		return "the replica was removed"
	}
	for _, r := range n.overlapping(region.StartKey, region.EndKey) {
		absorbed := r.Frozen() && r.Merge.Target == region.Id && r.Region.RegionEpoch.Version < region.RegionEpoch.Version
		if r.id() != region.Id && !absorbed {
			// It has yet to apply a split or to learn of its removal. Either way it should find out.
			n.unsettle(r)
			return fmt.Sprintf("range %d still holds some of these keys here", r.id())
		}
	}
	return verdictSend
}

// hasEntry says whether the log reaches a committed entry. Then it may also hold later ones that were
// acknowledged, which a copy must not replace.
func (n *node) hasEntry(r *replica, index, term uint64) bool {
	if index <= r.Applied || index > r.Last || n.wake(r) == nil {
		return index <= r.Applied
	}
	found, err := r.group.log.Term(index)
	return err == nil && found == term
}

// vacant says whether a copy would replace nothing. Only then may its data be stored ahead of its replica.
func (n *node) vacant(s shape.Shape) bool {
	return n.replicas[s.Region.Id] == nil && len(n.overlapping(s.Region.StartKey, s.Region.EndKey)) == 0
}

func (n *node) install(m manifest, staged *staging) string {
	defer staged.discard()
	if verdict := n.judgeCopy(m); verdict != verdictSend {
		return verdict
	}
	if staged.spilt > 0 && !n.vacant(m.Shape) {
		return "a replica has come in the way"
	}
	p := progress{
		Term: m.SenderTerm,
		Base: m.Index, BaseTerm: m.Term, Last: m.Index, Applied: m.Index, Marks: m.Marks,
	}
	if old := n.replicas[m.Shape.Region.Id]; old != nil {
		if old.Term >= p.Term {
			p.Term, p.Vote = old.Term, old.Vote
		}
		n.forget(old)
		n.disk.deleteData(old.Shape)
	}
	for _, absorbed := range n.overlapping(m.Shape.Region.StartKey, m.Shape.Region.EndKey) {
		n.destroy(absorbed, "its target arrived with its keys")
	}
	n.disk.deleteData(m.Shape) // A crash may have left an earlier copy's table without its replica.
	if staged.spilt > 0 {
		// The batch so far goes first, or its deletions would fall on the table.
		if n.disk.fail(n.commit()); n.disk.err == nil {
			n.disk.fail(staged.ingest())
		}
	}
	n.disk.fail(n.disk.batch.Apply(staged.batch, nil))
	n.create(m.Shape, p)
	return verdictHeld
}
