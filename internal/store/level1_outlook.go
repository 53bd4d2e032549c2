package store

import "github.com/ledgerline/meridian/internal/store/rangedesc"

// outlook is a further quorum check, which carries a list of replicas that the range does not have
// yet. A replica that is healthy now may have to abstain under that list, because it would wait for
// a dead node to attest its disk (level1_attest.go). Such a replica does not answer, as it would
// not for any sender with a later list. It does ask for the attestations, so a live node delays the
// step only briefly.
type outlook struct {
	rangedesc.Descriptor
	quorumCheck
}

// listsAhead returns the descriptors with other replicas that a step leads to. A joint consensus is
// left without a further command, so its end counts too. A transfer or a merge keeps the list. So
// does a split, whose new replicas have higher IDs and therefore wait for no more than the old.
func listsAhead(now, after rangedesc.Descriptor) []rangedesc.Descriptor {
	epoch := after.Region.RegionEpoch
	if epoch.ConfVer == now.Region.RegionEpoch.ConfVer {
		return nil
	}
	lists := []rangedesc.Descriptor{after}
	if outgoing := after.Outgoing(); outgoing != nil {
		leave := rangedesc.Change{Kind: rangedesc.Remove, Epoch: epoch, Peer: outgoing}
		final, _ := after.After(leave, 0) // The outgoing voter can always be removed.
		lists = append(lists, final...)
	}
	return lists
}
