// Package nameserver is a mock DNS server for the hosts of a lab's network, which can be dead,
// slow or wrong. It works on unmodified binaries: it becomes the only name server in the mount
// namespace that network.Isolate has made, and so that of this process and its children.
package nameserver

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// Fault is how the server misbehaves. With the zero value it is well.
type Fault struct {
	// IsDead drops every query, and Delay holds every answer back.
	IsDead bool
	Delay  time.Duration
	// DeniesNames says that no name exists, as after the records were deleted.
	DeniesNames bool
	// FirstAddress, if it is set, is listed before the true one.
	FirstAddress netip.Addr
}

// Server gives the address of each network.Host for its Name. It is safe for concurrent use.
type Server struct {
	socket  net.PacketConn
	fault   atomic.Pointer[Fault]
	queries atomic.Int64
}

// Start runs a server on the network's Observer, which no impairment touches.
func Start(n *network.Network) (*Server, error) {
	s := new(Server)
	s.Set(Fault{})
	// A Network exists only after Isolate, so the machine's own files are not affected.
	err := errors.Join(
		cover("/etc/resolv.conf", fmt.Sprintf("nameserver %v\n", n.Observer.IP)),
		cover("/etc/nsswitch.conf", "hosts: files dns\n"))
	if err != nil {
		return nil, err
	}
	err = n.Observer.Do(func() (err error) {
		s.socket, err = net.ListenPacket("udp", n.Observer.IP.String()+":53")
		return err
	})
	if err != nil {
		return nil, err
	}
	go s.serve()
	return s, nil
}

// cover hides a file behind other content, with a bind mount.
func cover(path, content string) error {
	file, err := os.CreateTemp("", "meridian-lab-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := file.WriteString(content); err != nil {
		return err
	}
	if old, _ := os.ReadFile(path); string(old) == content {
		return nil // An earlier Server has covered it.
	}
	if err := unix.Mount(file.Name(), path, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("cannot cover %s in the lab's own namespace: %w", path, err)
	}
	return nil
}

// Set replaces the server's fault.
func (s *Server) Set(f Fault) { s.fault.Store(&f) }

// Queries counts all that have arrived.
func (s *Server) Queries() int64 { return s.queries.Load() }

// Close stops the server.
func (s *Server) Close() { s.socket.Close() }

func (s *Server) serve() {
	buffer := make([]byte, 1500)
	for {
		size, asker, err := s.socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		s.queries.Add(1)
		fault := s.fault.Load()
		var query dnsmessage.Message
		if fault.IsDead || query.Unpack(buffer[:size]) != nil || len(query.Questions) != 1 {
			continue
		}
		if packed, err := fault.answer(query).Pack(); err == nil {
			time.AfterFunc(fault.Delay, func() { _, _ = s.socket.WriteTo(packed, asker) })
		}
	}
}

func (f *Fault) answer(query dnsmessage.Message) *dnsmessage.Message {
	answer := &dnsmessage.Message{
		Header:    dnsmessage.Header{ID: query.ID, Response: true, Authoritative: true},
		Questions: query.Questions,
	}
	question := query.Questions[0]
	ip, exists := network.IPOf(question.Name.String())
	if !exists || f.DeniesNames {
		answer.RCode = dnsmessage.RCodeNameError
		return answer
	}
	for _, listed := range []netip.Addr{f.FirstAddress, ip} {
		if listed.IsValid() && question.Type == dnsmessage.TypeA {
			answer.Answers = append(answer.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: listed.As4()},
			})
		}
	}
	return answer
}
