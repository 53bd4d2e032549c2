package network

// A firewall, a NAT or an equal-cost route treats each flow by itself, so it can break one while a
// new one between the same two hosts works. The rules here tell flows apart by their ports.

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Flows chooses TCP connections and UDP flows. The zero value chooses none.
type Flows struct {
	// protocol is zero for both.
	protocol uint8
	// isOnePath chooses the flows that hash to the first of four paths.
	isOnePath bool
	// A flow is chosen unless one of its ports is among these, if there are any.
	spared portRange
}

// OnePathInFour are the flows that cross one of four equal-cost paths.
var OnePathInFour = Flows{isOnePath: true}

type portRange struct{ first, last uint16 }

func (r portRange) has(port uint16) bool { return r.first <= port && port <= r.last }

var (
	// ephemeralPorts are Linux's default.
	ephemeralPorts = portRange{32768, 60999}
	// sparePorts lie outside those, and outside the ports at which package cluster listens.
	sparePorts = [2]portRange{{1024, 9999}, {61000, 65535}}
)

// These are offsets in an IPv4 packet without options.
const (
	senderPortOffset   = ipHeaderBytes
	receiverPortOffset = ipHeaderBytes + 2
	udpChecksumOffset  = ipHeaderBytes + 6
)

// Forget drops the packets of the flows that some links carry now, until mend is called, as a
// firewall does that has lost its table. New flows pass. The protocol is unix.IPPROTO_TCP or
// unix.IPPROTO_UDP, or zero for both.
//
// The flows are not listed. Instead all hosts take their new ports from another range.
func (n *Network) Forget(protocol uint8, links ...Links) (mend func() error, err error) {
	n.mu.Lock()
	if n.forgetting == 0 {
		n.forgotten++
	}
	n.forgetting++
	spared := sparePorts[n.forgotten%len(sparePorts)]
	err = n.drawPortsFrom(spared)
	n.mu.Unlock()
	if err != nil {
		return nil, err
	}
	present := Flows{protocol: protocol, spared: spared}
	remember, err := n.Impair(Impairment{Drops: present}, links...)
	return func() error {
		err := remember()
		n.mu.Lock()
		defer n.mu.Unlock()
		n.forgetting--
		if n.forgetting == 0 {
			err = errors.Join(err, n.drawPortsFrom(ephemeralPorts))
		}
		return err
	}, err
}

// drawPortsFrom is called with the lock held.
func (n *Network) drawPortsFrom(r portRange) (err error) {
	for _, h := range n.hosts {
		err = errors.Join(err, h.Do(func() error {
			return setKernel("ipv4/ip_local_port_range", fmt.Sprint(r.first, r.last))
		}))
	}
	return err
}

// has says whether a packet belongs to one of the flows.
func (f Flows) has(packet []byte) bool {
	protocol := packet[protocolOffset]
	hasPorts := protocol == unix.IPPROTO_TCP || protocol == unix.IPPROTO_UDP
	if f == (Flows{}) || !hasPorts || (f.protocol != 0 && protocol != f.protocol) {
		return false
	}
	from := binary.BigEndian.Uint16(packet[senderPortOffset:])
	to := binary.BigEndian.Uint16(packet[receiverPortOffset:])
	if f.isOnePath {
		return (from+to)&pathBits == 0
	}
	return !f.spared.has(from) && !f.spared.has(to)
}

// pathBits leave out the lowest bit, since Linux gives connections even ports.
const pathBits = 0b110

// dropChecks is has as a part of a classic BPF program. Each jump leads past its end.
func (f Flows) dropChecks(drop unix.SockFilter) []unix.SockFilter {
	if f == (Flows{}) {
		return nil
	}
	const (
		loadHalf  = unix.BPF_LD | unix.BPF_H | unix.BPF_ABS
		ifAtLeast = unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K
		ifAnySet  = unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K
	)
	loadFrom := unix.SockFilter{Code: loadHalf, K: ethernetBytes + senderPortOffset}
	loadTo := unix.SockFilter{Code: loadHalf, K: ethernetBytes + receiverPortOffset}
	first := uint32(f.spared.first)
	last := uint32(f.spared.last)
	byPorts := []unix.SockFilter{
		loadFrom, {Code: ifAtLeast, K: first, Jf: 1}, {Code: ifAbove, K: last, Jf: 4},
		loadTo, {Code: ifAtLeast, K: first, Jf: 1}, {Code: ifAbove, K: last, Jf: 1},
		drop,
	}
	if f.isOnePath {
		byPorts = []unix.SockFilter{
			loadFrom, {Code: unix.BPF_MISC | unix.BPF_TAX},
			loadTo, {Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
			{Code: ifAnySet, K: pathBits, Jt: 1},
			drop,
		}
	}
	one := uint32(unix.IPPROTO_TCP)
	other := uint32(unix.IPPROTO_UDP)
	if f.protocol != 0 {
		one = uint32(f.protocol)
		other = one
	}
	return append([]unix.SockFilter{
		{Code: loadByte, K: ethernetBytes + protocolOffset},
		{Code: ifEqual, K: one, Jt: 1},
		{Code: ifEqual, K: other, Jf: uint8(len(byPorts))},
	}, byPorts...)
}

// rebind swaps each ephemeral port of a datagram with its neighbour. Done in both directions, that
// is a NAT which has given every flow another port.
func rebind(packet []byte) {
	if packet[protocolOffset] != unix.IPPROTO_UDP {
		return
	}
	for _, offset := range []int{senderPortOffset, receiverPortOffset} {
		if ephemeralPorts.has(binary.BigEndian.Uint16(packet[offset:])) {
			packet[offset+1] ^= 1
		}
	}
	binary.BigEndian.PutUint16(packet[udpChecksumOffset:], 0) // Zero stands for none.
}
