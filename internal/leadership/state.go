package leadership

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/oracle"
)

// MaxMembers allows a group of five to replace a member, with one to spare.
const MaxMembers = 7

// ID is a member's Raft identity, derived from its name.
type ID uint64

// IDOf never returns zero or one of the values that Raft reserves.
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
}

// ID is the member's Raft identity.
func (m Member) ID() ID { return IDOf(m.Name) }

// Members is a peer list, sorted by name.
type Members []Member

// ParseMembers reads "a=HOST:PORT,b=HOST:PORT".
func ParseMembers(list string) (Members, error) {
	var members Members
	for item := range strings.SplitSeq(list, ",") {
		name, addr, _ := strings.Cut(strings.TrimSpace(item), "=")
		var err error
		if members, err = members.with(Member{Name: name, Addr: addr}); err != nil {
			return nil, err
		}
	}
	return members, nil
}

var hostPort = regexp.MustCompile(`^([^\s:/,=]{1,240}|\[[0-9a-fA-F:.]{2,45}\]):[1-9][0-9]{0,4}$`)

func (ms Members) with(m Member) (Members, error) {
	if !hostPort.MatchString(m.Addr) || m.Name == "" || strings.ContainsAny(m.Name, "=, ") {
		return nil, fmt.Errorf("%q is not a member: write it as NAME=HOST:PORT", m.Name+"="+m.Addr)
	}
	if slices.ContainsFunc(ms, func(o Member) bool { return o.ID() == m.ID() || o.Addr == m.Addr }) {
		return nil, fmt.Errorf("%s=%s repeats a name or address in %s: give each member its own", m.Name, m.Addr, ms)
	}
	if len(ms) == MaxMembers {
		return nil, fmt.Errorf("a group has at most %d members: use 3 or 5, and relays for capacity", MaxMembers)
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

// Find looks a member up.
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

func majorityOf(voters int) int { return voters/2 + 1 }

// State is what the log adds up to. It is a value: applying a command never changes an earlier copy.
type State struct {
	Index uint64 `json:"index"`
	// IndexTerm is the term of the entry at Index.
	IndexTerm uint64 `json:"index_term"`

	Cluster uint64 `json:"cluster"`
	// Generation rises at a restore, and outranks every term before it.
	Generation uint64  `json:"generation"`
	Members    Members `json:"members"`
	// Lists are the last few peer lists, any of which may still be on a member's command line.
	Lists []string `json:"lists"`

	// Ceiling is above every timestamp issued, and IDs is at or above every ID.
	Ceiling oracle.Timestamp `json:"ceiling"`
	IDs     uint64           `json:"ids"`
	// ClockMillis is the group's clock when the ceiling was last raised.
	ClockMillis int64 `json:"clock_ms"`
	// LeaseOnly says that the last leader to serve did so without witnesses, and must be waited out.
	LeaseOnly bool `json:"lease_only,omitempty"`

	Records map[string][]byte `json:"records,omitempty"`
}

const keptLists = 64

func withList(lists []string, list string) []string {
	lists = slices.DeleteFunc(slices.Clone(lists), func(l string) bool { return l == list })
	return append(lists[max(len(lists)-keptLists, 0):], list)
}

// Command is one entry of the log. Its zero fields change nothing.
type Command struct {
	// Ticket comes back in Ready.Applied, if the proposer still leads by then.
	Ticket uint64 `json:"ticket,omitempty"`

	Ceiling     oracle.Timestamp `json:"ceiling,omitempty"`
	ClockMillis int64            `json:"clock_ms,omitempty"`
	LeaseOnly   bool             `json:"lease_only,omitempty"`

	IDs uint64 `json:"ids,omitempty"`
	// Records are stored, or deleted where the value is nil.
	Records map[string][]byte `json:"records,omitempty"`
	// Members replaces the list, and differs from it in one member.
	Members Members `json:"members,omitempty"`
}

func (s State) after(index, term uint64, c Command) State {
	s.Index, s.IndexTerm = index, term
	s.IDs = max(s.IDs, c.IDs)
	if c.Ceiling != 0 {
		s.Ceiling, s.ClockMillis, s.LeaseOnly = max(s.Ceiling, c.Ceiling), c.ClockMillis, c.LeaseOnly
	}
	if c.Members != nil {
		s.Members = c.Members
		s.Lists = withList(s.Lists, c.Members.String())
	}
	if len(c.Records) > 0 {
		records := make(map[string][]byte, len(s.Records)+len(c.Records))
		maps.Copy(records, s.Records)
		maps.Copy(records, c.Records)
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
