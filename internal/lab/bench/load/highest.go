package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// highest is the highest timestamp that any gateway is known to have received. It lives in memory
// that all of a machine's workers share. A worker reads it just before sending a request, and
// promise P1 says that the answer must be greater. This checks real-time order to within some
// microseconds, without comparing clocks.
type highest struct {
	*atomic.Uint64
	file *os.File
	page []byte
}

func newHighest() (*highest, error) {
	fd, err := unix.MemfdCreate("highest", unix.MFD_CLOEXEC)
	if err == nil {
		err = unix.Ftruncate(fd, 8)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot make shared memory: %w", err)
	}
	return mapHighest(os.NewFile(uintptr(fd), "highest"))
}

func mapHighest(file *os.File) (*highest, error) {
	page, err := unix.Mmap(int(file.Fd()), 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("cannot map shared memory: %w", err)
	}
	return &highest{(*atomic.Uint64)(unsafe.Pointer(&page[0])), file, page}, nil
}

// raise returns the new value.
func (h *highest) raise(ts uint64) uint64 {
	old := h.Load()
	for ts > old && !h.CompareAndSwap(old, ts) {
		old = h.Load()
	}
	return max(old, ts)
}

func (h *highest) close() {
	unix.Munmap(h.page)
	h.file.Close()
}

// exchange passes the highest timestamp between machines, over UDP. When a timestamp arrives here,
// some gateway has already received it. So it is a valid lower bound for every request that is sent
// afterwards, whatever the two machines' clocks say.
type exchange struct {
	conn  *net.UDPConn
	peers []*net.UDPAddr
	// run identifies this run's datagrams. A stray one from another run could carry a higher
	// timestamp, which would be reported as a violation.
	run     uint64
	highest *highest
	arrived atomic.Int64
}

const passEvery = time.Millisecond

func newExchange(plan Plan, h *highest) (*exchange, error) {
	c := &exchange{run: uint64(plan.StartAt.UnixNano()), highest: h}
	for _, addr := range plan.PassTo {
		peer, err := net.ResolveUDPAddr("udp", addr)
		if err != nil {
			return nil, fmt.Errorf("--pass-to wants HOST:PORT of the other machines: %w", err)
		}
		c.peers = append(c.peers, peer)
	}
	conn, err := net.ListenPacket("udp", plan.PassOn)
	if err != nil {
		return nil, fmt.Errorf("--pass-on wants a free HOST:PORT of this machine: %w", err)
	}
	c.conn = conn.(*net.UDPConn)
	return c, nil
}

// send sends the highest timestamp to one peer after another, until ctx ends. A lost datagram only
// weakens the check a little.
func (c *exchange) send(ctx context.Context) {
	defer c.conn.Close()
	ticker := time.NewTicker(passEvery)
	defer ticker.Stop()
	note := binary.BigEndian.AppendUint64(make([]byte, 0, 16), c.run)
	for turn := 0; ctx.Err() == nil; turn++ {
		<-ticker.C
		if len(c.peers) > 0 {
			c.conn.WriteToUDP(binary.BigEndian.AppendUint64(note, c.highest.Load()),
				c.peers[turn%len(c.peers)])
		}
	}
}

// receive accepts the peers' datagrams, until send closes the socket.
func (c *exchange) receive() {
	var note [17]byte // One byte over, to tell a longer datagram from ours.
	for {
		n, err := c.conn.Read(note[:])
		if err != nil {
			return
		}
		c.accept(note[:n])
	}
}

func (c *exchange) accept(note []byte) {
	if len(note) == 16 && binary.BigEndian.Uint64(note) == c.run {
		c.highest.raise(binary.BigEndian.Uint64(note[8:]))
		c.arrived.Add(1)
	}
}
