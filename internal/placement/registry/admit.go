package registry

import (
	"encoding/json"
	"fmt"
	"maps"
	"unicode/utf8"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Joiner is a storage node that registers.
type Joiner struct {
	ID      rangemap.NodeID
	Addr    string
	Labels  map[string]string
	Version string
	Caller  trust.Caller
	Claim   pdext.Claim
	// OtherAddrs are empty for Meridian's own storage nodes.
	OtherAddrs OtherAddrs
	Abilities  protocol.Abilities
	// Retired is as in the node's record.
	Retired bool
	// MaxFormatLevel is the newest format level that the process reads.
	MaxFormatLevel int
	// TakenIn is as in protocol.AddTakenIn.
	TakenIn uint64
	// FencedBy is nil if the node does not say.
	FencedBy *protocol.Founding
	protocol.Join
}

// JoinerOf reads a node's description. The caller adds what else a registration says.
func JoinerOf(caller trust.Caller, store *metapb.Store) (Joiner, error) {
	j := Joiner{
		ID: rangemap.NodeID(store.GetId()), Addr: store.GetAddress(), Version: store.GetVersion(),
		Caller: caller, Join: protocol.JoinOf(store),
		Abilities: protocol.AbilitiesOf(store), TakenIn: protocol.TakenIn(store),
		Retired: protocol.IsRetired(store), FencedBy: protocol.FencedBy(store),
		OtherAddrs: OtherAddrs{
			Status: store.GetStatusAddress(), Peer: store.GetPeerAddress(),
		},
	}
	for _, label := range store.GetLabels() {
		if j.Labels == nil {
			j.Labels = map[string]string{}
		}
		if earlier, ok := j.Labels[label.GetKey()]; ok && earlier != label.GetValue() {
			return j, fmt.Errorf("%w: node %d gives the label %.64q two values: keep one",
				errInvalid, j.ID, label.GetKey())
		}
		j.Labels[label.GetKey()] = label.GetValue()
	}
	return j, nil
}

// IsKeeper says that the node holds the roll and no data.
func (j Joiner) IsKeeper() bool { return j.Abilities.Has(protocol.HoldsNoData) }

// mayHoldKeys is false for a node that has only taken its ID so far. That has had no incarnation,
// and holds no keys, unless it has laid some out.
func (j Joiner) mayHoldKeys() bool {
	return j.Claim.Above != 0 || j.Claim.Incarnation.Number != 0 || j.IDFloor != 0
}

// Check refuses a registration that no storage node would make.
func (j Joiner) Check() error {
	longest := max(len(j.Addr), len(j.Version))
	for key, value := range j.Labels {
		longest = max(longest, len(key), len(value))
		if err := CheckText("a label", key, value); err != nil {
			return err
		}
	}
	if err := CheckText("a node's address or version", j.Addr, j.Version); err != nil {
		return err
	}
	if err := CheckText("a node's address", j.OtherAddrs.Status, j.OtherAddrs.Peer); err != nil {
		return err
	}
	switch {
	case j.ID == 0 || j.Addr == "":
		return fmt.Errorf("%w: a storage node needs an ID and an address", errInvalid)
	case j.IDFloor >= rangemap.MaxLearnedID:
		return fmt.Errorf("%w: node %d uses an absurd ID: take IDs from AllocID", errInvalid, j.ID)
	case max(j.Claim.Above, j.Claim.Incarnation.Number) >= incarnation.MaxNumber:
		return fmt.Errorf("%w: node %d asks for an absurd incarnation", errInvalid, j.ID)
	case longest > MaxNameBytes || len(j.Labels) > maxLabels:
		return fmt.Errorf("%w: node %d may have %d labels, and %d bytes in each and in its address",
			errInvalid, j.ID, maxLabels, MaxNameBytes)
	}
	return nil
}

func encodedBytes(values ...any) int {
	encoded, _ := json.Marshal(values) // They are strings, and maps of strings.
	return len(encoded)
}

// checkDescription refuses doubtful labels, and keeps one certificate's nodes from swelling the
// members' state. Earlier releases allowed more, so a node may keep the labels and the address that
// it has.
func (j Joiner) checkDescription(old Record) error {
	labels := j.Labels
	if maps.Equal(labels, old.Labels) {
		labels = nil
	}
	if _, err := label.Checked(labels); err != nil {
		return fmt.Errorf("%w: node %d: %v", errInvalid, j.ID, err)
	}
	if encodedBytes(labels, j.Version+j.OtherAddrs.Status+j.OtherAddrs.Peer) > maxDescriptionBytes {
		return fmt.Errorf("%w: the labels and version of node %d may take %d bytes as JSON",
			errInvalid, j.ID, maxDescriptionBytes)
	}
	if j.Addr != old.Addr && encodedBytes(j.Addr) > MaxNameBytes+encodedBytes("") {
		return fmt.Errorf("%w: the address of node %d may take %d bytes as JSON",
			errInvalid, j.ID, MaxNameBytes)
	}
	return nil
}

// CheckText refuses strings that are not UTF-8. A caller's string must pass it before it goes into
// a record or a record's key. Both are stored as JSON, which would replace the offending bytes, so
// the string would not be found again, and different strings would become one.
func CheckText(what string, texts ...string) error {
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return fmt.Errorf("%w: %s must be UTF-8, and %.64q is not: write other bytes in hex",
				errInvalid, what, text)
		}
	}
	return nil
}

// nodesHeldBy counts the nodes that a certificate has ever registered. Without TLS it is zero.
func (t Nodes) nodesHeldBy(caller trust.Caller) (count int) {
	for _, node := range t {
		if caller.Name != "" && node.Record.Holder == caller.Name {
			count++
		}
	}
	return count
}

// Admit returns the records that change when j registers: its own, and that of any node whose
// address it takes. It returns an error if j must not register.
func (t *Table) Admit(
	m *rangemap.Map, j Joiner, found Probes,
) (changed []Record, err error) {
	record := Record{NodeRecord: rangemap.NodeRecord{ID: j.ID, State: rangemap.Serving}}
	if known := t.Nodes[j.ID]; known != nil {
		record = known.Record
	} else if len(t.Nodes) >= MaxNodes {
		return nil, fmt.Errorf("%w: the cluster has had %d storage nodes, which is the limit",
			errRefused, MaxNodes)
	} else if t.Nodes.nodesHeldBy(j.Caller) >= maxNodesOfHolder {
		return nil, fmt.Errorf("%w: %s has registered %d storage nodes, which is the limit: "+
			"give this one a certificate with its own name", errRefused, j.Caller, maxNodesOfHolder)
	}
	if t.Nodes[j.ID] == nil {
		t.noteNew(&record, j)
		record.Keeper = j.IsKeeper()
	}
	if err := t.checkNotInherited(j); err != nil {
		t.noteInherited(j.ID)
		return nil, err
	}
	if t.Nodes[j.ID] != nil && !record.GoneForGood() && record.Keeper != j.IsKeeper() {
		return nil, fmt.Errorf("%w: node %d cannot change between a keeper and a storage node: "+
			"start it with an empty directory", errRefused, j.ID)
	}
	if err := j.checkDescription(record); err != nil {
		return nil, err
	}
	if record.Addr == "" && !record.GoneForGood() { // It has yet to register in this log.
		if err := t.checkReserved(j); err != nil {
			return nil, err
		}
	}
	// A displaced node may return with its own disk. That is safe as long as the disk is current,
	// which the node checks at every start anyway.
	reclaims := record.Displaced && record.Addr == j.Addr
	if record.Displaced {
		record.Lost = false
		record.Displaced = false
	}
	if record.Gone() {
		return nil, WasRemoved(j.ID)
	}
	if err := record.bindTo(j.Caller); err != nil {
		return nil, err
	}
	if err := record.CheckNotBanned(); err != nil {
		return nil, err
	}
	if forgotten, err := t.wasForgotten(j); err != nil || forgotten {
		// The record lets the next rebuild count the node as lost, and register refuses it.
		record.Addr = j.Addr
		record.Lost = true
		return []Record{record}, err
	}
	if err := t.applyIncarnationClaim(m, &record, j, found); err != nil {
		return nil, err
	}
	record.NoteMove(j.Addr)
	record.Addr = j.Addr
	record.AddrTaken = false
	record.Labels = j.Labels
	record.Version = j.Version
	record.OtherAddrs = j.OtherAddrs
	record.Declared = declare(j.Abilities)
	record.ReturnedRetired = j.Retired
	if j.Retired {
		// A restore has forgotten its removal. A drain ends only once every range has reported, so
		// no range can still need this node to expose an old disk.
		record.State = rangemap.Draining
	}
	for _, other := range t.Nodes {
		occupant := other.Record
		if occupant.ID == j.ID || !occupant.holds(j.Addr) {
			continue
		}
		// A lost node counts for nothing as a notary, so only a stand-in and the node that it
		// stands in for may displace each other. An occupant that has moved there is no stand-in.
		startedThere := len(occupant.PastAddrs) == 0
		displaces := t.Nodes.standsInFor(j, occupant.ID) || (reclaims && startedThere)
		if !displaces && t.mayTakeAddr(j, occupant) {
			if err := t.checkVacated(m, occupant, j, found); err != nil {
				return nil, err
			}
			occupant.AddrTaken = true
			changed = append(changed, occupant)
			continue
		}
		if !displaces {
			if err := t.checkShares(m, other, j, found); err != nil {
				return nil, err
			}
			continue
		}
		if err := occupant.bindTo(j.Caller); err != nil {
			return nil, err
		}
		occupant, err = t.displace(m, occupant, j, found)
		if err != nil {
			return nil, err
		}
		changed = append(changed, occupant)
	}
	if err := t.checkOwnName(m, j); err != nil {
		return nil, err
	}
	if t.Nodes[j.ID] == nil && j.mayHoldKeys() && t.Generation > 1 {
		// A restore has forgotten the node, and it would be heard before BannedRecords next runs.
		record.BannedBy = t.findAccusers(t.revocations(), j.ID)[j.ID]
	}
	isNew := j.Claim.AsksForGrant() && !j.mayHoldKeys() // A bootstrap has no claim to go by.
	if t.Generation > 1 && t.Nodes[j.ID] == nil && isNew {
		record.HeardIn = t.Generation // It is new, and so knows of no rebuild.
	}
	return append(changed, record), nil
}

// Registered ends a registration, once the records of Admit have been put.
func (t *Table) Registered(j Joiner) (incarnation.Grant, error) {
	node := t.Nodes[j.ID]
	if node.Record.Gone() {
		return incarnation.Grant{}, WasRemoved(j.ID)
	}
	node.grantedAt = t.Now()
	node.MaxFormatLevel = j.MaxFormatLevel
	node.AnnouncedAt = t.Now()
	return node.Record.Incarnations.Grant, nil
}
