package frontend

import (
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// membersMaxSilence is how long a member keeps a silent session with another. Their own datagrams
// need its keys, and a new handshake is far less likely to get through congestion than they are.
const membersMaxSilence = 5 * time.Second

// SendToMember sends a member's own message to another member as a datagram, over the session that
// its frontend keeps for polls. A datagram is not held up behind a lost packet, as data on a TCP
// connection is. Nothing is sent if the message is too large or there is no session, so the caller
// must send it another way too. It returns true if the datagram has left on a path that is known to
// carry them. Only one goroutine may call it.
func (fe *Frontend) SendToMember(addr string, message []byte) (isLikelyToArrive bool) {
	if len(message) > fastlane.MaxDatagramBody {
		return false
	}
	l := fe.loops[len(fe.loops)-1]
	for _, link := range *l.links.Load() {
		session := link.Session()
		if link.Addr == addr && session != nil {
			fe.peerSerial++
			f := fastlane.Frame{Kind: fastlane.Peer, Serial: fe.peerSerial, Body: message}
			l.ping(session.Seal(&fe.peerPacket, f), session.To)
			isLikelyToArrive = session.UsesDatagrams()
		}
	}
	return isLikelyToArrive
}
