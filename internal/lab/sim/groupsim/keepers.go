package groupsim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

// This file stands in for packages rollkeeper and rollpush. The decisions are those of the shipped
// package roll.

const (
	pushEvery   = 100 * time.Millisecond
	pushTimeout = 3 * time.Second
)

// keeper is a storage node, of which only its part in the roll is simulated.
type keeper struct {
	id   uint64
	disk keptDisk
	// It has had that disk's roll since storedAt, as far as its process can tell.
	storedAt time.Duration
	isDown   bool
	// isFull says that it answers, but that its disk takes no write.
	isFull bool
	// cutFrom has the members that neither reach it nor hear it.
	cutFrom    map[*Member]bool
	wallOffset time.Duration
}

type keptDisk struct {
	roll.Holding
	pdext.SignedRoll
}

func (k *keeper) addr() string { return fmt.Sprintf("node%d:1", k.id) }

func (k *keeper) isReachedBy(m *Member) bool { return !k.isDown && !k.cutFrom[m] }

func (k *keeper) wallMillis(w *World) int64 {
	return beginMillis + (w.now + k.wallOffset).Milliseconds()
}

// AddKeepers registers storage nodes in three zones. The group must have a leader.
func (w *World) AddKeepers(count int) {
	var zones []int
	for i := range count {
		zones = append(zones, i%3)
	}
	w.addKeepers(zones)
}

// AddKeepersIn is AddKeepers for zones of these sizes.
func (w *World) AddKeepersIn(sizes ...int) {
	var zones []int
	for zone, size := range sizes {
		zones = append(zones, slices.Repeat([]int{zone}, size)...)
	}
	w.addKeepers(zones)
}

func (w *World) addKeepers(zones []int) {
	records := map[string][]byte{}
	for i, zone := range zones {
		k := &keeper{id: uint64(i) + 1, cutFrom: map[*Member]bool{}}
		w.keepers = append(w.keepers, k)
		records[fmt.Sprint("placement/node/", k.id)] = fmt.Appendf(nil,
			`{"id":%d,"addr":%q,"labels":{"zone":"z%d"},"state":"serving","corroborates":true}`,
			k.id, k.addr(), zone)
	}
	w.Leader().Do(func(n *leadership.Node, t leadership.Time) {
		_ = n.Propose(t, n.Status().Term, 0, 0, records) // If this fails, no roll is ever kept.
	})
	for _, m := range w.Members {
		w.after(0, (&pusher{member: m}).tick)
	}
}

// pusher renews the roll whenever its member leads.
type pusher struct {
	member    *Member
	fence     leadership.Fence
	publisher *roll.Publisher
	reader    placement.RollReader
	// pending is the commit that has yet to be applied, or nil.
	pending map[string][]byte
}

func (p *pusher) tick() {
	p.step()
	p.member.world.after(pushEvery, p.tick)
}

func (p *pusher) step() {
	m := p.member
	if m.node == nil || m.frozen || !m.serving.Leads() {
		return
	}
	if p.fence != m.serving.Fence() {
		p.fence = m.serving.Fence()
		p.publisher = roll.NewPublisher(p.fence, m.node.IsOnEveryMember)
		p.pending = nil
	}
	state := m.node.State()
	for key, value := range p.pending {
		if !bytes.Equal(state.Records[key], value) {
			return
		}
	}
	if p.pending != nil {
		if walls, of := p.publisher.KeepersClocks(m.monotonic(), state); len(walls) > 0 {
			m.Do(func(n *leadership.Node, t leadership.Time) { n.HearKeepersClocks(t, walls, of) })
		}
	}
	contents, err := p.reader.Read(state)
	if err != nil {
		m.world.violatef("%s cannot read the roll's records: %v", m.name, err)
	}
	var calls []roll.Call
	p.pending, calls = p.publisher.Step(m.monotonic(), state, contents)
	if p.pending != nil {
		p.propose(p.publisher)
	}
	if floors := p.publisher.WantedFloors(); floors != nil {
		m.Do(func(n *leadership.Node, t leadership.Time) { n.RaiseFloors(t, *floors) })
	}
	for _, call := range calls {
		p.call(p.publisher, call)
	}
}

// propose tries again while the leader is busy, for as long as the term lasts.
func (p *pusher) propose(of *roll.Publisher) {
	if p.publisher != of {
		return
	}
	m := p.member
	m.Do(func(n *leadership.Node, t leadership.Time) {
		if n.Propose(t, p.fence.Term, 0, 0, p.pending) == leadership.ErrBusy {
			m.after(5*time.Millisecond, func() { p.propose(of) })
		}
	})
}

func (p *pusher) call(from *roll.Publisher, call roll.Call) {
	m := p.member
	w := m.world
	k := w.keepers[call.Node.ID-1]
	answer := func(after time.Duration, reply *roll.Answer) {
		m.after(after, func() {
			from.Answered(m.monotonic(), k.id, reply)
			p.step()
		})
	}
	life := m.life
	delay := w.Latency + w.upTo(w.Latency)
	if w.random.Float64() < w.Loss {
		delay = w.upTo(2 * pushTimeout) // It may arrive long after the leader has given up.
	}
	isReached := k.isReachedBy(m)
	if !isReached || delay >= pushTimeout {
		answer(pushTimeout, nil)
	}
	w.after(delay, func() {
		if isReached && k.isFull && call.Offer != nil {
			if delay < pushTimeout && m.life == life {
				answer(w.Latency, nil)
			}
			return
		}
		if isReached && !k.isDown {
			k.store(w.now, call)
		}
		if isReached && delay < pushTimeout && m.life == life {
			answer(w.Latency, k.answer(w, call))
		}
	})
}

func (k *keeper) answer(w *World, call roll.Call) *roll.Answer {
	a := &roll.Answer{Holding: k.disk.Holding, WallMillis: k.wallMillis(w), Age: w.now - k.storedAt}
	if call.ShowAfter != (roll.Version{}) && call.ShowAfter.Before(k.disk.Version) {
		held, _ := pdext.OpenRoll(nil, k.disk.Signed) // That only unwraps it.
		a.Roll = &held
		a.Records = k.disk.Records
	}
	return a
}

func (k *keeper) store(now time.Duration, call roll.Call) {
	r := call.Offer
	if r == nil || !k.disk.Accepts(*r) || (k.disk.Digest != r.Digest && call.Records == nil) {
		return
	}
	if k.disk.Digest != r.Digest {
		k.disk.Records = call.Records
	}
	k.disk.Holding = k.disk.With(*r)
	var withoutTLS *trust.Identity
	k.disk.Signed, _ = withoutTLS.Sign(r.Statement()) // That only wraps it.
	k.storedAt = now
}

// askKeepers puts the keepers in place of a survey's other nodes. Each answers within the span.
func (w *World) askKeepers(asker *Member, survey *recovery.Survey, span time.Duration) {
	if len(w.keepers) > 0 {
		clear(survey.Nodes)
	}
	for _, k := range w.keepers {
		survey.Nodes[k.addr()] = nil
		w.after(w.upTo(span), func() {
			if k.isReachedBy(asker) {
				survey.Nodes[k.addr()] = k.tell(w)
			}
		})
	}
}

// tell never says that the node reaches a leader, so that no safety rests on that.
func (k *keeper) tell(w *World) *pdext.RecoveryInfo {
	var writeFailure string
	if k.isFull {
		writeFailure = "no space left on device"
	}
	return &pdext.RecoveryInfo{
		Cluster:      w.checker.cluster,
		Node:         k.id,
		WallMillis:   k.wallMillis(w),
		WriteFailure: writeFailure,
		Kept: &pdext.KeptRoll{
			SignedRoll: k.disk.SignedRoll, Promised: k.disk.Promised, Age: w.now - k.storedAt,
		},
	}
}

func (w *World) callOnKeepers(asker *Member, plan recovery.Plan) {
	for _, k := range w.keepers {
		if plan.HasRoll && k.isReachedBy(asker) && !k.isFull {
			k.disk.Promised = max(k.disk.Promised, plan.Generation)
		}
	}
}
