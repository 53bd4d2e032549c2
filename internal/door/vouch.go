package door

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

var le = binary.LittleEndian

// A Vouch frame is four numbers of eight bytes. A grant adds the last timestamp and one or more voters.
const testimonySize = 32

func appendVouch(b []byte, v *leadership.Vouch) []byte {
	for _, n := range [...]uint64{uint64(v.From), v.Cluster, v.Fence.Generation, v.Fence.Term} {
		b = le.AppendUint64(b, n)
	}
	if v.Granted {
		b = le.AppendUint64(b, uint64(v.Last))
		for _, id := range v.Voters[:v.Voters.Len()] {
			b = le.AppendUint64(b, uint64(id))
		}
	}
	return b
}

func parseVouch(b []byte) (v leadership.Vouch, ok bool) {
	voters := (len(b)-testimonySize)/8 - 1
	if len(b)%8 != 0 || len(b) != testimonySize && (voters < 1 || voters > leadership.MaxMembers) {
		return v, false
	}
	v.From, v.Cluster = leadership.ID(le.Uint64(b)), le.Uint64(b[8:])
	v.Fence = leadership.Fence{Generation: le.Uint64(b[16:]), Term: le.Uint64(b[24:])}
	if voters > 0 {
		v.Granted, v.Last = true, oracle.Timestamp(le.Uint64(b[testimonySize:]))
		for i := range voters {
			id := leadership.ID(le.Uint64(b[testimonySize+8+8*i:]))
			if slices.Contains(v.Voters[:i], id) {
				return leadership.Vouch{}, false // One witness would count twice.
			}
			v.Voters[i] = id
		}
	}
	return v, true
}

// believes refuses a vouch from a generation that is known to be over.
func (d *Door) believes(v *leadership.Vouch) bool {
	known := d.generation.Load()
	for v.Fence.Generation > known && !d.generation.CompareAndSwap(known, v.Fence.Generation) {
		known = d.generation.Load()
	}
	return v.Fence.Generation >= known
}
