package recovery

import "fmt"

// maxBehindBackupMillis is how far the wall clocks may be behind a backup's time. The group's clock
// can lead right clocks by wrongClocksMillis, and storage nodes are allowed a minute too.
const maxBehindBackupMillis = 60 * 1000

// CheckClocks fails if the floor of a restoration rests on wall clocks that are plainly wrong.
//
// The old group may have given timestamps long after the last one that was stored. A storage node
// that has read the oracle knows how far those went, and otherwise only the wall clocks bound them.
// Clocks that read a time before the backup was taken bound nothing.
func (s Survey) CheckClocks(p Plan) error {
	backupMillis := p.SourceTime.UnixMilli()
	if p.wallMillis >= backupMillis-maxBehindBackupMillis {
		return nil
	}
	for _, n := range s.Nodes {
		if n != nil && n.Cluster == p.Cluster && n.Issued != 0 {
			return nil
		}
	}
	return fmt.Errorf("the wall clocks say %s, but the backup was taken at %s, and no storage "+
		"node knows how far the old group's time went, so timestamps could go back: set the "+
		"clocks of this machine and of the storage nodes, "+
		"or add --accept-slow-clocks to take that risk",
		formatMillis(p.wallMillis), formatMillis(backupMillis))
}
