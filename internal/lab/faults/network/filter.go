package network

import (
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Packets are dropped at the receiver. A drop on the sender's way out would be reported to the
// sender, whose TCP would then try again at once instead of waiting for a timeout.

// Offsets in an IPv4 header.
const (
	protocolOffset       = 9
	senderNumberOffset   = 15
	receiverNumberOffset = 19
	ipHeaderBytes        = 20
)

// These are instructions of classic BPF, and places from which it can load.
const (
	loadByte = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	loadWord = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	loadSize = unix.BPF_LD | unix.BPF_W | unix.BPF_LEN
	ifEqual  = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	ifAbove  = unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K
	verdict  = unix.BPF_RET | unix.BPF_K

	ethernetBytes = 14
	randomWordAt  = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
)

// setFilter runs on the host, and drops on arrival what the rules say is lost. Packets that came
// through a forwarder arrive on another device, and the forwarder has dropped its share of them.
func (h *Host) setFilter(receiving *ruleTable) error {
	program := dropProgram(receiving)
	if slices.Equal(program, h.filter) {
		return nil
	}
	cable, err := netlink.LinkByName(interfaceName)
	if err != nil {
		return err
	}
	ingress := &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: cable.Attrs().Index, Parent: netlink.HANDLE_INGRESS,
	}}
	switch {
	case program == nil:
		err = netlink.QdiscDel(ingress)
	case h.filter == nil:
		err = netlink.QdiscAdd(ingress)
	}
	if err == nil && program != nil {
		err = attachProgram(cable, program)
	}
	if err != nil {
		return fmt.Errorf("filtering the packets to %v with tc's cls_bpf: %w", h.IP, err)
	}
	h.filter = program
	return nil
}

// dropProgram compiles the rules into a classic BPF program, which finds the packet's sender and
// applies that sender's rules. It returns nil if nothing is to be dropped.
func dropProgram(receiving *ruleTable) (program []unix.SockFilter) {
	pass := unix.SockFilter{Code: verdict, K: uint32(netlink.TC_ACT_OK)}
	drop := unix.SockFilter{Code: verdict, K: uint32(netlink.TC_ACT_SHOT)}
	for sender, rules := range receiving {
		var checks []unix.SockFilter
		for _, r := range rules {
			if r.BlockUDP {
				checks = append(checks,
					unix.SockFilter{Code: loadByte, K: ethernetBytes + protocolOffset},
					unix.SockFilter{Code: ifEqual, K: unix.IPPROTO_UDP, Jf: 1},
					drop)
			}
			checks = append(checks, r.Drops.dropChecks(drop)...)
			if r.MaxPacketBytes > 0 {
				maxFrameBytes := uint32(ethernetBytes + r.MaxPacketBytes)
				checks = append(checks,
					unix.SockFilter{Code: loadSize},
					unix.SockFilter{Code: ifAbove, K: maxFrameBytes, Jf: 1},
					drop)
			}
			if r.Loss > 0 {
				checks = append(checks,
					unix.SockFilter{Code: loadWord, K: randomWordAt},
					unix.SockFilter{Code: ifAbove, K: uint32(r.Loss * math.MaxUint32), Jt: 1},
					drop)
			}
		}
		if len(checks) > 0 {
			skip := uint8(len(checks) + 1)
			program = append(program, unix.SockFilter{Code: ifEqual, K: uint32(sender), Jf: skip})
			program = append(program, checks...)
			program = append(program, pass)
		}
	}
	if program == nil {
		return nil
	}
	loadSender := unix.SockFilter{Code: loadByte, K: ethernetBytes + senderNumberOffset}
	return slices.Concat([]unix.SockFilter{loadSender}, program, []unix.SockFilter{pass})
}

// attachProgram does what `tc filter replace ... protocol ip bpf direct-action bytecode` does. It
// builds the request by hand because the netlink package can attach only eBPF programs, which only
// root may load.
func attachProgram(cable netlink.Link, program []unix.SockFilter) error {
	const (
		priority = 1
		handle   = 1
	)
	request := nl.NewNetlinkRequest(unix.RTM_NEWTFILTER, unix.NLM_F_CREATE|unix.NLM_F_ACK)
	request.AddData(&nl.TcMsg{
		Ifindex: int32(cable.Attrs().Index), Handle: handle, Parent: netlink.MakeHandle(0xffff, 0),
		Info: netlink.MakeHandle(priority, nl.Swap16(unix.ETH_P_IP)),
	})
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bpf")))
	code := unsafe.Slice((*byte)(unsafe.Pointer(&program[0])), len(program)*unix.SizeofSockFilter)
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_BPF_OPS_LEN, nl.Uint16Attr(uint16(len(program))))
	options.AddRtAttr(nl.TCA_BPF_OPS, code)
	options.AddRtAttr(nl.TCA_BPF_FLAGS, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT))
	request.AddData(options)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}
