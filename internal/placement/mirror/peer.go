package mirror

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/trust"
)

// Path is where a member's HTTP server must put its Mirror. It names the version of the exchange.
const Path = "/mirror/v1"

const (
	// maxHold is how long a pull waits for a change, and pullTimeout how long before it is given up for lost.
	maxHold     = 500 * time.Millisecond
	pullTimeout = 2 * time.Second
	// leisure follows each page from a member that does not lead. Nearly all of it is known already, and
	// a flood has better uses for the lock.
	leisure = 20 * time.Millisecond
	// pagesAhead wait to be learned at most. Beyond maxUnsaved cursors, the newest replaces the last.
	pagesAhead, maxUnsaved = 8, 64
	// maxAnswerBytes allows for the range that crosses the end of a page.
	maxAnswerBytes = 2 * pageBytes
)

var pageBuffers = sync.Pool{New: func() any { return new([maxAnswerBytes]byte) }}

// cursor is a place in the changes of some member's view.
type cursor struct {
	Incarnation uint64
	Stamp       atlas.Stamp
}

type peer struct {
	addr string
	stop context.CancelFunc
	// learned is how much of the peer's view ours has.
	learned cursor
	// unsaved has the latest values of learned that our own disk does not cover yet, oldest first.
	unsaved []unsaved
	// saved is how much of our view the peer has on its disk. It does not fall when the peer restarts.
	saved atlas.Stamp
}

// unsaved is a cursor into a peer's view, which is on our disk once our own view is, up to at.
type unsaved struct {
	cursor
	at atlas.Stamp
}

// pull asks for the routes that changed after Fetched, and tells how far the caller has saved them.
type pull struct {
	ClusterID      uint64
	From           string
	Fetched, Saved cursor
	// Peek asks only how far the view has come. Any other pull may wait for a change.
	Peek bool
}

// pageHead opens the answer to a pull. The routes follow it.
type pageHead struct {
	Next    cursor
	Last    atlas.Stamp
	Leading bool
}

type page struct {
	pageHead
	routes []byte
}

// ServeHTTP answers another member's pull.
func (m *Mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !trust.CallerFrom(r.Context()).Is(trust.Member) {
		http.Error(w, "only members may pull routes", http.StatusForbidden)
		return
	}
	var ask pull
	if err := json.NewDecoder(r.Body).Decode(&ask); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	known := false
	m.update(func() {
		p := m.peers[ask.From]
		known = p != nil && ask.ClusterID == m.group.ClusterID && m.dialer.Machine.Hears(ask.From)
		if known {
			p.saved = max(p.saved, m.own(ask.Saved))
		}
	})
	if !known {
		http.Error(w, "not yet known here as a member", http.StatusServiceUnavailable)
		return
	}
	since := m.own(ask.Fetched)
	if !ask.Peek {
		m.awaitFor(r.Context(), maxHold, func() bool { return m.view.Stamp() > since })
	}
	buffer := pageBuffers.Get().(*[maxAnswerBytes]byte)
	defer pageBuffers.Put(buffer)
	head, page := pageHead{Next: cursor{Incarnation: m.incarnation}}, buffer[:0]
	m.With(func(v *atlas.View) {
		if head.Last, head.Leading = v.Stamp(), m.leading; !ask.Peek {
			page, head.Next.Stamp = v.AppendRoutes(page, since, pageBytes)
		}
	})
	w.Header().Set("Content-Length", strconv.Itoa(binary.Size(head)+len(page)))
	if binary.Write(w, binary.LittleEndian, head) == nil {
		w.Write(page)
	}
}

// own is the stamp of a cursor into this view. A cursor into that of an earlier process starts again.
func (m *Mirror) own(c cursor) atlas.Stamp {
	if c.Incarnation != m.incarnation {
		return 0
	}
	return c.Stamp
}

// follow learns a peer's changes for as long as ctx lasts. However far it falls behind, it goes on from its cursor.
func (m *Mirror) follow(ctx context.Context, p *peer) {
	pages := make(chan page, pagesAhead)
	go m.fetch(ctx, p, pages)
	for page := range pages {
		m.update(func() {
			atlas.Decode(page.routes, m.view.Learn) // pull has checked it.
			p.learned = page.Next
			p.unsaved = append(p.unsaved[:min(len(p.unsaved), maxUnsaved)], unsaved{page.Next, m.view.Stamp()})
		})
	}
}

// fetch pulls pages while those before them are learned, and closes pages when ctx ends.
func (m *Mirror) fetch(ctx context.Context, p *peer, pages chan<- page) {
	defer close(pages)
	var fetched, saved cursor
	allSaved := func() bool {
		for len(p.unsaved) > 0 && p.unsaved[0].at <= m.saved {
			saved, p.unsaved = p.unsaved[0].cursor, p.unsaved[1:]
		}
		return saved == fetched
	}
	for ctx.Err() == nil {
		page, err := m.pull(ctx, p, pull{Fetched: fetched, Saved: saved})
		if err != nil {
			slog.Debug("cannot pull routes", "from", p.addr, "error", err)
			pause(ctx)
			continue
		}
		fetched = page.Next
		pages <- page
		// With more to pull the disk works alongside. With none, the peer's answers are waiting for it.
		patience := time.Duration(0)
		if fetched.Stamp == page.Last {
			patience = maxHold
		}
		m.awaitFor(ctx, patience, allSaved)
		if !page.Leading && len(page.routes) > 0 {
			m.awaitFor(ctx, leisure, func() bool { return m.gathering })
		}
	}
}

// catchUp returns once this view has everything that the peer's had at some moment after the call.
func (m *Mirror) catchUp(ctx context.Context, p *peer) error {
	for {
		head, err := m.pull(ctx, p, pull{Peek: true})
		reached := func() bool {
			return head.Last == 0 || p.learned.Incarnation == head.Next.Incarnation && p.learned.Stamp >= head.Last
		}
		// The peer may restart meanwhile, and then needs asking again.
		if err == nil && m.awaitFor(ctx, pullTimeout, reached) {
			return nil
		}
		if !pause(ctx) {
			return ctx.Err()
		}
	}
}

func (m *Mirror) pull(ctx context.Context, p *peer, ask pull) (got page, err error) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	group := m.look()
	ask.ClusterID, ask.From = group.ClusterID, group.Self
	body, _ := json.Marshal(ask)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+p.addr+Path, bytes.NewReader(body))
	if err != nil {
		return got, err
	}
	answer, err := m.client.Do(request)
	if err != nil {
		return got, err
	}
	defer answer.Body.Close()
	body = make([]byte, min(max(answer.ContentLength, 0), maxAnswerBytes))
	if _, err = io.ReadFull(answer.Body, body); err != nil {
		return got, err
	}
	if answer.StatusCode != http.StatusOK || !m.dialer.Machine.Hears(p.addr) {
		return got, fmt.Errorf("no routes from %s: %s", p.addr, answer.Status)
	}
	size, err := binary.Decode(body, binary.LittleEndian, &got.pageHead)
	if err != nil {
		return got, err
	}
	got.routes = body[size:]
	return got, atlas.Decode(got.routes, func(atlas.Range) {})
}
