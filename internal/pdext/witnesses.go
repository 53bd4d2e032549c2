package pdext

import (
	"encoding/binary"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// AppendCommonWitnesses adds to the answer to StoreHeartbeat or GetStore the nodes for which every
// range must wait, since only they may know of a rebuild.
func AppendCommonWitnesses(unknown []byte, nodes []uint64) []byte {
	if len(nodes) == 0 {
		return unknown
	}
	return append(unknown, tuple.Field(commonWitnessesField, nodes...)...)
}

// CommonWitnessesIn returns what AppendCommonWitnesses added.
func CommonWitnessesIn(unknown []byte) (nodes []uint64) {
	body, _ := tuple.Find(unknown, commonWitnessesField)
	for {
		node, size := binary.Uvarint(body)
		if size <= 0 {
			return nodes
		}
		nodes = append(nodes, node)
		body = body[size:]
	}
}
