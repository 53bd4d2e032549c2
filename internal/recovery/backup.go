// Package recovery starts a new generation of a group that has lost its majority, or all of its members. It asks
// whoever is left what they know, works out floors for time and IDs, and says what it cannot guarantee. It changes
// nothing itself. docs/recovery.md explains it.
package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ledgerline/meridian/internal/leadership"
)

// A backup is this line, and then the state as JSON.
const (
	backupPrefix  = "meridian backup, format "
	backupHeading = backupPrefix + "%d, sha256 %x\n"
	backupFormat  = 1
	// MaxBackupBytes is several times what the most storage nodes and rules add up to.
	MaxBackupBytes = 256 << 20
)

// EncodeBackup returns the content of a backup file.
func EncodeBackup(state leadership.State) []byte {
	body, _ := json.Marshal(state) // It is a plain struct.
	return append(fmt.Appendf(nil, backupHeading, backupFormat, sha256.Sum256(body)), body...)
}

// DecodeBackup words its errors to follow the name of the file.
func DecodeBackup(file []byte) (state leadership.State, err error) {
	var format int
	heading, body, _ := bytes.Cut(file, []byte("\n"))
	if _, err := fmt.Sscanf(string(heading[:min(len(heading), 64)]), backupPrefix+"%d", &format); err != nil {
		return state, errors.New("is not a backup of Meridian: give a file written by `meridian backup`")
	}
	if format > backupFormat {
		return state, fmt.Errorf("has format %d, and this version reads up to %d: run a newer meridian", format, backupFormat)
	}
	whole := bytes.HasPrefix(file, fmt.Appendf(nil, backupHeading, backupFormat, sha256.Sum256(body)))
	if !whole || json.Unmarshal(body, &state) != nil || state.Cluster == 0 {
		return leadership.State{}, errors.New("is truncated or damaged: copy it again, or use an earlier backup")
	}
	return state, nil
}
