package leadership

import "bytes"

// `meridian init --cluster-id` can found any number of clusters under one ID, as when a cutover is
// rehearsed. Their generations, terms and IDs all begin anew, so none of those can be compared
// between them. Whatever compares clusters' IDs must therefore compare their foundings too.

// unnamedFounding is protocol.UnnamedFounding.
const unnamedFounding = 1

// FoundingIn returns the protocol.Founding of the log that has these records. It is never 0.
func FoundingIn(records map[string][]byte) uint64 {
	origin, _ := OriginIn(records)
	return max(origin.Founding, unnamedFounding)
}

// FoundingsDiffer is false if either is 0, which is not known. Release 0.3.0 tells none to members,
// to keepers or to a recovery.
func FoundingsDiffer[Founding ~uint64](a, b Founding) bool { return a != 0 && b != 0 && a != b }

// foundingMemo spares each message the decoding of the Origin.
type foundingMemo struct {
	encoded  []byte
	founding uint64
}

// of returns 0 for a member whose group has not formed, since a rival founding may yet win.
func (m *foundingMemo) of(n *Node) uint64 {
	l := Log{Base: n.state, HardState: n.hardState} // Node.ownLog would copy entries too.
	if n.rejoin != nil {
		l = n.rejoin.own
	}
	if !l.founded() {
		return 0
	}
	if encoded := l.Base.Records[OriginKey]; m.founding == 0 || !bytes.Equal(encoded, m.encoded) {
		m.encoded = encoded
		m.founding = FoundingIn(l.Base.Records)
	}
	return m.founding
}
