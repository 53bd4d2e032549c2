package pdext

import "google.golang.org/protobuf/encoding/protowire"

const (
	formatLevelField protowire.Number = 7012
	diskLevelField   protowire.Number = 7983
)

// appendFormatLevel adds a format level to the unknown fields of a registration or a heartbeat, or
// of the answer to either. A node gives the newest level that it reads, and the coordinator gives
// the active one.
func appendFormatLevel(unknown []byte, level int) []byte {
	if level == 0 {
		return unknown
	}
	return append(unknown, field(formatLevelField, uint64(level))...)
}

// formatLevelIn returns the level that appendFormatLevel added. It is 1 if there is none, as from
// release 0.1.1 and from PD.
func formatLevelIn(unknown []byte) int {
	var level uint64
	read(unknown, formatLevelField, &level)
	return max(int(min(level, 1<<16)), 1)
}
