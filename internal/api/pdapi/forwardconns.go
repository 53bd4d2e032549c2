package pdapi

// This file chooses the connection on which a call is forwarded. If all callers shared one, a thief
// could use up its HTTP/2 streams. If each identity had its own, a fleet with a certificate for
// each gateway would cost the leader thousands of handshakes just after it was elected.

import (
	"hash/maphash"
	"sync"

	"github.com/ledgerline/meridian/internal/trust"
)

// These number the connections to one member. The process has one for its own calls and probes.
const (
	ownConn = iota
	commonConn
	firstExtraConn
)

const (
	// Each identity may have commonCalls open on commonConn.
	commonCalls = 4
	// Its further calls go on one of extraConns, which is drawn for that identity.
	extraConns = 8
)

// connChoice is safe for concurrent use.
type connChoice struct {
	self trust.Caller
	seed maphash.Seed

	mu sync.Mutex
	// common counts each identity's calls on commonConn.
	common map[trust.Caller]int
}

func newConnChoice(self trust.Caller) *connChoice {
	return &connChoice{self: self, seed: maphash.MakeSeed(), common: map[trust.Caller]int{}}
}

// choose returns the number of a connection. The caller must call done once its call has ended.
func (c *connChoice) choose(caller trust.Caller) (number int, done func()) {
	if caller == c.self {
		return ownConn, func() {}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.common[caller] == commonCalls {
		return firstExtraConn + int(maphash.Comparable(c.seed, caller)%extraConns), func() {}
	}
	c.common[caller]++
	return commonConn, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.common[caller]--
		if c.common[caller] == 0 {
			delete(c.common, caller)
		}
	}
}
