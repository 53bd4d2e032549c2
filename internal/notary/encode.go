package notary

import (
	"encoding/binary"
	"errors"
	"math"
)

// Every record here is a row of unsigned varints. A reader ignores any that follow its last field.

var errMalformed = errors.New("a notary's record is malformed")

func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		to = binary.AppendUvarint(to, number)
	}
	return to
}

func bit(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// reader yields zeros after its first failure.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) number() uint64 {
	number, size := binary.Uvarint(r.rest)
	if size <= 0 || r.err != nil {
		r.err = errMalformed
		return 0
	}
	r.rest = r.rest[size:]
	return number
}

func (r *reader) flag() bool { return r.number() != 0 }

func (r *reader) mark() Mark { return Mark{r.number(), r.number(), r.number()} }

func (r *reader) window() Window {
	w := Window{Countersigned: r.number()}
	count := r.number()
	if count > maxPending || w.Countersigned > math.MaxUint64-maxPending {
		r.err = errMalformed
		return Window{}
	}
	for range count {
		w.Pending = append(w.Pending, Mark{w.lastSerial() + 1, r.number(), r.number()})
	}
	return w
}

func (w Window) append(to []byte) []byte {
	to = appendNumbers(to, w.Countersigned, uint64(len(w.Pending)))
	for _, m := range w.Pending {
		to = appendNumbers(to, m.Digest, m.Signature)
	}
	return to
}

// Append encodes a mark.
func (m Mark) Append(to []byte) []byte { return appendNumbers(to, m.Serial, m.Digest, m.Signature) }

// ReadMark decodes a mark.
func ReadMark(data []byte) (Mark, error) {
	r := reader{rest: data}
	m := r.mark()
	return m, r.err
}

// Append encodes a chain.
func (c Chain) Append(to []byte) []byte {
	return c.Window.append(appendNumbers(to, c.Digest, bit(c.IsOwed)))
}

// ReadChain decodes a chain.
func ReadChain(data []byte) (Chain, error) {
	r := reader{rest: data}
	c := Chain{Digest: r.number(), IsOwed: r.flag(), Window: r.window()}
	return c, r.err
}

// Append encodes a probe.
func (p Probe) Append(to []byte) []byte {
	return p.Window.append(p.Forged.Append(appendNumbers(to, p.Number, bit(p.IsUrgent))))
}

// ReadProbe decodes a probe.
func ReadProbe(data []byte) (Probe, error) {
	r := reader{rest: data}
	p := Probe{Number: r.number(), IsUrgent: r.flag(), Forged: r.mark(), Window: r.window()}
	return p, r.err
}

// Append encodes an answer.
func (a Answer) Append(to []byte) []byte {
	to = a.Held.Append(appendNumbers(to, a.Number, bit(a.IsAccepted), a.Era))
	return appendNumbers(to, bit(a.MayMissBans))
}

// ReadAnswer decodes an answer.
func ReadAnswer(data []byte) (Answer, error) {
	r := reader{rest: data}
	a := Answer{Number: r.number(), IsAccepted: r.flag(), Era: r.number(), Held: r.mark()}
	a.MayMissBans = r.flag()
	return a, r.err
}
