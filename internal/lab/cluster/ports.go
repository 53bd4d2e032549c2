package cluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

// Ports are drawn from below the kernel's ephemeral range, so that no outgoing connection takes the
// port of a node while that node is down.
const (
	lowestPort  = 10_000
	highestPort = 32_000
	portTries   = 1000
)

// ReserveAddr finds a loopback address that is free for TCP and UDP, and that no other lab on this
// machine will pick until the reservation is closed or this process ends.
func ReserveAddr() (string, io.Closer, error) {
	return reserveFrom(lowestPort + rand.IntN(highestPort-lowestPort-portTries))
}

func reserveFrom(first int) (addr string, reservation io.Closer, err error) {
	for port := first; port < first+portTries; port++ {
		addr = loopback(port)
		reservation, err = reserve(addr)
		if err == nil {
			return addr, reservation, nil
		}
	}
	return "", nil, fmt.Errorf("no free port among the %d from %d: %w", portTries, first, err)
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func reserve(addr string) (io.Closer, error) {
	// An abstract socket is a machine-wide lock that leaves nothing behind.
	lock, err := net.Listen("unix", "@meridian-lab/"+addr)
	if err != nil {
		return nil, fmt.Errorf("%s is in use by another local cluster", addr)
	}
	if err := checkFree(addr); err != nil {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// checkFree tests that an address is free for TCP and UDP, by listening on it. Meanwhile it keeps
// other goroutines from forking. A child would hold these sockets until its exec, which on a busy
// machine can be after the node has tried to listen.
func checkFree(addr string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	return udp.Close()
}
