package leadership

import (
	"encoding/json"
	"maps"
	"slices"
)

// A State forgets all but the last keptLists lists, while a member may keep its --peers for years.
// So once half of that room is used, members tell which list they have, and each change of members
// logs those lists in a record. There is one for each member, however many changes there have been.

const listsInUseKey = "members/lists-in-use"

func (s State) mayForgetLists() bool { return len(s.Lists) > keptLists/2 }

// listsInUse has each member's --peers, by its name, as of the last change of members.
func (s State) listsInUse() (lists map[string]string) {
	if encoded := s.Records[listsInUseKey]; encoded != nil {
		_ = json.Unmarshal(encoded, &lists) // Only recordOfListsInUse writes it.
	}
	return lists
}

// rememberedLists are the last few lists, and then any older ones that are in use.
func (s State) rememberedLists() []string {
	inUse := s.listsInUse()
	if inUse == nil {
		return s.Lists
	}
	return slices.Concat(s.Lists, slices.Sorted(maps.Values(inUse)))
}

// recordOfListsInUse returns what a change of members must log. A member that has never told its
// list is taken to have the first that names it, with which it was started.
func (t *peerTable) recordOfListsInUse() map[string][]byte {
	if !t.state.mayForgetLists() {
		return nil
	}
	logged := t.state.listsInUse()
	known := slices.Concat(t.state.rememberedLists(), t.state.listsAfterReplacement())
	inUse := map[string]string{}
	for _, m := range t.state.Members {
		told := slices.IndexFunc(known, func(list string) bool { return t.hasList(m, list) })
		first := slices.IndexFunc(known, func(list string) bool { return listNames(list, m) })
		switch {
		case told >= 0:
			inUse[m.Name] = known[told]
		case logged[m.Name] != "":
			inUse[m.Name] = logged[m.Name]
		case first >= 0:
			inUse[m.Name] = known[first]
		}
	}
	return map[string][]byte{listsInUseKey: encode(inUse)}
}

// hasList says whether a member had this --peers when it was last heard.
func (t *peerTable) hasList(m Member, list string) bool {
	if m.Name == t.self.Name {
		return list == t.list
	}
	p := t.find(m.ID())
	return p != nil && p.last.ListID == IDOf(list)
}
