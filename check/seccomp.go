package main

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file lets the check answer some of a server's system calls, through a seccomp filter. The
// server's program is unchanged.

const (
	bpfLoad        = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	bpfJumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
)

// falseKernel is handed the calls that its filter selects, one at a time. Each of them waits until
// it is ended or passed on.
type falseKernel interface {
	filter() []unix.SockFilter
	answer(call systemCall)
}

// systemCall begins with the kernel's struct seccomp_notif.
type systemCall struct {
	id       uint64
	thread   uint32
	_        [20]byte
	args     [6]uint64
	listener uintptr
}

// end has the call fail with errno, or return 0 if that is 0.
func (c systemCall) end(errno unix.Errno) { c.reply(-int32(errno), 0) }

// passOn has the true kernel make the call.
func (c systemCall) passOn() { c.reply(0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE) }

func (c systemCall) reply(failure int32, flags uint32) {
	reply := struct { // This is the kernel's struct seccomp_notif_resp.
		id, _   uint64
		failure int32
		flags   uint32
	}{id: c.id, failure: failure, flags: flags}
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, c.listener, unix.SECCOMP_IOCTL_NOTIF_SEND,
		uintptr(unsafe.Pointer(&reply)))
}

// startUnder runs a function that starts a process. The process inherits a filter from the thread,
// which ends afterwards because it stays locked.
func startUnder(k falseKernel, start func() error) error {
	// Without the second flag, a signal could end a call while its answer is being written.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER |
		unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	filter := k.filter()
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
			uintptr(unsafe.Pointer(&program)))
		if errno != 0 {
			started <- fmt.Errorf("cannot install a seccomp filter: %w", errno)
			return
		}
		go answerCalls(k, listener)
		started <- start()
	}()
	return <-started
}

// answerCalls returns once no process has the filter.
func answerCalls(k falseKernel, listener uintptr) {
	defer unix.Close(int(listener))
	// A server waits for each answer, as often as it reads its clock. So this thread must queue
	// neither behind the clients' goroutines nor behind the servers.
	runtime.LockOSThread()
	runtime.GOMAXPROCS(8)
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -15)
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, _ = unix.Poll(events, -1)
		if events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		call := systemCall{listener: listener}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV,
			uintptr(unsafe.Pointer(&call)))
		if errno == 0 {
			k.answer(call)
		}
	}
}
