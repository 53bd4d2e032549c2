package xdp

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// frameBytes is the least that the kernel allows. A queue's frames lock 9 MiB of memory, and
	// three queues hold one request from each of 10,000 gateways.
	frameBytes    = 2048
	receiveFrames = 4096
	sendFrames    = 512
)

// errNoSuchQueue says that a device has fewer queues.
var errNoSuchQueue = errors.New("the device has no such queue")

// ring is a circular buffer that is shared with the kernel. One side produces, the other consumes,
// and each counts up for ever.
type ring[T any] struct {
	producer, consumer *atomic.Uint32
	slots              []T
}

func (r *ring[T]) at(position uint32) *T { return &r.slots[position&uint32(len(r.slots)-1)] }

// Queue is one receive queue of a device, and the send queue of the same number. It is safe for
// concurrent use, and never makes a caller wait for another.
type Queue struct {
	// These are two sockets, because polling one that can send waits for any send in progress.
	receiver, sender int
	// frames is the memory for packets (the UMEM). mappings has it and the rings.
	frames   []byte
	mappings [][]byte

	// receiving guards the next three fields. close takes it for good, and sending too.
	receiving sync.Mutex
	received  ring[unix.XDPDesc]
	empty     ring[uint64]
	// leastAge is the least by which a reader's clock has been ahead of a request's arrival. The
	// two clocks run alike but begin at different times, and this is the difference.
	leastAge time.Duration

	// What follows is written by another core, so it gets a cache line of its own.
	_       [64]byte
	sending sync.Mutex
	unsent  ring[unix.XDPDesc]
	sent    ring[uint64]
	// free has the offsets of the frames that may take an answer.
	free []uint64
}

func openQueue(deviceIndex, number int) (*Queue, error) {
	q := &Queue{receiver: -1, sender: -1, leastAge: math.MaxInt64}
	err := q.openSockets()
	if err == nil {
		err = q.mapRings()
	}
	if err == nil {
		err = q.bind(uint32(deviceIndex), uint32(number))
	}
	if err != nil {
		q.close()
		return nil, err
	}
	return q, nil
}

func (q *Queue) openSockets() (err error) {
	for _, fd := range []*int{&q.receiver, &q.sender} {
		*fd, err = unix.Socket(unix.AF_XDP, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
	}
	q.frames, err = unix.Mmap(-1, 0, (receiveFrames+sendFrames)*frameBytes,
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	q.mappings = append(q.mappings, q.frames)
	region := unix.XDPUmemReg{
		Addr: uint64(uintptr(unsafe.Pointer(&q.frames[0]))),
		Len:  uint64(len(q.frames)),
		Size: frameBytes,
	}
	return os.NewSyscallError("setsockopt", errors.Join(
		unix.SetsockoptString(q.receiver, unix.SOL_XDP, unix.XDP_UMEM_REG,
			unsafe.String((*byte)(unsafe.Pointer(&region)), unsafe.Sizeof(region))),
		unix.SetsockoptInt(q.receiver, unix.SOL_XDP, unix.XDP_RX_RING, receiveFrames),
		unix.SetsockoptInt(q.receiver, unix.SOL_XDP, unix.XDP_UMEM_FILL_RING, receiveFrames),
		unix.SetsockoptInt(q.receiver, unix.SOL_XDP, unix.XDP_UMEM_COMPLETION_RING, sendFrames),
		unix.SetsockoptInt(q.sender, unix.SOL_XDP, unix.XDP_TX_RING, sendFrames)))
}

func (q *Queue) mapRings() error {
	var at unix.XDPMmapOffsets
	size := uint32(unsafe.Sizeof(at))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(q.receiver), unix.SOL_XDP,
		unix.XDP_MMAP_OFFSETS, uintptr(unsafe.Pointer(&at)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return os.NewSyscallError("getsockopt", errno)
	}
	err := errors.Join(
		q.received.open(q, q.receiver, unix.XDP_PGOFF_RX_RING, at.Rx, receiveFrames),
		q.empty.open(q, q.receiver, unix.XDP_UMEM_PGOFF_FILL_RING, at.Fr, receiveFrames),
		q.sent.open(q, q.receiver, unix.XDP_UMEM_PGOFF_COMPLETION_RING, at.Cr, sendFrames),
		q.unsent.open(q, q.sender, unix.XDP_PGOFF_TX_RING, at.Tx, sendFrames))
	if err != nil {
		return err
	}
	for i := range q.empty.slots {
		q.empty.slots[i] = uint64(i) * frameBytes
	}
	q.empty.producer.Store(receiveFrames)
	for i := range uint64(sendFrames) {
		q.free = append(q.free, (receiveFrames+i)*frameBytes)
	}
	return nil
}

func (r *ring[T]) open(of *Queue, fd int, page int64, at unix.XDPRingOffset, slots int) error {
	memory, err := unix.Mmap(fd, page, int(at.Desc)+slots*int(unsafe.Sizeof(*new(T))),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	of.mappings = append(of.mappings, memory)
	r.producer = (*atomic.Uint32)(unsafe.Pointer(&memory[at.Producer]))
	r.consumer = (*atomic.Uint32)(unsafe.Pointer(&memory[at.Consumer]))
	r.slots = unsafe.Slice((*T)(unsafe.Pointer(&memory[at.Desc])), slots)
	return nil
}

// bind asks for copy mode. In zero-copy mode the queue's other packets would use our frames too, so
// a process that hangs would cut its machine off.
func (q *Queue) bind(deviceIndex, number uint32) error {
	err := unix.Bind(q.receiver,
		&unix.SockaddrXDP{Ifindex: deviceIndex, QueueID: number, Flags: unix.XDP_COPY})
	if errors.Is(err, unix.EINVAL) {
		return errNoSuchQueue
	}
	if err == nil {
		err = unix.Bind(q.sender, &unix.SockaddrXDP{
			Ifindex: deviceIndex, QueueID: number,
			Flags: unix.XDP_SHARED_UMEM, SharedUmemFD: uint32(q.receiver),
		})
	}
	return os.NewSyscallError("bind", err)
}

// close keeps both locks, so that a loop which still has the queue finds it busy.
func (q *Queue) close() {
	q.receiving.Lock()
	q.sending.Lock()
	for _, memory := range q.mappings {
		_ = unix.Munmap(memory)
	}
	_ = unix.Close(q.sender)
	_ = unix.Close(q.receiver)
}

// FD is a descriptor that is readable while requests wait.
func (q *Queue) FD() int { return q.receiver }

// Receive passes up to limit requests to take, which must not keep a payload. It returns how long
// the last of them had waited. now may be from any monotonic clock, but always from the same. It
// takes nothing while another caller is reading the queue.
func (q *Queue) Receive(
	limit int, now func() time.Duration, take func(from Path, payload []byte),
) (waited time.Duration) {
	if !q.receiving.TryLock() {
		return 0
	}
	defer q.receiving.Unlock()
	first := q.received.consumer.Load()
	count := min(q.received.producer.Load()-first, uint32(limit))
	if count == 0 {
		return 0
	}
	firstEmpty := q.empty.producer.Load()
	var arrivedAt time.Duration
	for i := range count {
		place := q.received.at(first + i)
		frame := q.frames[place.Addr:][:place.Len]
		arrivedAt = time.Duration(binary.NativeEndian.Uint64(frame[arrivalAt:]))
		take(parseFrame(frame))
		*q.empty.at(firstEmpty + i) = place.Addr
	}
	q.received.consumer.Store(first + count)
	q.empty.producer.Store(firstEmpty + count)
	age := now() - arrivedAt
	q.leastAge = min(q.leastAge, age)
	return age - q.leastAge
}

// Send sends count answers, each of which it gets from a call of answer. It sends none, and returns
// false, if the queue has no room, or another caller is sending on it.
func (q *Queue) Send(count int, answer func(i int) (to *Path, payload []byte)) bool {
	if !q.sending.TryLock() {
		return false
	}
	defer q.sending.Unlock()
	defer q.kick()
	completed := q.sent.producer.Load()
	for position := q.sent.consumer.Load(); position != completed; position++ {
		q.free = append(q.free, *q.sent.at(position))
	}
	q.sent.consumer.Store(completed)
	left := len(q.free) - count
	if left < 0 {
		return false
	}
	first := q.unsent.producer.Load()
	for i, offset := range q.free[left:] {
		to, payload := answer(i)
		length := writeAnswer(q.frames[offset:][:frameBytes], to, payload)
		*q.unsent.at(first + uint32(i)) = unix.XDPDesc{Addr: offset, Len: uint32(length)}
	}
	q.free = q.free[:left]
	q.unsent.producer.Store(first + uint32(count))
	return true
}

// kick has the kernel send what is in the ring, for as long as it makes progress. What a busy
// device leaves goes with the next answers, at the latest with those to the gateways' retries.
func (q *Queue) kick() {
	for taken := q.unsent.consumer.Load(); taken != q.unsent.producer.Load(); {
		_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO,
			uintptr(q.sender), 0, 0, unix.MSG_DONTWAIT, 0, 0)
		before := taken
		taken = q.unsent.consumer.Load()
		if taken == before {
			return
		}
	}
}
