package machine

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
)

const othersAccess = 0o077

// KeepPrivate keeps other users from every file that this process makes from now on, and from the
// named entries of dir with all that they hold. A server's files have its data and its secrets.
//
// It leaves dir itself alone, which may be a mount point that others use. A mode that cannot be
// changed is only logged, since refusing to start would hide nothing.
func KeepPrivate(dir string, names ...string) {
	syscall.Umask(othersAccess)
	for _, name := range names {
		top, err := filepath.EvalSymlinks(filepath.Join(dir, name))
		if err == nil {
			err = closeToOthers(top)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("other users may be able to read this server's files: "+
				"give the files to the server's user, and restart it", "error", err)
		}
	}
}

func closeToOthers(top string) error {
	return filepath.Walk(top, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.Mode()&othersAccess == 0 || info.Mode()&fs.ModeSymlink != 0 {
			return err
		}
		return os.Chmod(path, info.Mode()&^othersAccess)
	})
}
