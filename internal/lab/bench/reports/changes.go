package reports

import "github.com/pingcap/kvproto/pkg/pdpb"

// changingNodes each lead one range that ChangeSome changes.
const changingNodes = 30

// ChangeSome raises the ConfVer of up to changingNodes ranges, as a change of replicas would, and
// returns it. They are spread over all keys, and range 0 is one of them.
func (f *Fleet) ChangeSome() (confVer uint64) {
	confVer = zones + f.changes.Add(1)
	for _, n := range f.nodes {
		offer(n.changed, struct{}{})
	}
	return confVer
}

// Spread has ChangeSome also change about so many other ranges, which are scattered over all keys.
// Call ChangeSome next.
func (f *Fleet) Spread(ranges int) {
	f.changingEvery.Store(uint64(max(f.Ranges/ranges, 1)))
}

func (f *Fleet) isChanging(i int) bool {
	const scatter = 0x9e3779b97f4a7c15 // Fibonacci hashing.
	if every := f.changingEvery.Load(); every != 0 && (uint64(i)*scatter>>32)%every == 0 {
		return true
	}
	node := i % f.Stores
	return node < changingNodes && i/f.Stores == node*(f.Ranges/f.Stores)/changingNodes
}

// report is that of the Layout, after the changes so far.
func (f *Fleet) report(i int, now era) *pdpb.RegionHeartbeatRequest {
	report := f.Layout.report(i, now)
	if f.isChanging(i) {
		report.Region.RegionEpoch.ConfVer += f.changes.Load()
	}
	if f.listsUnheard.Load() {
		report.DownPeers = nil
	}
	return report
}
