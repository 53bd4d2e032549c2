package revoked

import (
	"crypto/x509"
	"maps"
	"slices"
	"sync"
)

// claims holds what one certificate has listed and nobody has confirmed. Each entry has the seeds
// at which it was heard.
type claims map[string][]string

// Seeds is what the operator has told a process about its members.
type Seeds struct {
	// Addrs are the addresses of members or relays.
	Addrs []string
	// TrustsLoneMember lets one name pass for the group, if it answers at most of the addresses.
	// That is all that a group of one can show, or one whose members share a name. The thief of a
	// revoked certificate can show as much, so the process cannot tell the two apart.
	TrustsLoneMember bool
}

// Tally decides which revocations to obey. It is safe for concurrent use.
type Tally struct {
	seeds            []string
	trustsLoneMember bool
	changed          func(confirmed, unconfirmed []string)
	// changing keeps the calls of changed in order.
	changing sync.Mutex

	mu          sync.Mutex
	confirmed   map[string]bool
	unconfirmed map[string]bool
	claims      map[entries]claims
	// suspects are obeyed while the process is not sure of its cluster.
	suspects []string
}

// NewTally returns an empty tally. It calls changed with all that is to be obeyed, whenever that
// has changed.
func NewTally(seeds Seeds, changed func(confirmed, unconfirmed []string)) *Tally {
	return &Tally{
		seeds:            slices.Compact(slices.Sorted(slices.Values(seeds.Addrs))),
		trustsLoneMember: seeds.TrustsLoneMember,
		changed:          changed,
		confirmed:        map[string]bool{},
		claims:           map[entries]claims{},
	}
}

// Refuses says whether a certificate is taken to be revoked.
func (t *Tally) Refuses(cert *x509.Certificate) bool { return t.RefusesAny(EntriesOf(cert)) }

// RefusesAny is Refuses for a certificate that is known by the entries that would revoke it.
func (t *Tally) RefusesAny(covering []string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(covering, func(entry string) bool {
		return t.confirmed[entry] || t.unconfirmed[entry]
	})
}

// HasConfirmed says whether a certificate is revoked for good.
func (t *Tally) HasConfirmed(cert *x509.Certificate) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return entriesOf(cert).areIn(t.confirmed)
}

func (t *Tally) suspect(list []string) { t.update(func() { t.suspects = list }) }

// Confirm adds revocations that are beyond doubt, such as those on the process's own disk.
func (t *Tally) Confirm(list []string) {
	t.update(func() {
		for _, entry := range list {
			t.confirmed[entry] = true
		}
	})
}

// Hear takes the list of the member at addr. It returns false if a confirmed revocation covers that
// member, whose word then counts for nothing.
func (t *Tally) Hear(addr string, member *x509.Certificate, list []string) (counts bool) {
	source := entriesOf(member)
	t.update(func() {
		if source.areIn(t.confirmed) {
			return
		}
		counts = true
		if t.claims[source] == nil {
			t.claims[source] = claims{}
		}
		own := t.claims[source]
		for _, entry := range list {
			if t.confirmed[entry] || !HasRoom(entry, len(own)) {
				continue
			}
			seeds := own[entry]
			if slices.Contains(t.seeds, addr) && !slices.Contains(seeds, addr) {
				seeds = append(seeds, addr)
			}
			own[entry] = seeds
			if t.isBacked(entry) {
				t.confirmed[entry] = true
			}
		}
	})
	return counts
}

// isBacked says whether more members list an entry than one thief can pose as.
func (t *Tally) isBacked(entry string) bool {
	holders := map[string]bool{}
	seeds := map[string]bool{}
	for source, claimed := range t.claims {
		if heardAt, ok := claimed[entry]; ok {
			holders[source.holder] = true
			for _, addr := range heardAt {
				seeds[addr] = true
			}
		}
	}
	return t.areEnough(holders, seeds)
}

// areEnough counts names, and not certificates, since a thief may have a holder's older ones too.
// Addresses prove nothing, because one thief can answer at any number of them.
func (t *Tally) areEnough(holders, seeds map[string]bool) bool {
	return len(holders) >= 2 || (t.trustsLoneMember && t.areMost(seeds))
}

func (t *Tally) areMost(seeds map[string]bool) bool { return 2*len(seeds) > len(t.seeds) }

// areEnoughAt is areEnough for the holders at some addresses.
func (t *Tally) areEnoughAt(holderAt map[string]string) bool {
	holders := map[string]bool{}
	seeds := map[string]bool{}
	for addr, holder := range holderAt {
		holders[holder] = true
		if slices.Contains(t.seeds, addr) {
			seeds[addr] = true
		}
	}
	return t.areEnough(holders, seeds)
}

// update makes a change under the lock, and works out what follows from it.
func (t *Tally) update(change func()) {
	t.changing.Lock()
	defer t.changing.Unlock()
	t.mu.Lock()
	confirmedBefore := len(t.confirmed)
	change()
	unconfirmed := map[string]bool{}
	maps.DeleteFunc(t.claims, func(source entries, _ claims) bool {
		return source.areIn(t.confirmed)
	})
	for _, claimed := range t.claims {
		maps.DeleteFunc(claimed, func(entry string, _ []string) bool { return t.confirmed[entry] })
		for entry := range claimed {
			unconfirmed[entry] = true
		}
	}
	for _, entry := range t.suspects {
		if !t.confirmed[entry] {
			unconfirmed[entry] = true
		}
	}
	isSame := len(t.confirmed) == confirmedBefore && maps.Equal(unconfirmed, t.unconfirmed)
	t.unconfirmed = unconfirmed
	t.mu.Unlock()
	if !isSame { // Only the holder of t.changing writes to the maps.
		t.changed(slices.Sorted(maps.Keys(t.confirmed)), slices.Sorted(maps.Keys(unconfirmed)))
	}
}
