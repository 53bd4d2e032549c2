package routesyncer

import (
	"bytes"
	"slices"
	"testing"
)

func TestDamagedFileYieldsOnlyWholePagesFromBeforeTheDamage(t *testing.T) {
	header := (&routeFile{clusterID: 7}).header()
	pages := []string{"first", "second"}
	whole := appendPage(appendPage(slices.Clone(header), []byte(pages[0])), []byte(pages[1]))
	read := func(file []byte) (got []string) {
		readPages(bytes.NewReader(file), header, func(page []byte) error {
			got = append(got, string(page))
			return nil
		})
		return got
	}
	if got := read(whole); !slices.Equal(got, pages) {
		t.Fatalf("read %q", got)
	}
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for _, got := range [][]string{read(flipped), read(whole[:at])} {
			if len(got) == len(pages) || !slices.Equal(got, pages[:len(got)]) {
				t.Fatalf("with damage at byte %d, read %q", at, got)
			}
		}
	}
}

func FuzzReadPages(f *testing.F) {
	f.Add(appendPage(nil, []byte("page")))
	f.Fuzz(func(t *testing.T, file []byte) {
		readPages(bytes.NewReader(file), nil, func(page []byte) error {
			if !bytes.Contains(file, appendPage(nil, page)) {
				t.Fatalf("read %q, which is not in the file with its checksum", page)
			}
			return nil
		})
	})
}
