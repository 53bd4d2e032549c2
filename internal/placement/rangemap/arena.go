package rangemap

import "slices"

const (
	chunkBits = 16
	chunkLen  = 1 << chunkBits
	// Offsets are 32 bits. maxChunks stays a little below that, to leave room for the report that
	// crosses the limit.
	maxChunks = 1<<(32-chunkBits) - 8*(1+MaxBoundBytes/chunkLen)
)

// span locates a slice in an arena. Unlike a slice it has no pointer, so the garbage collector does
// not scan it.
type span struct{ at, len uint32 }

// arena is an allocator that keeps many short slices in a few large chunks, which never move. It
// has a free list for each length.
type arena[T any] struct {
	chunks [][]T
	free   map[uint32][]uint32
}

func (a *arena[T]) put(items []T) span {
	s := span{len: uint32(len(items))}
	if s.len == 0 {
		return s
	}
	if free := a.free[s.len]; len(free) > 0 {
		s.at = free[len(free)-1]
		a.free[s.len] = free[:len(free)-1]
		copy(a.get(s), items)
		return s
	}
	if len(items) > chunkLen {
		// It gets a larger chunk of its own. Empty ones follow, so that full counts all of it.
		s.at = uint32(len(a.chunks) << chunkBits)
		a.chunks = append(a.chunks, slices.Clone(items))
		a.chunks = append(a.chunks, make([][]T, len(items)/chunkLen)...)
		a.chunks[len(a.chunks)-1] = make([]T, 0, chunkLen)
		return s
	}
	last := len(a.chunks) - 1
	if last < 0 || len(a.chunks[last])+len(items) > chunkLen {
		a.chunks = append(a.chunks, make([]T, 0, chunkLen))
		last++
	}
	s.at = uint32(last<<chunkBits + len(a.chunks[last]))
	a.chunks[last] = append(a.chunks[last], items...)
	return s
}

func (a *arena[T]) get(s span) []T {
	if s.len == 0 {
		return nil
	}
	from := s.at % chunkLen
	return a.chunks[s.at>>chunkBits][from : from+s.len : from+s.len]
}

func (a *arena[T]) drop(s span) {
	if s.len == 0 {
		return
	}
	if a.free == nil {
		a.free = make(map[uint32][]uint32)
	}
	a.free[s.len] = append(a.free[s.len], s.at)
}

// takeOver appends another arena's chunks, and returns what must be added to its spans' offsets.
func (a *arena[T]) takeOver(other *arena[T]) (offset uint32) {
	offset = uint32(len(a.chunks) << chunkBits)
	a.chunks = append(a.chunks, other.chunks...)
	return offset
}

func (a *arena[T]) full() bool { return len(a.chunks) >= maxChunks }
