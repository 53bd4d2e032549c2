package leadership

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// This file lets members of different releases run in one group.
//
// Entries and states are JSON, and a decoder skips the keys that it does not know. So an old member
// would not fail on a new kind of entry. It would apply part of it, and might later lead without
// the rest. Nor is it enough for a new leader to wait until every member runs the new release,
// since the operator could then no longer go back to the old one.
//
// So formats are numbered, and the log holds the group's format level. There are three rules:
//
//  1. A member writes nothing that is newer than the level in its applied state, whatever its own
//     release could write.
//  2. The level rises only when an operator asks for that, and only if every member, including the
//     learners, has announced that it reads the new level (RaiseFormatLevel).
//  3. A member stops rather than take in anything that it cannot read in full, from its disk or
//     from a message (CheckFormat).
//
// Rule 3 alone keeps answers right, and the first two keep it from stopping members. It is needed
// because an announcement is no promise: a member can be rolled back while the entry that raises
// the level is on its way. docs/upgrading.md has the procedure, and says how to add a level.

// firstFormatLevel is that of release 0.1.0. Wherever a level is zero, it stands for this one.
const firstFormatLevel = 1

// ActiveFormatLevel is the newest format that members may write in this state.
func (s State) ActiveFormatLevel() int { return max(s.FormatLevel, firstFormatLevel) }

// CheckFormat fails unless a program that reads formats up to maxLevel has understood all of the
// state, and of the entries that led to it. The error is worded to follow the name of the state's
// source, such as a directory.
func (s State) CheckFormat(maxLevel int) error {
	maxLevel = max(maxLevel, firstFormatLevel)
	switch {
	case s.ActiveFormatLevel() > maxLevel:
		return fmt.Errorf("uses format level %d, and this version of meridian reads only up to "+
			"level %d: run the newer version, since an upgrade that has been finalized cannot be "+
			"rolled back", s.ActiveFormatLevel(), maxLevel)
	case s.unreadable != "":
		return fmt.Errorf("has data that this version of meridian cannot read (%s), although it "+
			"claims format level %d: run the version that wrote it, and report this as a bug",
			s.unreadable, s.ActiveFormatLevel())
	}
	return nil
}

// UnmarshalJSON does not fail on a key that it does not know, but notes it for CheckFormat. That
// can then give the format level as the reason, which is what an operator needs to hear.
func (s *State) UnmarshalJSON(data []byte) error {
	type plain State // It lacks this method.
	strictErr := decodeStrictly(data, (*plain)(s))
	if strictErr == nil {
		return nil
	}
	s.unreadable = strictErr.Error()
	return json.Unmarshal(data, (*plain)(s))
}

// decodeStrictly fails if there is an unknown key at any depth, but decodes the known ones anyway.
func decodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// checkFormat looks at the sender's level, and at every state and entry in the message. The entries
// count even if they are uncommitted, since this member would store them.
func (m Message) checkFormat(maxLevel int) error {
	states := []State{{FormatLevel: m.FormatLevel}}
	if m.Admission != nil {
		states = append(states, *m.Admission)
	}
	if m.Piece != nil && m.Piece.Head != nil {
		states = append(states, *m.Piece.Head)
	}
	if m.Evidence != nil {
		states = append(states, m.Evidence.Log.Last())
	}
	if snapshot := m.Raft.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		var state State
		if err := json.Unmarshal(snapshot.GetData(), &state); err != nil {
			state.unreadable = err.Error()
		}
		states = append(states, state)
	}
	if m.Raft.GetType() == pb.MsgApp {
		var state State
		for _, e := range m.Raft.GetEntries() {
			command, _ := decodeEntry(e)
			state = state.after(e.GetIndex(), e.GetTerm(), command)
		}
		states = append(states, state)
	}
	for _, state := range states {
		if err := state.CheckFormat(maxLevel); err != nil {
			return fmt.Errorf("the log of member %s %w", m.From.Name, err)
		}
	}
	return nil
}

// NoLevelLimit lets RaiseFormatLevel go as far as the members read.
const NoLevelLimit = math.MaxInt

// RaiseFormatLevel proposes the newest format level up to a limit that any member reads. It fails
// unless every member is up and reads that level. Proposing the active level changes nothing.
func (n *Node) RaiseFormatLevel(t Time, commandID uint64, limit int) error {
	n.advanceTime(t)
	if !n.serving() {
		return ErrNotLeader
	}
	defer n.react()
	if n.changingMembers() || n.changingEra() {
		return ErrBusy
	}
	level, err := n.levelThatAllRead(limit)
	if err != nil {
		return err
	}
	command := Command{ID: commandID, FormatLevel: level}
	if level >= leaseLevel && !n.state.Era.IsOpen {
		command.Era = n.nextEra()
		command.Floor = max(n.state.Ceiling, n.leading.proposedCeiling)
		command.ClockMillis = n.clock.Millis(n.Now)
		clockMillis := n.horizon.ceilingClock(command.ClockMillis)
		command.Ceiling = oracle.FirstCeiling(command.Floor, clockMillis)
	}
	if n.raft.Propose(encode(command)) != nil {
		return ErrBusy
	}
	n.noteProposed(command)
	return nil
}

// levelThatAllRead returns the newest format level that the members read, if they agree on it.
func (n *Node) levelThatAllRead(limit int) (int, error) {
	var silent, behind []string
	newest := n.config.MaxFormatLevel
	reads := map[string]int{n.self.Name: n.config.MaxFormatLevel}
	for _, m := range n.state.Members {
		p := n.peers.find(m.ID())
		switch {
		case m.Name == n.self.Name:
			// It has been counted above.
		case !n.peers.up(p):
			silent = append(silent, m.Name)
		default:
			reads[m.Name] = max(p.last.MaxFormatLevel, firstFormatLevel)
			newest = max(newest, reads[m.Name])
		}
	}
	if len(silent) > 0 {
		return 0, fmt.Errorf("the leader does not hear %s, and so cannot tell which version runs "+
			"there: start every member, or remove any that is gone for good",
			strings.Join(silent, ", "))
	}
	newest = min(newest, limit)
	for _, m := range n.state.Members {
		if reads[m.Name] < newest {
			behind = append(behind, m.Name)
		}
	}
	if len(behind) > 0 {
		return 0, fmt.Errorf("%s cannot read format level %d: upgrade every member first",
			strings.Join(behind, ", "), newest)
	}
	return newest, nil
}
