package revoked

// Addresses are reused, so a member of another cluster may answer a poll. Its list names other
// holders than ours, and must be dropped. But a thief can name any cluster. If it led a process
// that is starting to take that for its own, the honest members' lists would be the ones dropped.
//
// So a process drops lists for good only once its cluster is beyond a thief's word: it is on the
// process's disk, or the process has chosen it and enough members have named it. Until then it
// obeys what it hears, and takes nothing as final.

import (
	"crypto/x509"
	"maps"
	"slices"
	"sync"
	"time"
)

// Home says which cluster a process belongs to.
type Home struct {
	// Cluster returns the ID, or zero while there is none yet. It must not block.
	Cluster func() uint64
	// OnDisk is set if the process keeps its cluster's data, and so can never be of another one.
	OnDisk bool
	// Recipient, if set, is the public key for which the members seal their keys. TakeKeys then
	// gets each answer, whatever its member's cluster and standing.
	Recipient []byte
	TakeKeys  func(from *x509.Certificate, answer Answer)
	// Roots returns the authorities under which an endorsement must be signed. See second.go.
	Roots func() *x509.CertPool
	// Lapsed, if set, is called when the second word has become too old. See lapse.go.
	Lapsed func()
	// Tunnel, if set, connects to some member through the relay at an address. See tunnel.go.
	Tunnel Dial
	// Line, if set, says whether a session can carry the polls to an address. See line.go.
	Line func(addr string) Line
	// Applicant, if set, takes the place of polls and tunnels wherever the servers allow.
	Applicant Applicant
	// Relays, if set, returns the relays that the process uses. They need not be seeds.
	Relays func() []string
	// DialGap, if set, is how long the process may wait for its turn to connect to a member.
	DialGap func() time.Duration
}

// witness is a certificate, and the seed at which it answered, if that was a seed.
type witness struct {
	entries
	seed string
}

// testimony is what a witness has said.
type testimony struct {
	member  *x509.Certificate
	cluster uint64
	listed  map[string]bool
}

// screen stands before a Tally, and lets through only the lists of the process's own cluster.
type screen struct {
	tally *Tally
	home  Home

	mu sync.Mutex
	// settled is the cluster, once that is beyond doubt. The tally hears nothing before.
	settled uint64
	// heard keeps its lists only until then.
	heard map[witness]*testimony
}

// hear is Tally.Hear for a member that has named a cluster.
func (s *screen) hear(addr string, member *x509.Certificate, cluster uint64, list []string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tally.HasConfirmed(member) {
		return false
	}
	from := witness{entries: entriesOf(member)}
	if slices.Contains(s.tally.seeds, addr) {
		from.seed = addr
	}
	said := s.heard[from]
	if said == nil || said.cluster != cluster {
		said = &testimony{member: member, cluster: cluster, listed: map[string]bool{}}
		s.heard[from] = said
	}
	if s.settled != 0 {
		return said.mayBeOf(s.settled) && s.tally.Hear(addr, member, list)
	}
	for _, entry := range list {
		if HasRoom(entry, len(said.listed)) {
			said.listed[entry] = true
		}
	}
	s.weigh()
	return said.mayBeOf(s.likelyHome())
}

func (t *testimony) mayBeOf(cluster uint64) bool {
	return cluster == 0 || t.cluster == cluster
}

// review is for when the process has learned its cluster.
func (s *screen) review() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.settled == 0 {
		s.weigh()
	}
}

// weigh settles the cluster if it can. Otherwise it counts the lists in a tally that is thrown
// away, and has the result obeyed for now.
func (s *screen) weigh() {
	own := s.home.Cluster()
	home := s.likelyHome()
	var suspects []string
	tally := s.tally
	if own != 0 && own == home {
		s.settled = home
	} else {
		seeds := Seeds{Addrs: s.tally.seeds, TrustsLoneMember: s.tally.trustsLoneMember}
		tally = NewTally(seeds, func(confirmed, unconfirmed []string) {
			suspects = append(confirmed, unconfirmed...)
		})
	}
	for from, said := range s.heard {
		if said.mayBeOf(home) && !s.tally.HasConfirmed(said.member) {
			tally.Hear(from.seed, said.member, slices.Collect(maps.Keys(said.listed)))
		}
		if s.settled != 0 {
			clear(said.listed)
		}
	}
	s.tally.suspect(suspects)
}

// likelyHome returns zero if one thief could have made it up. A process that has not chosen yet
// also needs most of its seeds, as its choice will, because any cluster has two names.
func (s *screen) likelyHome() uint64 {
	if s.settled != 0 {
		return s.settled
	}
	if own := s.home.Cluster(); own != 0 {
		if s.home.OnDisk || s.tally.areEnough(s.witnessesOf(own)) {
			return own
		}
		return 0
	}
	var found uint64
	for _, said := range s.heard {
		holders, seeds := s.witnessesOf(said.cluster)
		if said.cluster == found || !s.tally.areMost(seeds) || !s.tally.areEnough(holders, seeds) {
			continue
		}
		if found != 0 {
			return 0 // The seeds have changed hands.
		}
		found = said.cluster
	}
	return found
}

// witnessesOf returns the holders and the seeds that have named a cluster.
func (s *screen) witnessesOf(cluster uint64) (holders, seeds map[string]bool) {
	holders = map[string]bool{}
	seeds = map[string]bool{}
	for from, said := range s.heard {
		if said.cluster == cluster {
			holders[from.holder] = true
			seeds[from.seed] = true
		}
	}
	delete(seeds, "")
	return holders, seeds
}

// hasHeardEnough says whether more of the cluster's members have answered than a thief can pose as.
func (s *screen) hasHeardEnough() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tally.areEnough(s.witnessesOf(s.likelyHome()))
}
