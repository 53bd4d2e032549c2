package routesync

import (
	"bytes"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// A member's file begins with a table: pages that have all routes in the order of their keys. The
// map changes while the table is written, so the table is no snapshot, and claims no coverage. The
// pages after it have the tombstones, and every change since the table was begun.
//
// Making a map of millions of routes takes seconds. Meanwhile a leader can answer from a [Preview].

// TableWriter exports a copy's pages for a new file.
type TableWriter struct {
	copy *Copy
	// begun is the copy's end when the table was begun, and next the key at which it goes on.
	begun   Cursor
	next    []byte
	isEnded bool
}

// NewTable begins a table.
func (c *Copy) NewTable() *TableWriter { return &TableWriter{copy: c, begun: c.End()} }

// ContinueTable is for a file that has all that the map has now. Only changes will be added to it.
func (c *Copy) ContinueTable() *TableWriter {
	return &TableWriter{copy: c, begun: Cursor{Purges: c.purge.Number}, isEnded: true}
}

// IsEnded says that Page has returned the table's last page.
func (w *TableWriter) IsEnded() bool { return w.isEnded }

// IsVoid says that there has been a purge since the table was begun. Its file must be given up.
func (w *TableWriter) IsVoid() bool { return w.begun.Purges != w.copy.purge.Number }

// Head is that of a page which claims nothing.
func (w *TableWriter) Head() Head {
	return Head{Next: w.begun, End: w.copy.Map.Stamp(), Purge: w.copy.purge}
}

// Page appends to buffer the table's next page, with about limitBytes of routes.
func (w *TableWriter) Page(buffer []byte, limitBytes int) []byte {
	buffer = w.Head().Append(buffer)
	limitBytes += len(buffer)
	for r := range w.copy.Map.ScanStored(w.next, nil) {
		if bytes.Compare(r.Start, w.next) < 0 {
			continue // It has been merged since the last page, and so is among the changes.
		}
		buffer = r.Append(buffer)
		if len(buffer) >= limitBytes && len(r.End) > 0 {
			w.next = slices.Clone(r.End)
			return buffer
		}
	}
	w.isEnded = true
	return buffer
}

// Changes is Copy.Export for the pages that follow the table. The first cursor is the zero one.
func (w *TableWriter) Changes(buffer []byte, from Cursor, limitBytes int) ([]byte, Head) {
	inTable := rangemap.StampSpan{Through: w.begun.Stamp}
	return w.copy.export(buffer, from.Stamp, limitBytes, inTable)
}

// FindInPage returns a page's last route that starts at or before key, or else its first. The
// route has the page's memory for its bounds.
func FindInPage(page, key []byte) (found rangemap.Range, _ error) {
	_, routes, _ := bytes.Cut(page, []byte{'\n'})
	var replicas [rangemap.MaxReplicas]rangemap.Replica
	var r rangemap.Range
	for d := (model.Decoder{Rest: routes}); len(d.Rest) > 0; {
		if err := d.Next(&r, &replicas); err != nil {
			return rangemap.Range{}, err
		}
		if found.ID != 0 && bytes.Compare(r.Start, key) > 0 {
			break
		}
		r.Replicas = append(found.Replicas[:0], r.Replicas...)
		found = r
	}
	return found, nil
}
