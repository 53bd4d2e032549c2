package reporter

import (
	"iter"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// oneRange is a node that leads range 1. The methods that it lacks are not called.
type oneRange struct {
	Node[int]
	marks          Marks
	hasOwnDownTime bool
}

func (n *oneRange) Now() Tick                { return 1 }
func (n *oneRange) Fence() model.Fence       { return model.Fence{Generation: 1, Term: 1} }
func (n *oneRange) FormatLevel() int         { return protocol.UnheardLevel }
func (n *oneRange) Leads(int) bool           { return true }
func (n *oneRange) Busiest(int) []uint64     { return nil }
func (n *oneRange) Marks(int) *Marks         { return &n.marks }
func (n *oneRange) IsMoving(int) bool        { return false }
func (n *oneRange) MayReport(int) bool       { return true }
func (n *oneRange) HasOwnDownTime(int) bool  { return n.hasOwnDownTime }
func (n *oneRange) Describe(int) model.Range { return model.Range{ID: 1} }

func (n *oneRange) Report(int) Report {
	return Report{RegionHeartbeatRequest: new(pdpb.RegionHeartbeatRequest)}
}

func (n *oneRange) Led() iter.Seq2[uint64, int] {
	return func(yield func(uint64, int) bool) { yield(1, 1) }
}

func TestWhenARangeReportsThoughItsNodeListsUnheardPeers(t *testing.T) {
	n := new(oneRange)
	p := New[int](1, n)
	p.TakeBatch(true) // This is the digest.
	expect := func(after string, want int) {
		t.Helper()
		if got := len(p.TakeBatch(true).Reports); got != want {
			t.Errorf("%d reports after %s, want %d", got, after, want)
		}
	}
	p.NotePeerChanged(1)
	expect("a death before the first list", 1)
	p.SetUnheard(model.Unheard{{Peer: 2, Seconds: 1}})
	expect("the first list", 1)
	p.NotePeerChanged(1)
	expect("a return", 0)
	n.hasOwnDownTime = true
	p.NotePeerChanged(1)
	expect("a cut", 1)
	n.hasOwnDownTime = false
	p.NotePeerChanged(1)
	expect("the end of the cut", 1)
}

func TestEachStreamHasTheUnheardPeersBeforeItsDigest(t *testing.T) {
	p := New[int](1, new(oneRange))
	p.SetUnheard(model.Unheard{{Peer: 2, Seconds: 1}})
	p.TakeBatch(true)
	p.BeginStream()
	messages := p.TakeBatch(true).Messages(7)
	_, list, _ := protocol.UnheardOf(messages[0])
	if list.SecondsOf(2) == 0 {
		t.Fatal("the stream does not begin with the list")
	}
	if _, digest, _ := protocol.DigestOf(messages[1]); digest == nil {
		t.Error("no digest follows the list")
	}
}
