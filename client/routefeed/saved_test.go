package routefeed

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
)

// cluster has ranges with random bounds of 24 bytes, and the archive of one server.
type cluster struct {
	random   *rand.Rand
	bounds   []uint64
	confVers map[uint64]uint64
	draft    *Draft
	archive  *Archive
	date     timestamp.Timestamp
}

func newCluster(ranges int) *cluster {
	c := &cluster{
		random: rand.New(rand.NewPCG(1, 2)), confVers: map[uint64]uint64{},
		draft: NewDraft(new(Table)), archive: new(Archive), bounds: make([]uint64, ranges),
	}
	for i := range c.bounds[1:] {
		c.bounds[1+i] = c.random.Uint64()
	}
	slices.Sort(c.bounds)
	c.publish()
	return c
}

func (c *cluster) key(i int) []byte {
	if i == 0 || i == len(c.bounds) {
		return nil
	}
	key := binary.BigEndian.AppendUint64([]byte("accounts"), c.bounds[i])
	return binary.BigEndian.AppendUint64(key, c.bounds[i]*0x9e3779b97f4a7c15)
}

func (c *cluster) publish() {
	for start, _, isDue := c.draft.NextPage(); isDue; start, _, isDue = c.draft.NextPage() {
		i := 0
		if len(start) > 0 {
			i, _ = slices.BinarySearch(c.bounds, binary.BigEndian.Uint64(start[8:]))
		}
		for isEnded := false; !isEnded; isEnded = c.draft.PageEndsAt(c.key(i)) {
			id := c.bounds[i] >> 39
			moves := c.confVers[c.bounds[i]]
			c.draft.AddRoute(c.key(i), &Route{
				Range: id, Version: 20, ConfVer: 5 + moves,
				Replicas: []Replica{{id + 1, id % 500}, {id + 2, 7}, {id + 3 + moves<<24, moves}},
			})
			i++
		}
		page, _ := c.draft.EndPage(Span{start, c.key(i)})
		c.draft.PutPage(page)
	}
	table, _ := c.draft.Seal(func(func(uint64, string) bool) {})
	c.date++
	head := Head{Cluster: 7, Date: c.date, Contents: table.Contents()}
	c.archive = c.archive.With(Edition{Head: head, Table: table})
}

// change calls edit with a range that is neither the first nor the last.
func (c *cluster) change(edit func(i int)) {
	i := 1 + c.random.IntN(len(c.bounds)-2)
	c.draft.Outdate(Span{c.key(i - 1), c.key(i + 1)})
	edit(i)
}

func (c *cluster) move(i int)  { c.confVers[c.bounds[i]]++ }
func (c *cluster) merge(i int) { c.bounds = slices.Delete(c.bounds, i, i+1) }
func (c *cluster) split(i int) { c.bounds = slices.Insert(c.bounds, i+1, c.bounds[i]+1) }

func (c *cluster) save(t *testing.T) []byte {
	var file bytes.Buffer
	if err := (Edition{Head: c.archive.head, Table: c.archive.Latest()}).Save(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// restart returns the bytes that a gateway is sent until it is whole, and the blocks it fetches.
func (c *cluster) restart(t *testing.T, file []byte, serve func(*Request) Answer) (int, int) {
	parts := slices.Collect(SavedStrings(bytes.NewReader(file), math.MaxInt))
	var blocks []*Block
	for _, part := range parts[1:] {
		blocks = append(blocks, ParseSaved(part))
	}
	f := NewFollower(7, nil, math.MaxInt)
	q := f.Poll(0)
	q.WantsSignature = false
	var received, fetched int
	for ; q != nil; q = f.Fetch() {
		parsed, err := ParseRequest(q.Encode())
		if err != nil {
			t.Fatal(err)
		}
		answer := slices.Concat(serve(parsed)...)
		if err := f.Take(q, answer); err != nil {
			t.Fatal(err)
		}
		if q.IsPoll() {
			f.UseSaved(NewSaved(parts[0], blocks))
		}
		received += len(answer)
		fetched += len(q.Positions)
	}
	if got := f.Edition().Table.Routes(); got != len(c.bounds) {
		t.Fatalf("the gateway has %d routes of %d", got, len(c.bounds))
	}
	return received, fetched
}

// The share of the ranges that change is that of one node's repair at the design's size.
func TestAGatewayThatRestartsIsSentOnlyTheChangedRecords(t *testing.T) {
	const changes = 1200
	c := newCluster(200_000)
	for range changes {
		c.change(c.move)
	}
	c.publish()
	file := c.save(t)
	if received, fetched := c.restart(t, file, c.archive.Answer); fetched > 0 || received > 100 {
		t.Errorf("with no change, it was sent %d bytes and %d blocks", received, fetched)
	}
	for i := range changes {
		c.change([]func(int){c.move, c.move, c.split, c.merge}[i%4])
		if i%3 == 0 {
			c.publish()
		}
	}
	c.publish()
	received, fetched := c.restart(t, file, c.archive.Answer)
	if fetched > 0 || received > 70*changes {
		t.Errorf("after %d changes, it was sent %d bytes and %d blocks", changes, received, fetched)
	}
	t.Log(received/changes, "bytes for each change")
}

func TestAFollowerThatIsTooFarBehindForStepsFetchesNoPage(t *testing.T) {
	c := newCluster(10_000)
	f := NewFollower(7, nil, math.MaxInt)
	catchUp := func() (fetched int) {
		q := f.Poll(0)
		q.WantsSignature = false
		for ; q != nil; q = f.Fetch() {
			if err := f.Take(q, slices.Concat(c.archive.Answer(q)...)); err != nil {
				t.Fatal(err)
			}
			fetched += len(q.Positions)
		}
		return fetched
	}
	catchUp()
	for range maxEditions + 1 {
		c.change(c.move)
		c.publish()
	}
	if fetched := catchUp(); fetched > 0 {
		t.Errorf("it fetched %d blocks", fetched)
	}
}

func TestAServerThatDeclinesOrDrawsOutChangesCostsOnlyFetches(t *testing.T) {
	c := newCluster(5000)
	file := c.save(t)
	c.change(c.move)
	c.publish()
	for name, changes := range map[string]func(*Request) Answer{
		"declines": func(*Request) Answer { return Decline(errMalformed) },
		"never ends": func(q *Request) Answer {
			return Answer{appendNumber([]byte{answered}, q.From+1)}
		},
	} {
		asked := 0
		_, fetched := c.restart(t, file, func(q *Request) Answer {
			if !q.WantsChanges {
				return c.archive.Answer(q)
			}
			asked++
			return changes(q)
		})
		if asked != 1 || fetched != 3 {
			t.Errorf("a server that %s was asked %d times, and for %d blocks", name, asked, fetched)
		}
	}
}

func TestTheLogOfChangesKeepsItsLatestWithinItsBound(t *testing.T) {
	c := newCluster(maxChanges + maxChanges/4)
	var file []byte
	for fifth := range 5 {
		file = c.save(t)
		for i := fifth; i < len(c.bounds); i += 5 {
			c.move(i)
		}
		c.draft.Outdate(Span{})
		c.publish()
	}
	kept := c.archive.history[len(c.archive.history)-1].changes.changes.Len()
	if _, fetched := c.restart(t, file, c.archive.Answer); kept > maxChanges || fetched > 0 {
		t.Errorf("the log has %d changes, and %d blocks were fetched", kept, fetched)
	}
}

func TestAFileOfZerosIsNotReadToItsEnd(t *testing.T) {
	zeros := bytes.NewReader(make([]byte, 1<<20))
	if parts := slices.Collect(SavedStrings(zeros, math.MaxInt)); len(parts) > 0 {
		t.Errorf("it has %d strings", len(parts))
	}
}

func FuzzSavedEditionAndItsChanges(f *testing.F) {
	c := newCluster(600)
	var file bytes.Buffer
	_ = Edition{Head: c.archive.head, Table: c.archive.Latest()}.Save(&file)
	c.change(c.split)
	c.change(c.merge)
	c.publish()
	q := &Request{Contents: c.archive.head.Contents, WantsChanges: true}
	f.Add(file.Bytes(), slices.Concat(c.archive.Answer(q)...))
	f.Fuzz(func(t *testing.T, file, changes []byte) {
		isBusy := len(changes) > 0 && changes[0] == busy
		if isBusy || len(slices.Collect(SavedStrings(bytes.NewReader(file), 1))) == 0 {
			return
		}
		c.restart(t, file, func(q *Request) Answer {
			if q.WantsChanges {
				return Answer{changes}
			}
			return c.archive.Answer(q)
		})
	})
}
