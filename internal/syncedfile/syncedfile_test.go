package syncedfile_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/syncedfile"
	"github.com/ledgerline/meridian/internal/trust"
)

// A power cut keeps a file's content if the file was synced, and its name if its directory was.
func TestAnAuthorityAndItsCertificatesSurviveAPowerCut(t *testing.T) {
	var contents []fs.FileInfo
	names := map[string]bool{}
	defer func() { *syncedfile.Fsync = (*os.File).Sync }()
	*syncedfile.Fsync = func(file *os.File) error {
		info, err := file.Stat()
		contents = append(contents, info)
		entries, _ := file.Readdirnames(0) // A plain file has none.
		for _, name := range entries {
			names[filepath.Join(file.Name(), name)] = true
		}
		return err
	}

	root := filepath.Join(t.TempDir(), "new")
	authority, err := trust.NewAuthority(root + "/certs/ca")
	if err != nil {
		t.Fatal(err)
	}
	ann := trust.Caller{Role: trust.Admin, Name: "ann"}
	if err := authority.Issue(root+"/certs/ann/", ann, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		isSame := func(synced fs.FileInfo) bool {
			return os.SameFile(synced, info) && synced.Size() == info.Size()
		}
		if !names[path] || !slices.ContainsFunc(contents, isSame) {
			t.Errorf("%s would be lost", path)
		}
		return err
	})
}
