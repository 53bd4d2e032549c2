package port

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// maxConns has room for 10,000 gateways with a few connections each.
	maxConns = 50_000
	// One sixteenth of the limit is kept for connections that have not yet shown a certificate.
	// Otherwise a full port could not even find out that a member is calling.
	unidentifiedShare = 16
	// plainConnBytes is about the most that a connection costs before its identity is charged.
	// Connections may take half of the machine's memory at this price.
	plainConnBytes = 192 << 10
	// lightConnBytes is the price of a gateway's fast lane session, with its poll for revocations.
	// Its heap and stacks were measured at 31 to 33 KiB (journal/one-connection.md).
	lightConnBytes = 44 << 10
	// maxIdle is how long a connection may carry no data either way before it is closed.
	maxIdle = 15 * time.Minute
)

// reserveDivisors gives each role that the cluster needs a part of a port's connections: one eighth
// for storage nodes. Fairness among identities would not protect those, since a node needs several
// connections, and each of thousands of gateways only one. A role that is within its reserve loses
// no connection to another, and takes one if the port is full. What it leaves unused is free for
// all, and a stolen certificate can claim no more than its role's reserve.
var reserveDivisors = map[trust.Role]int{trust.Store: 8, trust.Relay: 16, trust.Admin: 16}

// connTable is the open connections of a port, by identity.
//
// While there is room, one identity may have every connection, since a whole fleet may share one
// certificate. When the port is full, the identity with the most connections gives one up (max-min
// fairness). Members are exempt, so that they can always reach each other: a member never loses a
// connection, and its new ones are always accepted. Other servers and admins have a reserve.
type connTable struct {
	// The connections are at most limit in number, and cost at most limitBytes together. With those
	// that the process has dialled, they are at most sockets in number (descriptors.go).
	limit      int
	limitBytes int64
	sockets    int
	budget     *budget
	stalls     stallWatch
	memory     [memoryKinds]memoryLimit
	id         *trust.Identity
	turnstiles turnstiles
	// servers are the turnstiles of relays and storage nodes.
	servers turnstiles
	// newcomers is the turnstile for connections whose callers are not known yet.
	newcomers *workgate.Turnstile

	mu sync.Mutex
	// open is nil once the port has closed.
	open map[*accountedConn]struct{}
	// unidentified connections have not finished their handshake, and are known only by their
	// hosts.
	unidentified, identified accounts
}

// accounts groups connections by identity.
type accounts struct {
	byOwner map[trust.Owner]*account
	total   int
	byRole  map[trust.Role]int
	// bytes is the price of all these connections.
	bytes int64
}

// account is what one identity has of a port.
type account struct {
	owner trust.Owner
	// conns has the oldest at the front. The port's lock guards it.
	conns list.List
	// heldBytes is what its connections hold beyond freeBytes each.
	heldBytes [memoryKinds]atomic.Int64
	// semaphores has a semaphore for each of the costly methods.
	semaphores sync.Map
	// lanes is nil until the identity has sent a large request.
	lanes atomic.Pointer[lanes]
}

// isTrusted says that no limit on memory applies. Members and admins are trusted with the whole
// cluster, and a backup or a copy of the routes may be of any size.
func (a *account) isTrusted() bool {
	return a.owner.Role == trust.Member || a.owner.Role == trust.Admin
}

// accountedConn is a TCP connection that gives its place and its memory back when closed.
type accountedConn struct {
	*net.TCPConn
	table    *connTable
	revoked  atomic.Bool
	progress progress
	outbox   *Outbox // Nil if writes block as usual.
	// turnstiles do not change after the connection is set up.
	turnstiles turnstiles
	// skipsTurnstile is set by SkipNextTurnstile. It belongs to the goroutine that reads.
	skipsTurnstile bool

	// The port's lock guards these. The account and isLight do not change after the connection is
	// set up.
	isLight bool
	group   *accounts
	account *account
	place   *list.Element

	chargeMu sync.Mutex
	// heldBytes and released are changed under chargeMu. Once released is set, nothing more is
	// charged.
	heldBytes [memoryKinds]atomic.Int64
	released  bool
	// onRelease may be nil, and is also guarded by chargeMu.
	onRelease context.CancelFunc
}

func newConnTable(id *trust.Identity) *connTable {
	return newConnTableWithin(id, int(machine.MaxOpenFiles()), memoryBytes())
}

func newConnTableWithin(id *trust.Identity, files int, memoryBytes int64) *connTable {
	budget := newBudget(memoryBytes)
	return &connTable{
		limit:        min(maxConns, files-files/8),
		limitBytes:   memoryBytes / 2,
		sockets:      socketsOf(files),
		budget:       budget,
		memory:       budget.confine(memoryLimitsOf(id.Self().Role)),
		id:           id,
		open:         map[*accountedConn]struct{}{},
		unidentified: newAccounts(),
		identified:   newAccounts(),
	}
}

func newAccounts() accounts {
	return accounts{byOwner: map[trust.Owner]*account{}, byRole: map[trust.Role]int{}}
}

func priceOf(isLight bool) int64 {
	if isLight {
		return lightConnBytes
	}
	return plainConnBytes
}

func (g *accounts) add(conn *accountedConn, owner trust.Owner) {
	if g.byOwner[owner] == nil {
		g.byOwner[owner] = &account{owner: owner}
	}
	conn.group = g
	conn.account = g.byOwner[owner]
	conn.place = conn.account.conns.PushBack(conn)
	g.total++
	g.byRole[owner.Role]++
	g.bytes += priceOf(conn.isLight)
}

func (g *accounts) remove(conn *accountedConn) {
	conn.account.conns.Remove(conn.place)
	if conn.account.conns.Len() == 0 {
		delete(g.byOwner, conn.account.owner)
	}
	g.total--
	g.byRole[conn.account.owner.Role]--
	g.bytes -= priceOf(conn.isLight)
}

// largest returns the account with the most connections, apart from some roles. It may be nil.
func (g *accounts) largest(spared ...trust.Role) (most *account) {
	for _, a := range g.byOwner {
		isLarger := most == nil || a.conns.Len() > most.conns.Len()
		if isLarger && !slices.Contains(spared, a.owner.Role) {
			most = a
		}
	}
	return most
}

// admit takes a new connection. At the limit, the host with the most unidentified connections loses
// its oldest one.
func (s *connTable) admit(tcp *net.TCPConn) (*accountedConn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		return nil, net.ErrClosed
	}
	if len(s.open) >= s.places() || s.identified.bytes+s.unidentified.bytes >= s.limitBytes {
		most := s.unidentified.largest()
		if most == nil {
			return nil, s.errFull()
		}
		s.evict(most.conns.Front())
	}
	conn := &accountedConn{TCPConn: tcp, table: s, turnstiles: turnstiles{reads: s.newcomers}}
	s.open[conn] = struct{}{}
	s.unidentified.add(conn, trust.OwnerOf(trust.Caller{}, tcp.RemoteAddr()))
	return conn, nil
}

func (s *connTable) errFull() error {
	return fmt.Errorf("%d connections are open: start relays to take some of its gateways, "+
		"or give it more memory or a higher limit on open files", len(s.open))
}

func (s *connTable) errHasShare(owner trust.Owner) error {
	return fmt.Errorf("%s has its share: %w", owner, s.errFull())
}

// identify moves a connection that has finished its handshake to its owner's account.
func (s *connTable) identify(conn *accountedConn, owner trust.Owner, isLight bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[conn]; !open {
		return net.ErrClosed
	}
	for places := s.places(); s.identified.total >= places-places/unidentifiedShare ||
		s.identified.bytes+priceOf(isLight) > s.limitBytes-s.limitBytes/unidentifiedShare; {
		most := s.whoYieldsTo(owner)
		if most == nil {
			return s.errHasShare(owner)
		}
		// The newest connection is evicted. If an attacker shares a certificate with honest
		// gateways, their connections are likely to be from before its flood.
		s.evict(most.conns.Back())
	}
	s.unidentified.remove(conn)
	conn.isLight = isLight
	conn.turnstiles = s.turnstilesOf(owner)
	s.identified.add(conn, owner)
	return nil
}

// sparedRoles returns those that are within their reserves, even with a newcomer of some role. The
// caller holds s.mu.
func (s *connTable) sparedRoles(newcomer trust.Role) []trust.Role {
	places := min(s.places(), int(s.limitBytes/plainConnBytes))
	spared := []trust.Role{trust.Member}
	for role, divisor := range reserveDivisors {
		unused := places/divisor - s.identified.byRole[role]
		if role == newcomer {
			unused--
		}
		if unused >= 0 {
			spared = append(spared, role)
		}
	}
	return spared
}

// whoYieldsTo returns the account that must give a newcomer one of its connections, or nil if the
// newcomer has its share. The caller holds s.mu.
func (s *connTable) whoYieldsTo(newcomer trust.Owner) *account {
	spared := s.sparedRoles(newcomer.Role)
	hasClaim := slices.Contains(spared, newcomer.Role)
	most := s.identified.largest(spared...)
	if newcomer.Role == trust.Member {
		return cmp.Or(most, s.identified.largest(trust.Member))
	}
	has := 0
	if own := s.identified.byOwner[newcomer]; own != nil {
		has = own.conns.Len()
	}
	if hasClaim || (most != nil && most.conns.Len() > has+1) {
		return most
	}
	return nil
}

// evict frees a place at once. The connection's server sees an error, and calls Close for the rest.
func (s *connTable) evict(place *list.Element) {
	conn := place.Value.(*accountedConn)
	s.forget(conn)
	conn.TCPConn.Close()
}

// forget gives back a connection's place and its memory. The caller holds s.mu.
func (s *connTable) forget(conn *accountedConn) {
	conn.releaseAll()
	if _, open := s.open[conn]; open {
		delete(s.open, conn)
		conn.group.remove(conn)
	}
}

// MarkRevoked is called by package trust.
func (c *accountedConn) MarkRevoked() { c.revoked.Store(true) }

// Revoked returns a flag that is set once the certificate of an accepted connection is revoked.
// It is for a server that takes datagrams, which closing the connection stops only a little later.
func Revoked(conn net.Conn) *atomic.Bool {
	if c := accountedConnOf(conn); c != nil {
		return &c.revoked
	}
	return new(atomic.Bool)
}

func (c *accountedConn) Close() error {
	c.table.mu.Lock()
	c.table.forget(c)
	c.table.mu.Unlock()
	c.table.id.Untrack(c)
	return c.TCPConn.Close()
}

func (s *connTable) closeAll() {
	descriptors.tables.Delete(s)
	s.mu.Lock()
	open := s.open
	s.open = nil
	s.mu.Unlock()
	for conn := range open {
		conn.TCPConn.Close()
	}
}

func (s *connTable) closeIdle(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-time.After(maxIdle / 4):
			s.closeIdleFor(maxIdle)
		}
	}
}

func (s *connTable) closeIdleFor(limit time.Duration) {
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.open))
	s.mu.Unlock()
	for _, conn := range open {
		if conn.idle() >= limit {
			conn.Close()
		}
	}
}

// idle returns how long the connection has carried no data. It asks the kernel (TCP_INFO), because
// a read deadline would have to be renewed on every read.
func (c *accountedConn) idle() time.Duration {
	info := c.tcpInfo()
	return time.Duration(min(info.Last_data_recv, info.Last_data_sent)) * time.Millisecond
}

// tcpInfo is zero for a connection that has been closed.
func (c *accountedConn) tcpInfo() (info unix.TCPInfo) {
	if raw, err := c.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil {
				info = *got
			}
		})
	}
	return info
}
