package routesync

import "github.com/ledgerline/meridian/internal/placement/rangemap"

// A preview is a second Copy, which has loaded only the pages that follow the file's table. To find
// a key's route, it also learns the table's route for that key. It then has for the key what the
// whole map will have, or nothing: the table's other routes cannot displace that one without a
// change that the preview has seen.
//
// The file may have routes beyond the watermark, so an answer needs a new one, as any other does.
// Every previewed route counts as this leader's change number previewStamp. That is sound because
// the real Copy exports nothing until the preview has ended, and then has all that the preview had.
// It must not count as up to date before then either, or it could answer with an older route.

// previewStamp is the first that a map gives.
const previewStamp rangemap.Stamp = 1

// BeginPreview takes a Copy that has loaded the pages after the table. Until EndPreview, this copy
// must neither export nor import, but only load the whole of the same file.
func (c *Copy) BeginPreview(changes *Copy) { c.preview = changes }

// IsPreviewed says that a preview has begun, and has not ended.
func (c *Copy) IsPreviewed() bool { return c.preview != nil }

// EndPreview is told whether this copy has loaded every page up to the preview's last. If not, as
// when the table is damaged, it learns what the preview may have given out.
func (c *Copy) EndPreview(hasLoadedAll bool) {
	if c.preview != nil && !hasLoadedAll {
		const noLimit = 1 << 40
		routes, _ := c.preview.Map.AppendRoutes(nil, 0, noLimit)
		// This fails only after a purge, which has voided the positions that the preview covered.
		_ = c.learn(Head{Purge: c.preview.purge}, routes, true)
	}
	c.preview = nil
}

// ownStamp is that of this leader's own position.
func (c *Copy) ownStamp() rangemap.Stamp {
	if c.preview != nil {
		return max(c.Map.Stamp(), previewStamp)
	}
	return c.Map.Stamp()
}

// MayPreview says that the preview has every route that was given out, and the map not yet.
func (t *Term) MayPreview() bool {
	return !t.lost && !t.isUpToDate && t.copy.PreviewCovers(t.inherited, t.copy.purge.Number)
}

// PreviewCovers says that a preview covers some positions, and has had so many purges.
func (c *Copy) PreviewCovers(positions []Position, purges uint64) bool {
	if c.preview == nil || c.preview.purge.Number != purges {
		return false
	}
	return len(c.preview.coverage.Lacks(positions)) == 0
}

// Preview returns the route to a key, if MayPreview is true and the route is known. inTable is what
// FindInPage returns for the key. The route is valid until the next call.
func (t *Term) Preview(key []byte, inTable rangemap.Range) (_ rangemap.Range, isKnown bool) {
	if !t.MayPreview() {
		return rangemap.Range{}, false
	}
	preview := t.copy.preview
	// A later term of this process will inherit this position, and may go on previewing.
	preview.coverage = preview.coverage.with(Position{t.fence, previewStamp}, t.copy.needed)
	if inTable.ID != 0 {
		preview.Map.Learn(inTable)
	}
	route, isKnown := preview.Map.At(key)
	route.Stamp = previewStamp
	return route, isKnown
}
