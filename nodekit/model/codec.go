package model

import (
	"encoding/binary"
	"fmt"
)

// Append encodes a range as a sequence of varints and length-prefixed keys. Fresh and Stamp are
// left out, since they mean nothing in another map. The encoding has no version number, so the file
// or protocol that carries it must have one.
func (r *Range) Append(b []byte) []byte {
	for _, n := range [...]uint64{
		uint64(r.ID), r.Epoch.Version, r.Epoch.ConfVer, r.Term, uint64(r.Leader), uint64(r.Bytes),
		uint64(r.Load.ReadBytes), uint64(r.Load.WriteBytes), uint64(r.Load.ReadKeys),
		uint64(r.Load.WriteKeys),
	} {
		b = binary.AppendUvarint(b, n)
	}
	b = append(binary.AppendUvarint(b, uint64(len(r.Start))), r.Start...)
	b = append(binary.AppendUvarint(b, uint64(len(r.End))), r.End...)
	b = binary.AppendUvarint(b, uint64(len(r.Replicas)))
	for _, replica := range r.Replicas {
		health := uint64(replica.DownSeconds) << 2
		if replica.Learner {
			health |= 1
		}
		if replica.Pending {
			health |= 2
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, replica.ID), uint64(replica.Node))
		b = binary.AppendUvarint(b, health)
	}
	return b
}

// Decode calls visit with each range in a sequence of encoded ones. The range's slices are valid
// only during that call.
func Decode(encoded []byte, visit func(Range)) error {
	return (&Decoder{Rest: encoded}).Each(visit)
}

// CutRoutes divides a sequence of encoded ranges after the first that reaches limitBytes.
func CutRoutes(encoded []byte, limitBytes int) (first, rest []byte) {
	var replicas [MaxReplicas]Replica
	var r Range
	d := Decoder{Rest: encoded}
	for len(d.Rest) > 0 && len(encoded)-len(d.Rest) < limitBytes {
		if d.Next(&r, &replicas) != nil {
			return encoded, nil
		}
	}
	return encoded[:len(encoded)-len(d.Rest)], d.Rest
}

// Each is Decode for the ranges that have yet to be read.
func (d *Decoder) Each(visit func(Range)) error {
	var replicas [MaxReplicas]Replica
	var r Range
	for len(d.Rest) > 0 {
		if err := d.Next(&r, &replicas); err != nil {
			return err
		}
		visit(r)
	}
	return nil
}

// Next decodes one range into r, and its replicas into the array.
func (d *Decoder) Next(r *Range, replicas *[MaxReplicas]Replica) error {
	*r = Range{
		ID:     RangeID(d.number()),
		Epoch:  Epoch{d.number(), d.number()},
		Term:   d.number(),
		Leader: NodeID(d.number()),
		Bytes:  int64(d.number()),
		Load:   Load{int64(d.number()), int64(d.number()), int64(d.number()), int64(d.number())},
		Start:  d.key(),
		End:    d.key(),
	}
	count := d.number()
	r.Replicas = replicas[:min(count, MaxReplicas)]
	for i := range r.Replicas {
		id := d.number()
		node := NodeID(d.number())
		health := d.number()
		replicas[i] = Replica{
			ID:          id,
			Node:        node,
			Learner:     health&1 != 0,
			Pending:     health&2 != 0,
			DownSeconds: uint32(health >> 2),
		}
	}
	if d.broken || count > MaxReplicas {
		return fmt.Errorf("%w: range %d is cut short, or has over %d replicas",
			ErrMalformed, r.ID, MaxReplicas)
	}
	return nil
}

// Decoder reads a sequence of encoded ranges. Once a field is cut short it sets broken, which Next
// checks at the end of the range.
type Decoder struct {
	// Rest is what has yet to be read.
	Rest   []byte
	broken bool
}

func (d *Decoder) number() uint64 {
	n, size := binary.Uvarint(d.Rest)
	if size <= 0 {
		d.broken = true
		return 0
	}
	d.Rest = d.Rest[size:]
	return n
}

func (d *Decoder) key() (key []byte) {
	size := d.number()
	if size > uint64(len(d.Rest)) {
		d.broken = true
		return nil
	}
	key = d.Rest[:size]
	d.Rest = d.Rest[size:]
	return key
}
