package reporter

import "github.com/ledgerline/meridian/nodekit/model"

// unheardPeers is for a node that reports health by peer. Package protocol says why.
type unheardPeers struct {
	// isInUse is set by the first list, and never cleared.
	isInUse bool
	list    model.Unheard
	isDue   bool
}

// SetUnheard takes the peers that the node now takes for dead, and keeps the list. It may be called
// only from protocol.UnheardLevel on, and should then be called before each Tick.
func (p *Reporter[R]) SetUnheard(list model.Unheard) {
	u := &p.unheard
	list = list[:min(len(list), model.MaxUnheard)]
	if !u.isInUse && len(list) > 0 {
		p.addAll() // Their last reports call replicas down, and no later one would undo that.
	}
	// The list is repeated, in case a late one from an abandoned stream has replaced it.
	if !u.isInUse || !list.SamePeers(u.list) || p.node.Now()%refreshShareTicks == 0 {
		u.isDue = true
		p.Wake()
	}
	u.isInUse = true
	u.list = list
}

// ListsUnheard says that SetUnheard has been called. A report must then not call a replica down
// merely because its node is.
func (p *Reporter[R]) ListsUnheard() bool { return p.unheard.isInUse }

// NotePeerChanged is for a range that is led here, when one of its nodes has died or returned,
// or the link to one has been cut or mended. The list tells only of the first two.
func (p *Reporter[R]) NotePeerChanged(r R) {
	if !p.unheard.isInUse || p.node.Marks(r).HadOwnDownTime || p.node.HasOwnDownTime(r) {
		p.AddInBulk(r)
	}
}

// take returns nil unless the list is due.
func (u *unheardPeers) take() *model.Unheard {
	if !u.isInUse || !u.isDue {
		return nil
	}
	u.isDue = false
	list := u.list
	return &list
}
