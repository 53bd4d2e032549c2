package fastlane

// A session without a connection learns from two datagrams what the connection would have told it:
// a RosterPage answers each CheckIn, and a Notice comes unasked.

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// RosterPage answers a CheckIn that came as a datagram, once its hold has been noted. Its body
	// is a Page.
	RosterPage Kind = 33
	// Notice is the one datagram that a frontend sends unasked. Each has a higher serial than the
	// one before, and its body is a NoticeBody. It is not repeated.
	Notice Kind = 38
)

const (
	pageFixedSize = 8 + 4 + 2
	noticeSize    = 8 + 1
	// maxRosterBytes bounds what a RosterReader gathers. It is what a Roster frame can hold.
	maxRosterBytes = maxFrontendFrame - headerSize
)

// Page is the body of a RosterPage.
type Page struct {
	// Revocations is the version of the sender's list of revocations.
	Revocations uint64
	// Gateways is what a Roster has in its serial.
	Gateways uint32
	// Next is the RosterPlace at which the roster goes on, or 0 if it ends here.
	Next uint16
	// Entries are encoded as in a Roster.
	Entries []byte
}

// Append encodes the body.
func (p Page) Append(b []byte) []byte {
	b = le.AppendUint64(b, p.Revocations)
	b = le.AppendUint32(b, p.Gateways)
	b = le.AppendUint16(b, p.Next)
	return append(b, p.Entries...)
}

// Page reads the body of a RosterPage. Its Entries are a part of the frame, and are not checked.
func (f Frame) Page() (Page, bool) {
	if len(f.Body) < pageFixedSize {
		return Page{}, false
	}
	return Page{
		Revocations: le.Uint64(f.Body),
		Gateways:    le.Uint32(f.Body[8:]),
		Next:        le.Uint16(f.Body[12:]),
		Entries:     f.Body[pageFixedSize:],
	}, true
}

// Paginate divides a roster into at least one page, with only Next and Entries set. A RosterPlace
// is an index of the result. The members come first, so that no relay which joins or leaves between
// two pages can make a gateway miss one.
func Paginate(frontends []Frontend) []Page {
	frontends = slices.Clone(frontends)
	slices.SortStableFunc(frontends, func(a, b Frontend) int {
		return cmp.Compare(b.Flags&IsMember, a.Flags&IsMember)
	})
	pages := []Page{{}}
	for _, f := range frontends {
		last := &pages[len(pages)-1]
		if pageFixedSize+len(last.Entries)+f.Size() > MaxDatagramBody {
			last.Next = uint16(len(pages))
			pages = append(pages, Page{})
			last = &pages[len(pages)-1]
		}
		last.Entries = AppendFrontends(last.Entries, f)
	}
	return pages
}

// RosterReader puts one session's pages together. The zero value is ready for a first page.
type RosterReader struct {
	place   uint16
	entries []byte
}

// Place is the RosterPlace for the next CheckIn. While it is not 0, send that at once.
func (r *RosterReader) Place() uint16 { return r.place }

// Take takes the answer to a CheckIn that had the present Place. After the last page it returns the
// body of a Roster, which is valid until the next call.
func (r *RosterReader) Take(page Page) (roster []byte, isWhole bool) {
	isFirst := r.place == 0
	if isFirst {
		r.entries = r.entries[:0]
	}
	r.entries = append(r.entries, page.Entries...)
	// A frontend cannot keep a gateway asking for ever, since only a full page may go on.
	goesOn := page.Next > r.place && len(page.Entries) > MaxDatagramBody/2
	r.place = 0
	if goesOn && len(r.entries) < maxRosterBytes {
		r.place = page.Next
		return nil, false
	}
	if isFirst {
		return r.entries, true
	}
	// An entry is on two pages if the roster has grown in between.
	frontends, _ := ParseFrontends(nil, r.entries)
	slices.SortFunc(frontends, func(a, b Frontend) int { return strings.Compare(a.Addr, b.Addr) })
	frontends = slices.CompactFunc(frontends, func(a, b Frontend) bool { return a.Addr == b.Addr })
	return AppendFrontends(r.entries[:0], frontends...), true
}

// NoticeBody is the body of a Notice.
type NoticeBody struct {
	// Revocations is the version of the sender's list of revocations.
	Revocations uint64
	// IsStopping says that the frontend is about to end, with all its sessions.
	IsStopping bool
	// Since is zero, or an earlier version which differs from that one only by what follows.
	// Without it, a whole fleet would apply anew at once.
	Since uint64
	// ApplyWithin, in whole seconds, is zero unless the sender has a new certificate. A gateway
	// should then apply at a random moment within that time.
	ApplyWithin time.Duration
	// Added is the new entries of the list.
	Added []string
}

// Append encodes the body. It leaves out Since and what follows unless all fits into a datagram.
func (n NoticeBody) Append(b []byte) []byte {
	var flags byte
	if n.IsStopping {
		flags = 1
	}
	b = append(le.AppendUint64(b, n.Revocations), flags)
	more := le.AppendUint64(nil, n.Since)
	more = le.AppendUint16(more, uint16(n.ApplyWithin/time.Second))
	for _, entry := range n.Added {
		more = AppendKey(more, []byte(entry))
	}
	if n.Since == 0 || noticeSize+len(more) > MaxDatagramBody {
		return b
	}
	return append(b, more...)
}

// Notice reads the body of a Notice. Unknown flags are passed over.
func (f Frame) Notice() (NoticeBody, bool) {
	if len(f.Body) < noticeSize {
		return NoticeBody{}, false
	}
	n := NoticeBody{Revocations: le.Uint64(f.Body), IsStopping: f.Body[8]&1 != 0}
	more := f.Body[noticeSize:]
	if len(more) < 8+2 || le.Uint64(more) == 0 {
		return n, true
	}
	n.Since = le.Uint64(more)
	n.ApplyWithin = time.Duration(le.Uint16(more[8:])) * time.Second
	in := RouteReader{Rest: more[8+2:]}
	for len(in.Rest) > 0 {
		n.Added = append(n.Added, string(in.Bytes()))
	}
	return n, !in.HasFailed
}
