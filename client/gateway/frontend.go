package gateway

import (
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/zone"
)

// Listing is a frontend's entry in a roster. A dishonest relay can falsify any of it.
type Listing struct {
	Addr                 string
	Zone                 zone.Name
	Member, Leader, Down bool
	// Local says that the frontend is on the gateway's own machine.
	Local bool
	Cores int
	// Messages is how many it answers each second.
	Messages int
	// Interval is the pause that it demands between a gateway's batches. It is zero unless the
	// frontend is saturated.
	Interval time.Duration
}

type sessionState int

const (
	unconnected sessionState = iota
	connecting
	up
	// A failed session has ended or could not be opened. The owner keeps trying until Disconnect.
	failed
)

// Frontend is all that a gateway knows about one member or relay.
type Frontend struct {
	Addr string
	// Session is for the owner to use, from Connect until Disconnect.
	Session any

	listing Listing
	// listed says that it is in the latest roster that named a leader. listedAt is when it was last
	// in any roster, and listedUpAt when one that named a leader last had it as up.
	listed               bool
	listedAt, listedUpAt time.Duration
	// member says that some roster has lately called it a member, last at memberAt.
	member   bool
	memberAt time.Duration
	// atHome says that some roster has lately put it in the gateway's zone, last at atHomeAt. That
	// is remembered, because the rosters of release 0.1.1 have no zones.
	atHome   bool
	atHomeAt time.Duration
	// fleet is the size that it has last reported. Only a member reports one, so unlike the field
	// member, this is beyond any relay's influence.
	fleet Fleet
	// seed says that its address is in Config.Seeds.
	seed bool
	tier tier

	state sessionState
	// everUp says that a session with it has been up at some time, which proves that it exists.
	everUp bool
	// checkedAt is when it was last sent a Check.
	checkedAt time.Duration
	// A relay that was abandoned is not dialled before redialAt. redialGap is the present backoff.
	redialAt  time.Duration
	redialGap time.Duration

	// sent is nil until the first session, since most frontends of a long roster never have one.
	sent *sentBatches
	// slow says that it clearly lost its last race, or that the gateway left it for being slow.
	// raced is false until a race on this session has been settled.
	slow, raced bool
	// racedAt is when its last race began, and raceAt is when its next is due.
	racedAt, raceAt time.Duration
	// score is its races won, less those lost, in the present trial.
	score int
	// searchBackoff counts the races in a row that it has not won while waits had risen. Each
	// doubles the time to the next such race.
	searchBackoff int
	// failedTrials counts the trials that it has lost against the current frontend.
	failedTrials int
	// avoidUntil keeps a frontend that was rejected or left from being proposed again at once.
	avoidUntil time.Duration
	// calmerThan demanded a far longer pause than this one, in the last race in which the current
	// frontend demanded any.
	calmerThan *Frontend
	pauses     pauses
	demand     demand
}

type sentBatch struct {
	serial uint64
	at     time.Duration
	retry  bool
}

// sentBatches remembers the latest batches that were sent to one frontend, so that its round trips
// can be measured. The queue cannot do that, because it has forgotten a batch by the time that a
// slow frontend answers it.
type sentBatches struct {
	ring  [batch.Window]sentBatch
	count uint64
}

// note remembers a batch, and reports whether the oldest one, which it displaces, was never
// answered.
func (s *sentBatches) note(now time.Duration, b batch.Batch) (lost bool) {
	slot := &s.ring[s.count%batch.Window]
	lost = slot.serial != 0
	*slot = sentBatch{serial: b.Serial, at: now, retry: b.Retries > 0}
	s.count++
	return lost
}

// take finds a batch, and forgets it, so that a duplicate answer is not measured.
func (s *sentBatches) take(serial uint64) (sentBatch, bool) {
	for age := range min(s.count, batch.Window) {
		slot := &s.ring[(s.count-1-age)%batch.Window]
		if slot.serial == serial && serial != 0 {
			found := *slot
			slot.serial = 0
			return found, true
		}
	}
	return sentBatch{}, false
}
