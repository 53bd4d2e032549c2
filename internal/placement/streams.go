package placement

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// maxStreamsPerNode bounds the open streams on which one node is sent the same message.
const maxStreamsPerNode = 4

// streams has the sessions on which each node has sent something. The map lock guards it.
//
// It is not enough to keep the session with the latest message. A message on a stream that the node
// has abandoned can arrive after those on its new stream, for example when another member forwards
// it. The new stream may then send nothing more for a long time. So all open streams are kept, and
// messages to the node are sent on all of them.
type streams map[rangemap.NodeID][]*Session

func (ss streams) add(node rangemap.NodeID, s *Session) {
	if slices.Contains(ss[node], s) || !s.isOpen() {
		return
	}
	open := append(ss.open(node), s)
	if len(open) > maxStreamsPerNode {
		open[0].end(ErrReportAgain) // If the node still reads this one, it opens another.
		open = open[1:]
	}
	ss[node] = open
}

// open returns a node's open sessions, in a slice that is the caller's to keep.
func (ss streams) open(node rangemap.NodeID) []*Session {
	return slices.DeleteFunc(slices.Clone(ss[node]), func(s *Session) bool { return !s.isOpen() })
}

func (ss streams) endAll(why error) {
	for _, sessions := range ss {
		for _, s := range sessions {
			s.end(why)
		}
	}
}

func (s *Session) isOpen() bool { return s.Err() == nil }
