package routesyncer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Files are the entries that a Syncer makes in its directory.
var Files = []string{fileName, draftName}

const (
	fileName  = "routes"
	draftName = fileName + ".new"
	// frameBytes precede each page.
	frameBytes = 8
	// routeBytes is about what a route with short keys takes.
	routeBytes = 64
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// routeFile is a header line, and then pages of routes, each preceded by its length and its
// CRC-32C. The other members and the storage nodes can supply all routes again. So whatever is
// wrong with the file or the disk, the member carries on without it.
//
// The pages may be loaded one after another, whatever they have, as release 0.2.0 does. They are:
//
//  1. one without routes, whose head says where the index begins;
//  2. the table, which has all routes in the order of their keys (routesync/table.go);
//  3. the index, whose heads have the lengths of the table's pages;
//  4. the changes since the table was begun, to which more are appended.
//
// A file that 0.2.0 has written has only changes.
type routeFile struct {
	fs        vfs.FS
	dir       string
	clusterID uint64
}

func (f routeFile) path() string { return f.fs.PathJoin(f.dir, fileName) }

func (f routeFile) draftPath() string { return f.fs.PathJoin(f.dir, draftName) }

func (f routeFile) header() []byte {
	return fmt.Appendf(nil, "meridian routes, format 2, cluster %x\n", f.clusterID)
}

// isLarge says that the file probably has manyRanges.
func (f routeFile) isLarge() bool {
	info, err := f.fs.Stat(f.path())
	return err == nil && info.Size() >= manyRanges*routeBytes
}

func readPages(r io.Reader, header []byte, learn func(page []byte) error) error {
	buffer := make([]byte, maxAnswerBytes)
	_, err := io.ReadFull(r, buffer[:len(header)])
	if err != nil || !bytes.HasPrefix(buffer, header) {
		return errors.New("the file is of another cluster or another format")
	}
	for {
		page, err := readPage(r, buffer)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := learn(page); err != nil {
			return err
		}
	}
}

// readPage returns io.EOF only if nothing at all is left.
func readPage(r io.Reader, buffer []byte) ([]byte, error) {
	var frame struct{ Length, Checksum uint32 }
	if err := binary.Read(r, binary.LittleEndian, &frame); err != nil {
		return nil, err
	}
	page := buffer[:min(frame.Length, maxAnswerBytes)]
	_, err := io.ReadFull(r, page)
	if err != nil || crc32.Checksum(page, castagnoli) != frame.Checksum {
		return nil, errors.New("a page is torn")
	}
	return page, nil
}

func appendPage(b, page []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(page)))
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(page, castagnoli))
	return append(b, page...)
}
