package planner

import "time"

const (
	megabyte = 1_000_000
	gigabyte = 1000 * megabyte
)

const defaultRepairWait = 5 * time.Minute

// Settings are the numbers that an operator may change.
type Settings struct {
	// RepairWait is how long a replica may be away before it is replaced, so that a reboot copies
	// nothing. A range whose surviving replicas are at risk waits a tenth as long.
	RepairWait time.Duration `json:"repair_wait_ns"`
	// RackWait is the wait when most of a rack is silent, unless RepairWait is longer. That is more
	// often a failed switch than lost disks.
	RackWait time.Duration `json:"rack_wait_ns"`
	// ZoneWait is the wait when a zone is silent, after which its replicas are restored elsewhere
	// with no operator. It is zero, which waits for ever, because a zone usually returns before all
	// its data could be copied. Set it if the other zones have room for that data, and nobody may
	// be there to decide. See zone.go and journal/dead-zone.md.
	ZoneWait time.Duration `json:"zone_wait_ns,omitempty"`

	// Source and Target bound what one node sends and receives. Rack bounds each
	// of the two for a rack's nodes together, and Cluster all copies at once.
	Source  Budget `json:"source"`
	Target  Budget `json:"target"`
	Rack    Budget `json:"rack"`
	Cluster Budget `json:"cluster"`

	// SplitBytes is the size above which a range is split.
	SplitBytes int64 `json:"split_bytes"`
	// MergeBytes is the size below which two cold neighbours are merged; zero
	// merges nothing. It is at most a quarter of SplitBytes, so that neither
	// undoes the other.
	MergeBytes int64 `json:"merge_bytes"`

	// AdmitClientGo lets TiKV's client-go run transactions, for programs that cannot be moved to
	// package client/txn. It is off because that client can give wrong answers, and the guards
	// against them let a cut link hold up its commits. See journal/transaction-client.md.
	AdmitClientGo bool `json:"admit_client_go,omitempty"`
	// AdmitUnwrappedPD gives timestamps to PD's Go client although stockclient.Dial did not open
	// it. It is off in a new cluster, because that client can return a wrong timestamp after a
	// cancelled call. Turn it on for programs that cancel none. See journal/bugs/unwrapped-pd.md.
	AdmitUnwrappedPD bool `json:"admit_unwrapped_pd"`
}

// A Budget bounds the copies that are under way at one moment. Zero means no bound, which is useful
// only to show what the budgets protect against.
type Budget struct {
	BytesPerS     int64 `json:"bytes_per_s"`
	BytesInFlight int64 `json:"bytes_in_flight"`
}

// DefaultSettings suit nodes that can copy 100 MB/s. With them, 16 racks of 20 nodes restore the
// replicas of a node of 560 GB in under three minutes, and those of a rack within an hour.
//
// The budgets are upper limits, below which the throttle finds what the hardware can bear. A source
// may send more than a target may receive, because there are fewer sources: the other nodes in a
// dead node's rack share no range with it, and so have nothing to send. journal/throttle.md has the
// measurements, and journal/growth.md those for a rack.
func DefaultSettings() Settings {
	return Settings{
		RepairWait: defaultRepairWait,
		RackWait:   15 * time.Minute,
		Source:     Budget{BytesPerS: 100 * megabyte, BytesInFlight: gigabyte},
		Target:     Budget{BytesPerS: 80 * megabyte, BytesInFlight: gigabyte},
		Rack:       Budget{BytesPerS: 2 * gigabyte, BytesInFlight: 25 * gigabyte},
		Cluster:    Budget{BytesPerS: 4 * gigabyte, BytesInFlight: 100 * gigabyte},
		SplitBytes: 256 * megabyte,
		MergeBytes: 24 * megabyte,
	}
}

// Validate says why the settings cannot be used, and what would do instead.
func (s Settings) Validate() error {
	switch {
	case s.RepairWait < time.Second:
		return invalid("repair_wait is %v: give a second or more", s.RepairWait)
	case s.RackWait < time.Second:
		return invalid("rack_wait is %v: give a second or more", s.RackWait)
	case s.ZoneWait != 0 && s.ZoneWait < time.Second:
		return invalid("zone_wait is %v: give a second or more, or forever", s.ZoneWait)
	case s.SplitBytes < megabyte:
		return invalid("split_bytes is %d: give %d or more", s.SplitBytes, megabyte)
	case s.MergeBytes < 0 || s.MergeBytes > s.SplitBytes/4:
		return invalid("merge_bytes is %d: give from 0 to %d, a quarter of split_bytes, "+
			"so that merges and splits do not undo each other",
			s.MergeBytes, s.SplitBytes/4)
	}
	names := []string{"source", "target", "rack", "cluster"}
	for i, b := range []Budget{s.Source, s.Target, s.Rack, s.Cluster} {
		if b.BytesPerS < 0 || b.BytesInFlight < 0 {
			return invalid("the %s budget is negative: give a number of bytes, or 0 for no bound",
				names[i])
		}
	}
	return nil
}
