package labtest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// BuildsVariable names an environment variable that holds a directory. Whoever starts many test
// processes on sources that do not change sets it to a new directory. The first process that needs
// a program then builds it there, and the others use it without asking the go command.
const BuildsVariable = "MERIDIAN_BUILDS"

// Built returns a directory that build has filled from this checkout. All test processes of one
// checkout share the directory of that name, under a file lock, so that a program is linked once
// and not by each process. build must leave alone what is up to date, as the go command does.
func Built(name string, build func(dir string) error) (string, error) {
	parent, isFixed := os.LookupEnv(BuildsVariable)
	if !isFixed {
		root, err := Root()
		if err != nil {
			return "", err
		}
		cache, err := os.UserCacheDir()
		if err != nil {
			cache = os.TempDir()
		}
		checkout := fmt.Sprintf("%.8x", sha256.Sum256([]byte(root)))
		parent = filepath.Join(cache, "meridian-lab", checkout)
	}
	dir := filepath.Join(parent, name)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	done := filepath.Join(dir, "done")
	if _, err := os.Stat(done); isFixed && err == nil {
		return dir, nil
	}
	if err := build(dir); err != nil {
		return "", err
	}
	return dir, os.WriteFile(done, nil, 0o600)
}
