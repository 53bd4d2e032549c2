// Package rollkeeper is a keeper's part in the roll (package roll): it stores what the leader
// offers, and promises a recovery to store no more. `meridian-store` and `meridian keeper` run it.
//
// It needs only the node's disk. So a node keeps the roll before it has joined, which it may be
// unable to do until the roll has been renewed.
package rollkeeper

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The values are JSON. The records are apart from the header, since they change less often.
const (
	headerKey  = "kh"
	recordsKey = "kr"
)

// Disk is where a keeper stores. All its keys begin with 'k'.
type Disk interface {
	// Owner is zero until the node has an ID.
	Owner() pdext.Addressee
	// Get returns nil if there is no such key.
	Get(key string) ([]byte, error)
	// Sync writes all the values or none, and returns once they would outlast a power cut. It
	// writes to the disk even if there are no values.
	Sync(Batch) error
}

// Batch has values by their keys.
type Batch map[string][]byte

// Records returns the roll's records, or nil if the batch leaves them as they are.
func (b Batch) Records() (records map[string][]byte, err error) {
	if encoded := b[recordsKey]; encoded != nil {
		err = json.Unmarshal(encoded, &records)
	}
	return records, err
}

// header is all that a keeper stores but the roll's records.
type header struct {
	roll.Holding
	Signed []byte `json:"signed,omitempty"`
}

// Keeper is safe for concurrent use.
type Keeper struct {
	identity *trust.Identity
	machine  *machine.Machine

	mu sync.Mutex
	// disk is nil unless it is open. It has had its roll since storedAt at the latest.
	disk     Disk
	storedAt time.Duration
	// marker is nil until a call has needed it since disk was opened.
	marker *marker
	// warnedOf is the last leader whose log was found to have lost entries.
	warnedOf leadership.Fence
	// triedUntil is how long the last write, which succeeded, stands for a trial.
	triedUntil time.Duration
}

// New returns a keeper that has no disk yet.
func New(identity *trust.Identity, m *machine.Machine) *Keeper {
	return &Keeper{identity: identity, machine: m}
}

// Use gives the keeper an open disk, or takes it away if that is nil.
func (k *Keeper) Use(disk Disk) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closeMarker()
	k.disk = disk
	k.triedUntil = 0
	k.storedAt = k.machine.Now()
}

// closeMarker is for a caller that holds mu.
func (k *Keeper) closeMarker() {
	if k.marker != nil {
		_ = k.marker.file.Close() // It is in memory, so nothing can be lost.
		k.marker = nil
	}
}

// Handle adds the keeper's paths to the node's HTTP server.
func (k *Keeper) Handle(mux *http.ServeMux) {
	mux.Handle("PUT "+pdext.OfferPath, handler(k.take, trust.Member))
	mux.Handle("PUT "+pdext.PromisePath, handler(k.promise, trust.Member, trust.Admin))
}

func handler[Request any](
	do func(Request) (roll.Answer, error), roles ...trust.Role,
) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if caller := trust.CallerFrom(r.Context()); !caller.Is(roles...) {
			port.Deny(w, r, fmt.Sprintf("%s may not do this: use a certificate with the role %s",
				caller, roles[0]))
			return
		}
		var request Request
		var answer roll.Answer
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, pdext.MaxOfferBytes)).Decode(&request)
		if err == nil && trust.CallerFrom(r.Context()).Role == trust.Admin {
			err = port.HTTPActionOf(r).Begin(r.Context(), fmt.Sprintf("%+v", request))
		}
		if err == nil {
			answer, err = do(request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		_ = json.NewEncoder(w).Encode(answer)
	}
}

func (k *Keeper) take(offer pdext.Offer) (roll.Answer, error) {
	answer, err := k.store(offer)
	isWanted := offer.ShowAfter != (roll.Version{}) && offer.ShowAfter.Before(answer.Version)
	if err != nil || !isWanted {
		return answer, err
	}
	kept, err := k.Kept()
	if kept != nil {
		answer.Signed = kept.Signed
		answer.Records = kept.Records
	}
	return answer, err
}

// store stores a roll if it may, and has the records for it.
func (k *Keeper) store(offer pdext.Offer) (roll.Answer, error) {
	if offer.Signed == nil {
		return k.update(offer.Addressee, func(*header, Batch) error { return nil })
	}
	offered, err := pdext.OpenRoll(k.identity, offer.Signed)
	if err != nil {
		return roll.Answer{}, err
	}
	return k.update(offer.Addressee, func(h *header, batch Batch) error {
		held := k.marker.holding
		k.warnOfLoss(held, offered)
		isLost := k.marker.exposes(h.Holding) && offered.Version == held.Version
		if offered.Cluster != offer.Cluster || !(held.Accepts(offered) || isLost) {
			return nil
		}
		if h.Digest != offered.Digest {
			if roll.DigestOf(offer.Records) != offered.Digest {
				return nil // The answer shows the leader that it must send them.
			}
			if err := set(batch, recordsKey, offer.Records); err != nil {
				return err
			}
		}
		h.Holding = h.With(offered)
		h.Signed = offer.Signed
		k.storedAt = k.machine.Now()
		return set(batch, headerKey, h)
	})
}

// warnOfLoss speaks once for each leader. The caller holds mu.
func (k *Keeper) warnOfLoss(held roll.Holding, offered roll.Roll) {
	switch {
	case k.warnedOf == offered.Version.Fence:
		return
	case held.ShowsLostExclusion(offered):
		slog.Error("refusing the roll, since the members' log has lost a rebuild, a removal or a " +
			"revocation: take a backup, stop the members, and run `meridian restore`")
	case held.ShowsLostEntries(offered):
		slog.Warn("the members' log has lost entries, as if their disks had been put back: " +
			"check the rules and settings")
	default:
		return
	}
	k.warnedOf = offered.Version.Fence
}

func (k *Keeper) promise(p pdext.Promise) (roll.Answer, error) {
	return k.update(p.Addressee, promising(p.Generation))
}

// promising returns the change that makes a promise.
func promising(generation uint64) func(*header, Batch) error {
	return func(h *header, batch Batch) error {
		if generation <= h.Promised {
			return nil
		}
		h.Promised = generation
		return set(batch, headerKey, h)
	}
}

// update syncs whatever change adds to the batch, and answers with what change has left.
func (k *Keeper) update(
	to pdext.Addressee, change func(*header, Batch) error,
) (roll.Answer, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	self, h, err := k.load()
	if err != nil {
		return roll.Answer{}, err
	}
	if !self.MayBe(to) || self.Node == 0 {
		return roll.Answer{}, fmt.Errorf("this is node %d of cluster %d, of the founding %d",
			self.Node, self.Cluster, self.Founding)
	}
	err = k.write(&h, change)
	return roll.Answer{
		Holding:    h.Holding,
		WallMillis: k.machine.Wall().UnixMilli(),
		Age:        k.machine.Now() - k.storedAt,
		HasOldDisk: k.marker.exposes(h.Holding),
	}, err
}

// load reads the header. Unless the disk has no node yet, it opens the marker, and gives the disk
// back any promise that it has lost. The caller holds mu.
func (k *Keeper) load() (self pdext.Addressee, h header, err error) {
	if err := k.get(headerKey, &h); err != nil {
		return self, h, err
	}
	self = k.disk.Owner()
	if self.Node == 0 {
		return self, h, nil
	}
	if self.Founding != protocol.NoFounding && k.marker != nil &&
		k.marker.founding != self.Founding {
		k.closeMarker() // It was opened before the node had its first fence.
	}
	if k.marker == nil {
		k.marker, err = openMarker(k.machine, self)
		if err != nil {
			return self, h, err
		}
	}
	err = k.write(&h, promising(k.marker.holding.Promised))
	return self, h, err
}

// write syncs a change, and then moves the marker. The caller holds mu.
func (k *Keeper) write(h *header, change func(*header, Batch) error) error {
	batch := Batch{}
	err := change(h, batch)
	if err == nil && len(batch) > 0 {
		err = k.sync(batch)
	}
	if err != nil {
		return err
	}
	return k.marker.cover(h.Holding)
}

// Kept returns nil if the node has neither stored a roll nor made a promise.
func (k *Keeper) Kept() (*pdext.KeptRoll, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	self, h, err := k.load()
	if err != nil || self.Node == 0 || k.marker.holding == (roll.Holding{}) {
		return nil, err
	}
	kept := &pdext.KeptRoll{Promised: h.Promised, Age: k.machine.Now() - k.storedAt}
	kept.Signed = h.Signed
	kept.HasOldDisk = k.marker.exposes(h.Holding)
	return kept, k.get(recordsKey, &kept.Records)
}

// BeginTrial begins a write that changes nothing, which shows a recovery whether the disk would
// take a promise. The function that it returns waits for the write, and gives its error or "".
func (k *Keeper) BeginTrial() (failure func() string) {
	outcome := make(chan error, 1)
	go func() { outcome <- k.tryWriting() }()
	return func() string {
		if err := <-outcome; err != nil {
			return err.Error()
		}
		return ""
	}
}

func (k *Keeper) tryWriting() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.disk == nil {
		return errNotOpen
	}
	if k.machine.Now() < k.triedUntil {
		return nil
	}
	return k.sync(nil)
}

// sync lets a success stand for trials, for some multiple of the time that it took. So a disk that
// is too slow for one survey is heard by the next. The caller holds mu.
func (k *Keeper) sync(batch Batch) error {
	const standsTimes = 10
	k.triedUntil = 0
	began := k.machine.Now()
	if err := k.disk.Sync(batch); err != nil {
		return err
	}
	ended := k.machine.Now()
	k.triedUntil = ended + min(standsTimes*(ended-began), leadership.RollValidity)
	return nil
}

var errNotOpen = errors.New("the disk is not open yet: try again")

// get leaves into as it is if there is no such key.
func (k *Keeper) get(key string, into any) error {
	if k.disk == nil {
		return errNotOpen
	}
	value, err := k.disk.Get(key)
	if err != nil || value == nil {
		return err
	}
	return json.Unmarshal(value, into)
}

func set(batch Batch, key string, value any) (err error) {
	batch[key], err = json.Marshal(value)
	return err
}
