package routefeed

// A patch turns one block's bytes into another's. It is a list of edits, each of which keeps some
// bytes, skips some, and inserts some. What is left after the last edit is kept.

import (
	"bytes"
	"slices"
)

// PatchBytes is the size of the patch from one block, which may be nil, to another.
func PatchBytes(old, next *Block) int { return len(makePatch(old, next)) }

// makePatch pairs the two blocks' records by their keys.
func makePatch(old, next *Block) []byte {
	var p patcher
	if old == nil {
		p.replace(nil, next.encoded)
		return p.finish()
	}
	p.replace(old.encoded[:old.offsets[0]], next.encoded[:next.offsets[0]])
	var key, oldKey []byte
	at := 0
	for i := range next.len() {
		key = next.appendKey(key[:0], i)
		var counterpart []byte
		for ; at < old.len() && counterpart == nil; at++ {
			oldKey = old.appendKey(oldKey[:0], at)
			order := bytes.Compare(oldKey, key)
			if order > 0 {
				break
			}
			if order == 0 {
				counterpart = old.encodedRecord(at)
			} else {
				p.replace(old.encodedRecord(at), nil)
			}
		}
		p.replace(counterpart, next.encodedRecord(i))
	}
	p.replace(old.encoded[old.offsets[at]:], nil)
	return p.finish()
}

// patcher has the finished edits, and the one that may still grow.
type patcher struct {
	edits         []byte
	kept, skipped int
	inserted      []byte
}

// replace keeps what the two have in common at either end.
func (p *patcher) replace(old, next []byte) {
	if bytes.Equal(old, next) {
		p.keep(len(old))
		return
	}
	front := sharedPrefixLen(old, next)
	back := 0
	for front+back < min(len(old), len(next)) && old[len(old)-1-back] == next[len(next)-1-back] {
		back++
	}
	p.keep(front)
	p.skipped += len(old) - front - back
	p.inserted = append(p.inserted, next[front:len(next)-back]...)
	p.keep(back)
}

func (p *patcher) keep(size int) {
	if size > 0 {
		p.finish()
		p.kept += size
	}
}

// finish ends the growing edit if it changes anything, and returns all edits.
func (p *patcher) finish() []byte {
	if p.skipped > 0 || len(p.inserted) > 0 {
		edits := appendNumber(appendNumber(p.edits, p.kept), p.skipped)
		*p = patcher{edits: appendBytes(edits, p.inserted), inserted: p.inserted[:0]}
	}
	return p.edits
}

// applyPatch returns nil if the patch does not fit the block, or its result is no block.
func applyPatch(old *Block, patch []byte) *Block {
	var base reader
	if old != nil {
		base.rest = old.encoded
	}
	var parts [][]byte
	edits := reader{rest: patch}
	for len(edits.rest) > 0 {
		parts = append(parts, base.take(edits.number()))
		base.take(edits.number())
		parts = append(parts, edits.bytes())
	}
	b, err := parseBlock(slices.Concat(append(parts, base.rest)...))
	if edits.hasFailed || base.hasFailed || err != nil {
		return nil
	}
	return b
}

// makeStep returns the patches that turn one whole edition into another, each parent before its
// children. It returns nil if they would take over maxStepsBytes.
func makeStep(old, next *Table) []byte {
	step := next.contents.append(nil)
	for at, b := range next.changedSince(old) {
		step = appendBytes(at.append(step), makePatch(old.holder(b.level, b.Start), b))
		if len(step) > maxStepsBytes {
			return nil
		}
	}
	return appendBytes(nil, step)
}
