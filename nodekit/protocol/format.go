package protocol

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const formatLevelField protowire.Number = 7012

// AppendFormatLevel adds a format level to the unknown fields of a registration or a heartbeat, or
// of the answer to either. A node gives the newest level that it reads, and the coordinator gives
// the active one.
func AppendFormatLevel(unknown []byte, level int) []byte {
	if level == 0 {
		return unknown
	}
	return append(unknown, tuple.Field(formatLevelField, uint64(level))...)
}

// FormatLevelIn returns the level that AppendFormatLevel added. It is 1 if there is none, as from
// release 0.1.1 and from PD.
func FormatLevelIn(unknown []byte) int {
	var level uint64
	tuple.Read(unknown, formatLevelField, &level)
	return max(int(min(level, 1<<16)), 1)
}
