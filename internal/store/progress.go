package store

import (
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// progress is what a replica keeps on disk about its Raft group.
type progress struct {
	Term, Vote uint64
	// Leader won the election of Term, or is 0 if that is unknown or this replica has stepped down.
	Leader uint64
	// The log holds the entries after Base, up to Last. Base <= Applied <= Last.
	Base, BaseTerm, Last uint64
	// Applied is also the commit index after a restart. An entry is applied in the batch that
	// learns of its commit, unless it is deferred (deferral.go).
	Applied    uint64
	Watermarks mvcc.Watermarks
}

func (p *progress) numbers() []*uint64 {
	return []*uint64{
		&p.Term, &p.Vote, &p.Leader, &p.Base, &p.BaseTerm, &p.Last, &p.Applied,
		&p.Watermarks.Horizon, &p.Watermarks.Newest,
	}
}

// initialProgress is the progress of a range that is laid out, split off or rebuilt. All its
// replicas are told the same first leader, so the range needs no election before it serves.
func initialProgress(leader uint64, watermarks mvcc.Watermarks) progress {
	return progress{
		Term:       initialTerm,
		Vote:       leader,
		Leader:     leader,
		Base:       initialIndex,
		BaseTerm:   initialTerm,
		Last:       initialIndex,
		Applied:    initialIndex,
		Watermarks: watermarks,
	}
}

func (r *replica) saveDescriptor(d *engine.Disk) {
	d.Set(engine.Key(engine.KeyDescriptor, r.id()), wire.EncodeJSON(r.Descriptor))
	d.MustSync = true
}

// saveProgress adds the time of a rebuild, if there has been one. Release 0.1.0 reads past that.
func (r *replica) saveProgress(d *engine.Disk) {
	numbers := r.numbers()
	if r.Watermarks.Rebuilt != 0 {
		numbers = append(numbers, &r.Watermarks.Rebuilt)
	}
	d.SetNumbers(engine.Key(engine.KeyProgress, r.id()), numbers...)
}

func (p *progress) loadProgress(d *engine.Disk, id uint64) (found bool) {
	return d.Get(engine.Key(engine.KeyProgress, id), func(value []byte) error {
		rest, err := wire.ReadNumbers(value, p.numbers()...)
		if len(rest) > 0 {
			_, err = wire.ReadNumbers(rest, &p.Watermarks.Rebuilt)
		}
		return err
	})
}

func decodeDescriptor(data []byte) (s rangedesc.Descriptor, err error) {
	if err := json.Unmarshal(data, &s); err != nil {
		return s, err
	}
	return s, s.Validate()
}

func (r *replica) loadLog(d *engine.Disk) (entries []*raftpb.Entry) {
	for index := r.Base + 1; index <= r.Last; index++ {
		entry := d.LoadEntry(r.id(), index)
		if entry == nil {
			return nil
		}
		entries = append(entries, entry)
	}
	return entries
}
