package frontend

import "github.com/ledgerline/meridian/client/fastlane"

// SendToMember sends a member's own message to another member as a datagram, over the session that
// its frontend keeps for polls. A datagram is not held up behind a lost packet, as data on a TCP
// connection is. Nothing is sent if the message is too large or there is no session, so the caller
// must send it another way too. Only one goroutine may call it.
func (fe *Frontend) SendToMember(addr string, message []byte) {
	if len(message) > fastlane.MaxDatagramBody {
		return
	}
	l := fe.loops[len(fe.loops)-1]
	for _, link := range *l.links.Load() {
		session := link.Session()
		if link.Addr == addr && session != nil {
			fe.peerSerial++
			f := fastlane.Frame{Kind: fastlane.Peer, Serial: fe.peerSerial, Body: message}
			l.ping(session.Seal(&fe.peerPacket, f), session.To)
		}
	}
}
