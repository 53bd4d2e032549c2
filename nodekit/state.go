package nodekit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	stateFile = "meridian-node.json"
	// lockFile is the kit's own, since an engine may lock the directory itself.
	lockFile = "meridian-node.lock"
)

// state is all that the kit keeps on the disk. An empty directory never takes over an earlier
// node's ID, because that node has voted, and the new one cannot know how.
type state struct {
	Cluster uint64 `json:"cluster,string"`
	Node    uint64 `json:"node"`
	// Offered is the first range that the node offers a new cluster, until it knows whether the
	// offer was taken. First is that range from then until the engine has it.
	Offered *metapb.Region `json:"offered,omitempty"`
	First   *metapb.Region `json:"first,omitempty"`
	// Fence is the highest that any coordinator has shown.
	Fence model.Fence `json:"fence"`
	// Founding came with the first fence.
	Founding protocol.Founding `json:"founding,string,omitempty"`
}

// lockDir makes a directory if it is missing, and holds it until the file is closed. Two processes
// with one directory would have one ID, and could each cast its vote.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == nil {
		return file, nil
	}
	file.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("another node is using %s: stop it, or give this one a directory "+
			"of its own", dir)
	}
	return nil, fmt.Errorf("locking %s: %w", file.Name(), err)
}

// loadState returns the zero state for a directory that has none.
func loadState(dir string) (s state, err error) {
	path := filepath.Join(dir, stateFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err != nil {
		return s, err
	}
	if json.Unmarshal(data, &s) != nil || s.Cluster == 0 || s.Node == 0 {
		return s, fmt.Errorf("%s is damaged: start with an empty directory and no data, "+
			"to join as a new node", path)
	}
	return s, nil
}

// save replaces the file in one step. A failure ends the node, which could not otherwise remember a
// fence that it has acted on.
func (s state) save(dir string) error {
	data, _ := json.Marshal(s) // These types cannot fail.
	path := filepath.Join(dir, stateFile)
	err := os.WriteFile(path+".new", data, 0o600)
	if err == nil {
		err = syncPath(path + ".new")
	}
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err == nil {
		err = syncPath(dir)
	}
	if err != nil {
		return coord.Fatal(err)
	}
	return nil
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
