package fastlane

// `meridian init --cluster-id` can found several clusters under one ID, as when a cutover is
// rehearsed. Each has a number of its own, its founding, which recoveries and restores keep. A
// founding of 0 is not known, and differs from none. A server of release 0.3.0 tells no other.

import "fmt"

// FeatureFounding asks for the frontend's founding. If the answer has this bit too, the founding
// follows the cluster's ID in a Welcome, and the other terms in an Opened.
const FeatureFounding Features = 1 << 23

// CheckFounding returns an error if both are known, and differ.
func CheckFounding(own, theirs uint64) error {
	if own != 0 && theirs != 0 && own != theirs {
		return fmt.Errorf("it has this cluster's ID, but another `meridian init` has founded it "+
			"(founding %d, not %d): check the addresses", theirs, own)
	}
	return nil
}

// identity tells a cluster from all others, unless its founding is not known.
type identity struct{ cluster, founding uint64 }

func (id identity) String() string {
	if id.founding <= 1 { // A cluster that has drawn its own ID has founding 1.
		return fmt.Sprintf("cluster %d", id.cluster)
	}
	return fmt.Sprintf("cluster %d (founding %d)", id.cluster, id.founding)
}
