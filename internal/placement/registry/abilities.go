package registry

import "github.com/ledgerline/meridian/nodekit/protocol"

// Declared is a node's abilities, as the log and the roll hold them. Release 0.2.0 reads only
// HasAll, and so takes a node that has some of them for TiKV, which is safe. If it rewrites the
// record, the others are forgotten until the node registers again.
type Declared struct {
	// HasAll stands for protocol.AllAbilities.
	HasAll bool `json:"corroborates,omitempty"`
	// Others has the abilities that HasAll does not imply.
	Others protocol.Abilities `json:"abilities,omitempty"`
}

func declare(a protocol.Abilities) Declared {
	if a.Has(protocol.AllAbilities) {
		return Declared{HasAll: true, Others: a &^ protocol.AllAbilities}
	}
	return Declared{Others: a}
}

// impliedByIncarnation is what a node is taken to do if it asks for incarnations and declares
// nothing.
const impliedByIncarnation = protocol.Incarnates | protocol.Notarizes | protocol.FollowsFormat |
	protocol.SearchesLocks | protocol.GuardsClientGo

// Can says whether the node has an ability.
func (r Record) Can(ability protocol.Abilities) bool { return r.Abilities().Has(ability) }

// Abilities are all that the node has. A record that comes from the roll has no incarnation.
func (r Record) Abilities() protocol.Abilities {
	has := r.Others
	if r.HasAll {
		has |= protocol.AllAbilities
	}
	if has == 0 && r.Incarnations.Incarnation.Run != 0 {
		has = impliedByIncarnation
	}
	return has
}
