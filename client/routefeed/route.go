package routefeed

import (
	"bytes"
	"iter"
)

// Route is the value of a page's record. The record's key is where the range starts.
type Route struct {
	Range, Version, ConfVer uint64
	Replicas                []Replica
	// Leader is an index in Replicas. It is 0 if no leader is known.
	Leader int
}

// Replica is one copy of a range.
type Replica struct{ ID, Node uint64 }

// append gives the leader a byte of its own, so that a change of leader patches only that. A
// replica's ID is usually a little above its range's, so the exclusive or of the two is short.
func (r *Route) append(b []byte) []byte {
	b = append(b, byte(r.Leader))
	b = appendNumber(b, r.Range)
	b = appendNumber(b, r.Version)
	b = appendNumber(b, r.ConfVer)
	for _, replica := range r.Replicas {
		b = appendNumber(b, replica.ID^r.Range)
		b = appendNumber(b, replica.Node)
	}
	return b
}

// decode reuses r.Replicas. It returns false for a gap, and for a value that is malformed.
func (r *Route) decode(value []byte) bool {
	if len(value) == 0 {
		return false
	}
	in := reader{rest: value[1:]}
	*r = Route{in.number(), in.number(), in.number(), r.Replicas[:0], int(value[0])}
	for len(in.rest) > 0 {
		r.Replicas = append(r.Replicas, Replica{in.number() ^ r.Range, in.number()})
	}
	return !in.hasFailed && r.Leader < len(r.Replicas)
}

// At reads the route to key into route, whose Replicas it reuses. The bounds that it returns are
// the caller's to keep.
func (t *Table) At(key []byte, route *Route) (_ Span, isKnown bool) {
	page := t.holder(Page, key)
	if page == nil {
		return Span{}, false
	}
	i := page.search(key)
	_, value := page.record(i)
	return Span{page.key(i), page.key(i + 1)}, route.decode(value)
}

// Addr returns a storage node's address, or "" if the table has none for it.
func (t *Table) Addr(node uint64) string {
	if nodes := t.holder(Nodes, nil); nodes != nil {
		return nodes.addrs[node]
	}
	return ""
}

// Pages yields the pages that overlap a span, in order. The table must not change meanwhile.
func (t *Table) Pages(span Span) iter.Seq[*Block] { return t.overlapping(Page, span) }

// EqualButForLeaders says whether two pages differ at most in who leads their ranges.
func (b *Block) EqualButForLeaders(other *Block) bool {
	if other == nil || !b.Equal(other.Span) || b.len() != other.len() {
		return false
	}
	afterLeader := func(value []byte) []byte { return value[min(1, len(value)):] }
	for i := range b.len() {
		key, value := b.record(i)
		otherKey, otherValue := other.record(i)
		isSameRoute := bytes.Equal(afterLeader(value), afterLeader(otherValue))
		if !bytes.Equal(key, otherKey) || !isSameRoute {
			return false
		}
	}
	return true
}
