package rangemap

// pageLen is the number of items in a page, which then takes at most 64 KiB.
const pageLen = 4096

// paged is a queue that grows a page at a time. A slice with an item for each range would grow by
// copying tens of megabytes into new memory. Go cannot preempt that copy, so a garbage collection
// would wait for it, with the whole process stopped. See journal/takeover.md.
type paged[T any] struct {
	pages []*[pageLen]T
	// The items are those from first up to end, counting from the start of the first page.
	first, end int
}

func (p *paged[T]) len() int { return p.end - p.first }

func (p *paged[T]) at(i int) *T {
	i += p.first
	return &p.pages[i/pageLen][i%pageLen]
}

func (p *paged[T]) push(item T) {
	if p.end == len(p.pages)*pageLen {
		p.pages = append(p.pages, new([pageLen]T))
	}
	p.end++
	*p.at(p.len() - 1) = item
}

// shift removes the first item, and returns it.
func (p *paged[T]) shift() T {
	item := *p.at(0)
	p.first++
	if p.first == pageLen {
		p.pages[0] = nil
		p.pages = p.pages[1:]
		p.first = 0
		p.end -= pageLen
	}
	return item
}

// deleteFunc removes the unwanted items, and keeps the others in order.
func (p *paged[T]) deleteFunc(unwanted func(T) bool) {
	kept := 0
	for i := range p.len() {
		if item := *p.at(i); !unwanted(item) {
			*p.at(kept) = item
			kept++
		}
	}
	p.end = p.first + kept
}
