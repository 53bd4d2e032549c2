package model

// A node that leads 8,000 ranges has 31 in each bucket. If 5% of them have changed, 80% of the
// buckets differ. So a node lists the fingerprints of those buckets' ranges one by one, which is
// the second level of the Merkle tree, and then reports only the ranges that really differ.

// MaxItems bounds an Itemized, so that it takes under a millisecond to compare.
const MaxItems = 2048

// Itemized is some of the ranges that a node leads, each as a report made now would describe it.
type Itemized struct {
	Items []Item
	// DownSeconds is as in a Digest.
	DownSeconds map[NodeID]uint32
}

// An Item stands for a report that would tell the map nothing new.
type Item struct {
	Range       RangeID
	Fingerprint uint64
}

// Add enters a range.
func (z *Itemized) Add(r *Range) {
	z.Items = append(z.Items, Item{r.ID, r.Fingerprint()})
	z.DownSeconds = withDownTimes(z.DownSeconds, r)
}
