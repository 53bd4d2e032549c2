package xdp

import (
	"encoding/binary"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/fastlane"
)

// attachProgram has a device pass the requests for a port to the queues, until the link is closed.
//
// It uses generic XDP. A driver's own XDP would save a little more, but many drivers reset the link
// for seconds when a program comes or goes, and so at every start and stop of a member.
func attachProgram(d device, port uint16, queues []*Queue) (link.Link, error) {
	sockets, err := ebpf.NewMap(&ebpf.MapSpec{
		Type: ebpf.XSKMap, KeySize: 4, ValueSize: 4, MaxEntries: uint32(len(queues)),
	})
	if err != nil {
		return nil, err
	}
	defer sockets.Close()
	for i, q := range queues {
		if err := sockets.Put(uint32(i), uint32(q.receiver)); err != nil {
			return nil, err
		}
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "meridian", Type: ebpf.XDP, License: "Apache-2.0",
		Instructions: instructions(d, port, sockets),
	})
	if err != nil {
		return nil, err
	}
	defer program.Close()
	attached, err := link.AttachXDP(link.XDPOptions{
		Program: program, Interface: d.index, Flags: link.XDPGenericMode,
	})
	if err != nil {
		return nil, fmt.Errorf("a device takes only one XDP program: %w", err)
	}
	return attached, nil
}

// instructions is the program. It takes an Ask that is for one of our addresses and our port, if it
// is a whole IPv4 datagram without options, and writes the time of its arrival into it.
func instructions(d device, port uint16, sockets *ebpf.Map) asm.Instructions {
	// These are offsets in the kernel's struct xdp_md, and its verdict XDP_PASS.
	const (
		dataAt      = 0
		dataEndAt   = 4
		queueAt     = 16
		verdictPass = 2
	)
	const (
		context = asm.R6
		frame   = asm.R7
		value   = asm.R2
	)
	native := binary.NativeEndian
	asLoaded := func(v uint16) int32 { return int32(native.Uint16(be.AppendUint16(nil, v))) }
	code := asm.Instructions{
		asm.Mov.Reg(context, asm.R1),
		asm.LoadMem(frame, context, dataAt, asm.Word),
		asm.LoadMem(asm.R3, context, dataEndAt, asm.Word),
		asm.Mov.Reg(value, frame),
		asm.Add.Imm(value, payloadAt+fastlane.KindOffset+1),
		asm.JGT.Reg(value, asm.R3, "pass"),
	}
	require := func(offset int16, size asm.Size, want int32) {
		code = append(code,
			asm.LoadMem(value, frame, offset, size), asm.JNE.Imm(value, want, "pass"))
	}
	require(etherTypeAt, asm.Half, asLoaded(unix.ETH_P_IP))
	require(ipAt, asm.Byte, plainIPv4)
	require(protocolAt, asm.Byte, unix.IPPROTO_UDP)
	require(toPortAt, asm.Half, asLoaded(port))
	require(payloadAt+fastlane.KindOffset, asm.Byte, int32(fastlane.Ask))
	code = append(code,
		asm.LoadMem(value, context, queueAt, asm.Word),
		asm.JGE.Imm(value, int32(sockets.MaxEntries()), "pass"),
		asm.LoadMem(value, frame, fragmentAt, asm.Half),
		asm.JSet.Imm(value, asLoaded(fragmentBits), "pass"),
		asm.LoadMem(value, frame, toIPAt, asm.Word))
	for _, ip := range d.addrs {
		code = append(code, asm.JEq.Imm32(value, int32(native.Uint32(ip.AsSlice())), "take"))
	}
	return append(code,
		asm.Mov.Imm(asm.R0, verdictPass).WithSymbol("pass"),
		asm.Return(),

		asm.FnKtimeGetNs.Call().WithSymbol("take"),
		asm.StoreMem(frame, arrivalAt, asm.R0, asm.DWord),
		asm.LoadMapPtr(asm.R1, sockets.FD()),
		asm.LoadMem(asm.R2, context, queueAt, asm.Word),
		asm.Mov.Imm(asm.R3, 0),
		asm.FnRedirectMap.Call(),
		asm.Return())
}
