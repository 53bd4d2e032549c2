package lease

import (
	"fmt"

	"github.com/ledgerline/meridian/client/timestamp"
)

// Entry names the entry of the log that begins an era. Entries of different Raft terms may have the
// same number, but only one of them is committed.
type Entry struct {
	Number uint64 `json:"number"`
	Term   uint64 `json:"term"`
}

// Era is what the log says about the lease.
type Era struct {
	Entry
	// Sealed is the ceiling above all timestamps of earlier eras.
	Sealed timestamp.Timestamp `json:"sealed"`
	// Floor is the last sealed ceiling that an era had to start above, whatever the bounds were.
	Floor timestamp.Timestamp `json:"floor,omitempty"`
	// IsOpen is false before the first era, and once a regrouping or a recovery has replaced the
	// voters. Nobody holds the lease then.
	IsOpen bool `json:"open,omitempty"`
}

// Ballot names one tenure of the lease, and orders it among all others of its generation. From the
// top, its bits are the era's number (46), a round (10), and the claimant's Rank (8). It is the
// proposal number of Paxos. Its key in messages is "epoch".
type Ballot uint64

// Rank decides between claims of one round, where the higher wins. Safety does not depend on it.
type Rank uint8

const (
	rankBits = 8
	// belowEraBits hold the round and the rank.
	belowEraBits = 18
)

// FirstOf is the lowest ballot of an era.
func FirstOf(era uint64) Ballot { return Ballot(era << belowEraBits) }

// Era is the number of the ballot's era.
func (e Ballot) Era() uint64 { return uint64(e >> belowEraBits) }

// IsFirst says whether it is the lowest of its era.
func (e Ballot) IsFirst() bool { return e.withinEra() == 0 }

func (e Ballot) withinEra() uint64 { return uint64(e - FirstOf(e.Era())) }

// next is the ballot that a member claims in order to outbid e.
func (e Ballot) next(rank Rank) Ballot { return (e>>rankBits+1)<<rankBits | Ballot(rank) }

func (e Ballot) String() string {
	return fmt.Sprintf("%d.%d.%d", e.Era(), e.withinEra()>>rankBits, Rank(e))
}
