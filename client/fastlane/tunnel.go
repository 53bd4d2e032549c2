package fastlane

import (
	"crypto/tls"
	"io"
	"net"

	"github.com/ledgerline/meridian/client/holder"
)

// FeatureProofs is offered by a frontend that can prove its answers (see package proof).
const FeatureProofs Features = 1 << 2

// TunnelMagic opens a connection on which a relay names a member, in a byte of length and an
// address, and then carries bytes to that member and back. A gateway that can reach only relays
// gets its keys in this way, over a TLS connection of its own that the relay cannot read.
const TunnelMagic = "MRTN"

// OpenTunnel returns the address of the member that conn leads to from now on.
func OpenTunnel(conn net.Conn) (member string, err error) {
	if _, err := io.WriteString(conn, TunnelMagic); err != nil {
		return "", err
	}
	var size [1]byte
	if _, err := io.ReadFull(conn, size[:]); err != nil {
		return "", err
	}
	addr := make([]byte, size[0])
	_, err = io.ReadFull(conn, addr)
	return string(addr), err
}

// AcceptTunnel is the relay's side of OpenTunnel, after the magic.
func AcceptTunnel(conn net.Conn, member string) error {
	_, err := conn.Write(append([]byte{byte(len(member))}, member...))
	return err
}

// MustProve says whether a connection uses TLS, and the certificate of its other end is not a
// member's. Only the certificate counts, because a relay can claim in a roster to be a member.
func MustProve(state *tls.ConnectionState) bool {
	if state == nil {
		return false
	}
	certs := state.PeerCertificates
	return len(certs) == 0 || holder.Of(certs[0]).Role != "member"
}

// stateOf returns nil for a connection without TLS.
func stateOf(conn net.Conn) *tls.ConnectionState {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return nil
	}
	state := secured.ConnectionState()
	return &state
}
