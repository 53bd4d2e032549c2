package leadership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/lease"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// MaxMembers is the size of the largest group.
const MaxMembers = quorum.MaxMembers

// ID identifies either a member, by a hash of its name (IDOf), or a process, as its voter ID.
type ID = quorum.ID

// IDOf hashes a member's name. It never returns zero, or one of the values that Raft reserves.
func IDOf(name string) ID {
	h := fnv.New64a()
	h.Write([]byte(name))
	return ID(h.Sum64()>>12 | 1)
}

// Member is one entry of a peer list.
type Member struct {
	Name    string `json:"name"`
	Addr    string `json:"addr"`
	Learner bool   `json:"learner,omitempty"`
	// Voter is the Raft ID of the process that has been admitted under this name, or zero if none
	// has.
	Voter ID `json:"voter,omitempty"`
	// Demoted marks a learner that lost its vote only because it was silent, or could not write.
	Demoted bool `json:"demoted,omitempty"`
	// Returning marks a voter that is a learner only for a moment, between the two changes of
	// membership that replace its voter ID.
	Returning bool `json:"returning,omitempty"`
}

// ID is derived from the member's name, and so lasts for as long as the member does.
func (m Member) ID() ID { return IDOf(m.Name) }

// Members is a peer list, sorted by name.
type Members []Member

// ParseMembers reads "a=HOST:PORT,b=HOST:PORT".
func ParseMembers(list string) (Members, error) {
	var members Members
	for item := range strings.SplitSeq(list, ",") {
		name, addr, _ := strings.Cut(strings.TrimSpace(item), "=")
		var err error
		members, err = members.with(Member{Name: name, Addr: addr})
		if err != nil {
			return nil, err
		}
	}
	return members, nil
}

var hostPort = regexp.MustCompile(`^([^\s:/,=]{1,240}|\[[0-9a-fA-F:.]{2,45}\]):[1-9][0-9]{0,4}$`)

// IsAddr says whether addr has the form HOST:PORT.
func IsAddr(addr string) bool { return hostPort.MatchString(addr) }

// with returns a copy of the list that has one more member.
func (ms Members) with(m Member) (Members, error) {
	if !hostPort.MatchString(m.Addr) || m.Name == "" || strings.ContainsAny(m.Name, "=, ") {
		return nil, fmt.Errorf("%q is not a member: write it as NAME=HOST:PORT", m.Name+"="+m.Addr)
	}
	if slices.ContainsFunc(ms, func(o Member) bool {
		return o.ID() == m.ID() || o.Addr == m.Addr
	}) {
		return nil, fmt.Errorf("%s=%s repeats a name or address in %s: give each member its own",
			m.Name, m.Addr, ms)
	}
	if len(ms) == MaxMembers {
		return nil, fmt.Errorf(
			"a group has at most %d members: use 3 or 5, and relays for capacity", MaxMembers)
	}
	ms = append(slices.Clone(ms), m)
	slices.SortFunc(ms, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return ms, nil
}

// String is the form that --peers takes.
func (ms Members) String() string {
	items := make([]string, len(ms))
	for i, m := range ms {
		items[i] = m.Name + "=" + m.Addr
	}
	return strings.Join(items, ",")
}

// Addrs are in the order of the list.
func (ms Members) Addrs() (addrs []string) {
	for _, m := range ms {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

// Find looks a member up by the ID of its name.
func (ms Members) Find(id ID) (Member, bool) {
	if i := slices.IndexFunc(ms, func(m Member) bool { return m.ID() == id }); i >= 0 {
		return ms[i], true
	}
	return Member{}, false
}

// Voters leaves out the learners.
func (ms Members) Voters() Members {
	return slices.DeleteFunc(slices.Clone(ms), func(m Member) bool { return m.Learner })
}

// union lists the members of both lists by name, and takes the receiver's entry where both have
// one.
func (ms Members) union(others Members) Members {
	all := slices.Clone(ms)
	for _, m := range others {
		_, listed := all.Find(m.ID())
		if !listed {
			all = append(all, m)
		}
	}
	slices.SortFunc(all, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// Intended lists the members that the operator means to vote: the voters, and those that have lost
// their votes only for the time being. They are given as in --peers.
func (ms Members) Intended() Members {
	var intended Members
	for _, m := range ms {
		if !m.Learner || m.Demoted || m.Returning {
			intended = append(intended, Member{Name: m.Name, Addr: m.Addr})
		}
	}
	return intended
}

// CanRecoverWith says whether the members that pass a test are enough to recover without an
// operator. They must outnumber those that may be damaged, so every listed member counts, in case
// it has been given a vote that they know nothing of. Half of four or six are enough for that, and
// suffice if they have most of the votes: a member that never started then costs no majority.
func (ms Members) CanRecoverWith(survives func(Member) bool) bool {
	survivors := slices.DeleteFunc(slices.Clone(ms), func(m Member) bool { return !survives(m) })
	if len(ms) >= 4 && 2*len(survivors) == len(ms) {
		return len(survivors.Intended()) >= majorityOf(len(ms.Intended()))
	}
	return len(survivors) >= majorityOf(len(ms))
}

func majorityOf(voters int) int { return voters/2 + 1 }

// State is what the log adds up to. It is a value: applying a command never changes an earlier
// copy.
type State struct {
	Index uint64 `json:"index"`
	// IndexTerm is the term of the entry at Index.
	IndexTerm uint64 `json:"index_term"`

	Cluster uint64 `json:"cluster"`
	// Generation rises at a recovery or a restore, and outranks every term of earlier generations.
	Generation uint64 `json:"generation"`
	// RegroupTerm is the term in which the members last regrouped. Processes with voter IDs from
	// before then may live on and raise their terms, so logs are compared by RegroupTerm before
	// they are compared by term.
	RegroupTerm uint64 `json:"formed"`
	// Participants took part in that regrouping.
	Participants Members `json:"participants,omitempty"`
	Members      Members `json:"members"`
	// Lists are the last few peer lists, any of which may still be on a member's command line.
	// They include the voters of some of those lists (listsWithVoters).
	Lists []string `json:"lists"`

	// Ceiling is above every timestamp that has been handed out. IDs is at or above every ID that
	// has been allocated, such as those of ranges and storage nodes.
	Ceiling timestamp.Timestamp `json:"ceiling"`
	IDs     uint64              `json:"ids"`
	// ClockMillis is the group's clock, in Unix milliseconds, when the ceiling was last raised.
	ClockMillis int64 `json:"clock_ms"`
	// Era is that of the timestamp lease. It is zero below format level 2.
	Era lease.Era `json:"era,omitzero"`

	// Records are what other packages keep in the log, such as storage nodes, rules and settings.
	Records map[string][]byte `json:"records,omitempty"`

	// FormatLevel never falls within a generation. Read it through ActiveFormatLevel.
	FormatLevel int `json:"format_level,omitempty"`
	// unreadable says what this version could not decode, in the state or in an entry that led to
	// it. Such a state must not be used (CheckFormat).
	unreadable string
}

// Position is how far a state has got in its generation.
type Position struct {
	RegroupTerm uint64 `json:"formed"`
	Term        uint64 `json:"term"`
	Index       uint64 `json:"index"`
}

// Position is comparable within one generation.
func (s State) Position() Position { return s.position() }

// Before says whether p is of a log that lacks some of q's.
func (p Position) Before(q Position) bool { return p.compare(q) < 0 }

func (s State) position() Position {
	return Position{RegroupTerm: s.RegroupTerm, Term: s.IndexTerm, Index: s.Index}
}

func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.RegroupTerm, q.RegroupTerm), cmp.Compare(p.Term, q.Term),
		cmp.Compare(p.Index, q.Index))
}

// keptLists is how many earlier peer lists a State remembers, besides the present one.
const keptLists = 64

func withList(lists []string, list string) []string {
	lists = slices.DeleteFunc(slices.Clone(lists), func(l string) bool { return l == list })
	return append(lists[max(len(lists)-keptLists, 0):], list)
}

// Command is one entry of the log. Its zero fields change nothing.
type Command struct {
	// ID is chosen by the proposer. It comes back in Ready.Applied, if the proposer still leads
	// when the command is applied.
	ID uint64 `json:"ticket,omitempty"`

	Ceiling     timestamp.Timestamp `json:"ceiling,omitempty"`
	ClockMillis int64               `json:"clock_ms,omitempty"`
	// Era is the number of an era that the command begins. That era starts above Floor.
	Era   uint64              `json:"era,omitempty"`
	Floor timestamp.Timestamp `json:"floor,omitempty"`

	IDs uint64 `json:"ids,omitempty"`
	// Records are stored, or deleted where the value is nil.
	Records map[string][]byte `json:"records,omitempty"`
	// Members replaces the list, and differs from it in one member.
	Members Members `json:"members,omitempty"`
	// FormatLevel raises the state's.
	FormatLevel int `json:"format_level,omitempty"`

	// unreadable says what this version could not decode in the entry.
	unreadable string
}

// after returns the state with one more entry applied.
func (s State) after(index, term uint64, c Command) State {
	s.Index = index
	s.IndexTerm = term
	s.IDs = max(s.IDs, c.IDs)
	s.FormatLevel = max(s.FormatLevel, c.FormatLevel)
	s.unreadable = cmp.Or(s.unreadable, c.unreadable)
	if c.Era != 0 {
		s = s.withEra(term, c)
	}
	if c.Ceiling != 0 {
		s.Ceiling = max(s.Ceiling, c.Ceiling)
		s.ClockMillis = c.ClockMillis
	}
	if c.Members != nil {
		s.Lists = withList(s.listsWithVoters(), c.Members.String())
		s.Members = c.Members
	}
	return s.withRecords(c.Records)
}

// withRecords returns the state with these records stored, or deleted where the value is nil.
func (s State) withRecords(changed map[string][]byte) State {
	if len(changed) > 0 {
		records := make(map[string][]byte, len(s.Records)+len(changed))
		maps.Copy(records, s.Records)
		maps.Copy(records, changed)
		maps.DeleteFunc(records, func(_ string, value []byte) bool { return value == nil })
		s.Records = records
	}
	return s
}

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // Only plain structs are encoded.
	}
	return data
}
