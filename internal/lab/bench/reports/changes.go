package reports

import "github.com/pingcap/kvproto/pkg/pdpb"

// changingNodes each lead one range that ChangeSome changes.
const changingNodes = 30

// ChangeSome raises the ConfVer of up to changingNodes ranges, as a change of replicas would, and
// returns it. They are spread over all keys, and range 0 is one of them.
func (f *Fleet) ChangeSome() (confVer uint64) {
	confVer = zones + f.changes.Add(1)
	for _, n := range f.nodes[:min(changingNodes, f.Stores)] {
		offer(n.changed, struct{}{})
	}
	return confVer
}

func (f *Fleet) isChanging(i int) bool {
	node := i % f.Stores
	return node < changingNodes && i/f.Stores == node*(f.Ranges/f.Stores)/changingNodes
}

// report is that of the Layout, after the changes so far.
func (f *Fleet) report(i int, now era) *pdpb.RegionHeartbeatRequest {
	report := f.Layout.report(i, now)
	if f.isChanging(i) {
		report.Region.RegionEpoch.ConfVer += f.changes.Load()
	}
	return report
}
