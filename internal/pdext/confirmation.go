package pdext

import (
	"encoding/binary"
	"fmt"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// MaxConfirmed bounds the ranges in one Confirmation. No message has more questions.
const MaxConfirmed = 512

// Confirmation is the verdict Holds from a node that does not reach the coordinator. The node signs
// it, and the leader of the ranges passes it on.
//
// That leader could send it again at any time. So it has no question's number, which would mean
// another range in another term of the coordinator, but the ranges themselves. It can then back
// only a route that was once true, and the range map never goes back to an older route.
type Confirmation struct {
	// Generation is that of the last coordinator that the node has heard.
	Cluster, Generation uint64
	Node                rangemap.NodeID
	Ranges              []rangemap.Range
}

// Encode returns the statement that the node signs.
func (c Confirmation) Encode() (data []byte) {
	for _, number := range []uint64{c.Cluster, c.Generation, uint64(c.Node)} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	for _, r := range c.Ranges {
		data = r.Append(data)
	}
	return data
}

// DecodeConfirmation reads what Encode has made, up to MaxConfirmed ranges.
func DecodeConfirmation(data []byte) (c Confirmation, err error) {
	const headerBytes = 3 * 8
	if len(data) < headerBytes {
		return c, fmt.Errorf("%w: a confirmation is cut short", rangemap.ErrMalformed)
	}
	c.Cluster = binary.BigEndian.Uint64(data)
	c.Generation = binary.BigEndian.Uint64(data[8:])
	c.Node = rangemap.NodeID(binary.BigEndian.Uint64(data[16:]))
	err = model.Decode(data[headerBytes:], func(r rangemap.Range) {
		if len(c.Ranges) < MaxConfirmed {
			c.Ranges = append(c.Ranges, r.Clone())
		}
	})
	return c, err
}
