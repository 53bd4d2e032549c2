// Package recovery plans a new generation of a group that has lost its majority (`meridian
// recover`) or all of its members (`meridian restore`). It changes nothing itself.
//
// The best log that is left, or the backup, may lack the latest entries. Going on from its ceiling
// and its IDs would repeat timestamps and IDs. So a recovery first makes a [Survey]: it asks every
// member and storage node that it can find for the highest timestamp, ID and generation that it
// knows, and for its wall clock. From those it makes a [Plan], with floors that the new generation
// starts above. The roll (roll.go) bounds them whatever the clocks say, and facts.go asks for what
// only an operator can know.
//
// promise.go keeps two recoveries that run at once from both succeeding. nodes.go and revoked.go
// bound the harm of a storage node that lies. banned.go, lone.go and offby.go serve only a plan
// that may lack the latest roll. docs/recovery.md is the operator's guide.
//
// # Cases that the guide leaves out
//
//   - Members that hear all whom they need first get 40 s to agree on their log, and only then
//     recover by themselves. Such a recovery that fails halfway is repeated at once.
//   - A roll whose signer's certificate has expired counts if nodes of two names show it, or if all
//     nodes have one name. Of a silent node, only the backup or the members' logs can show that. A
//     keeper with an earlier roll of that generation counts too. So do keepers of two names whose
//     rolls differ, but are no later than the log's or the backup's.
//   - When a keeper that was off returns, the leader takes the revocations from its roll, and
//     drains any node that it has as removed. If that roll's signer is no longer trusted, this
//     takes keepers of two names. Nodes in --ignore-store are read in the same way until they are
//     revoked.
//   - Timestamps that a storage node reports are ignored if enough keepers answer. Otherwise those
//     up to a minute ahead count.
//   - An --off-by that is up to 70 s ahead of the clocks is waited for.
package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/version"
)

// A backup is this line, and then the state as JSON.
const (
	// A backup is one line, backupHeading, and then the state as JSON.
	backupPrefix  = "meridian backup, format "
	backupHeading = backupPrefix + "%d, sha256 %x\n"
	backupFormat  = 1
	// MaxBackupBytes is several times the size of a state with as many storage nodes and rules as a
	// cluster may have.
	MaxBackupBytes = 256 << 20
)

// EncodeBackup returns the content of a backup file.
func EncodeBackup(state leadership.State) []byte {
	body, _ := json.Marshal(member.WithoutSecret(state)) // It is a plain struct.
	return append(fmt.Appendf(nil, backupHeading, backupFormat, sha256.Sum256(body)), body...)
}

// DecodeBackup checks and reads a backup file. Its errors are worded to follow the file's name.
func DecodeBackup(file []byte) (state leadership.State, err error) {
	var format int
	heading, body, _ := bytes.Cut(file, []byte("\n"))
	if _, err := fmt.Sscanf(
		string(heading[:min(len(heading), 64)]), backupPrefix+"%d", &format,
	); err != nil {
		return state, errors.New(
			"is not a backup of Meridian: give a file written by `meridian backup`")
	}
	if format > backupFormat {
		return state, fmt.Errorf(
			"has format %d, and this version reads up to %d: run a newer meridian",
			format, backupFormat)
	}
	intact := bytes.HasPrefix(file,
		fmt.Appendf(nil, backupHeading, backupFormat, sha256.Sum256(body)))
	if !intact || json.Unmarshal(body, &state) != nil || state.Cluster == 0 {
		return leadership.State{}, errors.New(
			"is truncated or damaged: copy it again, or use an earlier backup")
	}
	if err := state.CheckFormat(version.MaxFormatLevel); err != nil {
		return leadership.State{}, err
	}
	return member.WithoutSecret(state), nil // An older `backup --data` left the secret in.
}
