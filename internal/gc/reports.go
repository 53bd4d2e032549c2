package gc

import (
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

const (
	// TickEvery is how often Reports.Tick is called.
	TickEvery = time.Second
	// maxLapse is the longest that a report counts. It is above the 35 s that 10,000 gateways have
	// needed to connect all at once.
	maxLapse = time.Minute
)

// Hold is the start timestamp of a running transaction. The zero Hold holds nothing.
type Hold struct {
	Timestamp timestamp.Timestamp `json:"timestamp"`
	// Holder says who has reported it, for operators.
	Holder string `json:"holder"`
}

// Older returns the hold with the lower timestamp, or h if they have the same.
func (h Hold) Older(other Hold) Hold {
	if other.Timestamp != 0 && (h.Timestamp == 0 || other.Timestamp < h.Timestamp) {
		return other
	}
	return h
}

// Reports is a sliding minimum of the holds that a frontend has been told of. It keeps nothing for
// each gateway, so a hold ends in only one way: it is no longer reported. Time is counted in ticks,
// so that neither a pause of this process nor a jump of its clock makes a hold lapse.
type Reports struct {
	// byAge has the oldest hold that was reported in each tick, the present one first.
	byAge [maxLapse/TickEvery + 1]Hold
}

// Note takes a report.
func (r *Reports) Note(h Hold) { r.byAge[0] = r.byAge[0].Older(h) }

// Tick makes every report one tick older.
func (r *Reports) Tick() {
	copy(r.byAge[1:], r.byAge[:])
	r.byAge[0] = Hold{}
}

// Oldest returns the oldest hold that was reported within some time, of at most a minute.
func (r *Reports) Oldest(within time.Duration) (oldest Hold) {
	for _, h := range r.byAge[:min(within, maxLapse)/TickEvery+1] {
		oldest = oldest.Older(h)
	}
	return oldest
}
