package model

import (
	"cmp"
	"fmt"
)

// Fence names one leadership, and orders it among all others: it is a fencing token. An election
// raises Term. A recovery or a restore raises Generation, which outranks every term.
type Fence struct {
	Generation uint64 `json:"generation"`
	Term       uint64 `json:"term"`
}

// Compare returns -1, 0 or 1.
func (f Fence) Compare(g Fence) int {
	return cmp.Or(cmp.Compare(f.Generation, g.Generation), cmp.Compare(f.Term, g.Term))
}

// Before says whether f belongs to an earlier leader than g.
func (f Fence) Before(g Fence) bool { return f.Compare(g) < 0 }

func (f Fence) String() string { return fmt.Sprintf("%d.%d", f.Generation, f.Term) }
