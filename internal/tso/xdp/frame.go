package xdp

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/fastlane"
)

// These are offsets in an Ethernet frame that holds a UDP datagram, over IPv4 without options.
const (
	toMACAt       = 0
	fromMACAt     = 6
	etherTypeAt   = 12
	ipAt          = 14
	ipLengthAt    = ipAt + 2
	fragmentAt    = ipAt + 6
	timeToLiveAt  = ipAt + 8
	protocolAt    = ipAt + 9
	ipChecksumAt  = ipAt + 10
	fromIPAt      = ipAt + 12
	toIPAt        = ipAt + 16
	udpAt         = ipAt + 20
	fromPortAt    = udpAt
	toPortAt      = udpAt + 2
	udpLengthAt   = udpAt + 4
	udpChecksumAt = udpAt + 6
	payloadAt     = udpAt + 8
	// arrivalAt is where the program writes the time, over eight bytes that we have no use for.
	arrivalAt = ipAt + 4
)

const (
	// plainIPv4 is the first byte of an IPv4 header without options.
	plainIPv4    = 0x45
	dontFragment = 0x4000
	// fragmentBits are the flag "more fragments" and the fragment's offset.
	fragmentBits = 0x3fff
	timeToLive   = 64
)

var be = binary.BigEndian

// Path is the way that a request came. It is zero for one that came through a UDP socket.
type Path struct {
	ownMAC, lastHopMAC  [6]byte
	ownIP, senderIP     [4]byte
	ownPort, senderPort uint16
}

// IsZero says that the request did not come through this package.
func (p *Path) IsZero() bool { return p.ownPort == 0 }

// Sender is the address that the request came from.
func (p *Path) Sender() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(p.senderIP), p.senderPort)
}

// parseFrame takes a frame that the program has matched. The payload is nil if its length is false,
// or beyond what the protocol allows.
func parseFrame(frame []byte) (from Path, payload []byte) {
	from = Path{
		ownMAC: [6]byte(frame[toMACAt:]), lastHopMAC: [6]byte(frame[fromMACAt:]),
		ownIP: [4]byte(frame[toIPAt:]), senderIP: [4]byte(frame[fromIPAt:]),
		ownPort: be.Uint16(frame[toPortAt:]), senderPort: be.Uint16(frame[fromPortAt:]),
	}
	end := udpAt + int(be.Uint16(frame[udpLengthAt:]))
	if end < payloadAt || end > min(len(frame), payloadAt+fastlane.MaxDatagram) {
		return from, nil
	}
	return from, frame[payloadAt:end]
}

// writeAnswer builds the frame that takes a payload back along a path, and returns its length.
func writeAnswer(frame []byte, to *Path, payload []byte) int {
	frame = frame[:payloadAt+len(payload)]
	clear(frame[:payloadAt])
	copy(frame[toMACAt:], to.lastHopMAC[:])
	copy(frame[fromMACAt:], to.ownMAC[:])
	be.PutUint16(frame[etherTypeAt:], unix.ETH_P_IP)

	frame[ipAt] = plainIPv4
	be.PutUint16(frame[ipLengthAt:], uint16(len(frame)-ipAt))
	be.PutUint16(frame[fragmentAt:], dontFragment)
	frame[timeToLiveAt] = timeToLive
	frame[protocolAt] = unix.IPPROTO_UDP
	copy(frame[fromIPAt:], to.ownIP[:])
	copy(frame[toIPAt:], to.senderIP[:])
	be.PutUint16(frame[ipChecksumAt:], checksum(0, frame[ipAt:udpAt]))

	udpLength := uint16(len(frame) - udpAt)
	be.PutUint16(frame[fromPortAt:], to.ownPort)
	be.PutUint16(frame[toPortAt:], to.senderPort)
	be.PutUint16(frame[udpLengthAt:], udpLength)
	copy(frame[payloadAt:], payload)
	// UDP's pseudo-header is the protocol, the length, and the two addresses that precede it here.
	// A sum of zero reads as "no checksum", which does no harm.
	be.PutUint16(frame[udpChecksumAt:],
		checksum(unix.IPPROTO_UDP+uint32(udpLength), frame[fromIPAt:]))
	return len(frame)
}

// checksum is that of RFC 1071, continued from a partial sum.
func checksum(sum uint32, data []byte) uint16 {
	for ; len(data) >= 2; data = data[2:] {
		sum += uint32(be.Uint16(data))
	}
	if len(data) == 1 {
		sum += uint32(data[0]) << 8
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}
