package mirror

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// Path is where a member's HTTP server must put its Mirror. It names the version of the exchange.
const Path = "/mirror/v2"

const (
	// maxHold is how long a pull waits for a change, and pullTimeout how long before it is given up for lost.
	maxHold     = 500 * time.Millisecond
	pullTimeout = 2 * time.Second
	// leisure follows each page from a member that does not lead. Nearly all of it is known already, and
	// a flood has better uses for the lock.
	leisure = 20 * time.Millisecond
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
	// saved is how much of our view the peer has on its disk. It does not fall when the peer restarts.
	saved atlas.Stamp
}

// pull asks for the routes that changed after Learned, and tells how far the caller has saved them.
type pull struct {
	ClusterID      uint64
	From           string
	Learned, Saved cursor
	// Peek asks only how far the view has come. Any other pull may wait for a change.
	Peek bool
}

// pageHead opens the answer to a pull. The routes follow it.
type pageHead struct {
	Next           cursor
	Last           atlas.Stamp
	Leading, Whole bool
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
	since := m.own(ask.Learned)
	if !ask.Peek {
		m.awaitFor(r.Context(), maxHold, func() bool { return m.view.Stamp() > since })
	}
	buffer := pageBuffers.Get().(*[maxAnswerBytes]byte)
	defer pageBuffers.Put(buffer)
	head, page := pageHead{Next: cursor{Incarnation: m.incarnation}}, buffer[:0]
	m.With(func(v *atlas.View) {
		if head.Last, head.Leading, head.Whole = v.Stamp(), m.leading, m.whole; !ask.Peek {
			page, head.Next.Stamp = v.AppendRoutes(page, since, pageBytes)
		}
	})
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
	// saving will be on disk once our own view is, up to savedAt.
	var learned, saving, saved cursor
	var savedAt atlas.Stamp
	var buffer bytes.Buffer
	for ctx.Err() == nil {
		head, page, err := m.pull(ctx, p, pull{Learned: learned, Saved: saved}, &buffer)
		if err == nil {
			err = m.learn(page)
		}
		if err != nil {
			slog.Debug("cannot pull routes", "from", p.addr, "error", err)
			machine.Sleep(ctx, retryEvery)
			continue
		}
		learned = head.Next
		caughtUp := learned.Stamp == head.Last
		m.update(func() {
			p.learned = learned
			if m.saved >= savedAt {
				saved = saving
			}
			if saved == saving || caughtUp {
				saving, savedAt = learned, m.view.Stamp()
			}
		})
		// With more to pull the disk works alongside. With none, the peer's answers are waiting for it.
		if caughtUp && m.awaitFor(ctx, maxHold, func() bool { return m.saved >= savedAt }) {
			saved = saving
		}
		if !head.Leading && len(page) > 0 {
			m.awaitFor(ctx, leisure, func() bool { return m.gathering > 0 })
		}
	}
}

// catchUp returns once this view has everything that the peer's had at some moment after the call, and says
// whether the peer was whole then.
func (m *Mirror) catchUp(ctx context.Context, p *peer) (whole bool, err error) {
	for {
		head, _, err := m.pull(ctx, p, pull{Peek: true}, new(bytes.Buffer))
		reached := func() bool {
			return head.Last == 0 || p.learned.Incarnation == head.Next.Incarnation && p.learned.Stamp >= head.Last
		}
		// The peer may restart meanwhile, and then needs asking again.
		if err == nil && m.awaitFor(ctx, pullTimeout, reached) {
			return head.Whole, nil
		}
		if !machine.Sleep(ctx, retryEvery) {
			return false, ctx.Err()
		}
	}
}

func (m *Mirror) pull(ctx context.Context, p *peer, ask pull, buffer *bytes.Buffer) (head pageHead, page []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	m.mu.Lock()
	ask.ClusterID, ask.From = m.group.ClusterID, m.group.Self
	m.mu.Unlock()
	body, _ := json.Marshal(ask)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+p.addr+Path, bytes.NewReader(body))
	if err != nil {
		return head, nil, err
	}
	answer, err := m.client.Do(request)
	if err != nil {
		return head, nil, err
	}
	defer answer.Body.Close()
	buffer.Reset()
	if _, err = buffer.ReadFrom(http.MaxBytesReader(nil, answer.Body, maxAnswerBytes)); err != nil {
		return head, nil, err
	}
	page = buffer.Bytes()
	if answer.StatusCode != http.StatusOK || !m.dialer.Machine.Hears(p.addr) {
		return head, nil, fmt.Errorf("no routes from %s: %s", p.addr, answer.Status)
	}
	size, err := binary.Decode(page, binary.LittleEndian, &head)
	return head, page[size:], err
}
