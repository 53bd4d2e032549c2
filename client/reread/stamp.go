package reread

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Stamp is what some files looked like before they were read. It lets a handshake see with one stat
// call for each that they need not be read and checked again. The zero Stamp matches nothing.
type Stamp []fs.FileInfo

// StampOf returns the zero Stamp while a file is missing or new. A file's time may have steps of
// 2 s, so a second write within one step could leave no trace.
func StampOf(dir string, names ...string) (s Stamp) {
	for _, name := range names {
		info, err := os.Stat(filepath.Join(dir, name))
		if err != nil || time.Since(info.ModTime()) < 2*Patience {
			return nil
		}
		s = append(s, info)
	}
	return s
}

// Matches says whether the files are unchanged.
func (s Stamp) Matches(other Stamp) bool {
	return s != nil && slices.EqualFunc(s, other, func(a, b fs.FileInfo) bool {
		return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
	})
}
