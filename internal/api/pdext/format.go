package pdext

import "google.golang.org/protobuf/encoding/protowire"

const formatLevelField protowire.Number = 7012

// AppendFormatLevel adds a format level to the unknown fields of a registration or a heartbeat, or
// of the answer to either. A node gives the newest level that it reads, and the coordinator gives
// the active one. It must follow SetClaim, SetGrant and SetStamp.
func AppendFormatLevel(unknown []byte, level int) []byte {
	return append(unknown, field(formatLevelField, uint64(level))...)
}

// FormatLevelIn returns the level that AppendFormatLevel added. It is 1 if there is none, as from
// release 0.1.1 and from PD.
func FormatLevelIn(unknown []byte) int {
	var level uint64
	read(unknown, formatLevelField, &level)
	return max(int(min(level, 1<<16)), 1)
}
