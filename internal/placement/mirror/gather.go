package mirror

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

// A member is whole if its view has every route that it has ever said it saved. One that may have lost some, with
// its disk or with its mark, is no evidence of what a majority had, until it has gathered them from the others.

// gatherPatience is how long the rest are waited for, once a majority has answered and is not enough.
const gatherPatience = 2 * time.Second

// ErrForgotten says that Gather has what a majority has now, which may be less than it once had.
var ErrForgotten = errors.New("one member may have lost routes, and another is away")

// Gather returns nil once this view has every route that some majority had saved when it was called. That takes a
// majority of whole members, or else every voter.
func (m *Mirror) Gather(ctx context.Context) error {
	m.update(func() { m.gathering++ })
	defer m.update(func() { m.gathering-- })
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked, caughtUp, whole := map[*peer]bool{}, map[*peer]bool{}, map[*peer]bool{}
	hasCaughtUp := func(p *peer) bool { return caughtUp[p] }
	err := m.await(ctx, func() bool {
		for _, p := range m.peers {
			if !asked[p] {
				asked[p] = true
				asking.Go(func() {
					if isWhole, err := m.catchUp(ctx, p); err == nil {
						m.update(func() { caughtUp[p], whole[p] = true, isWhole })
					}
				})
			}
		}
		return m.majority(true, hasCaughtUp)
	})
	if err != nil {
		return err
	}
	if !m.awaitFor(ctx, gatherPatience, func() bool {
		agreed, voters := m.count(true, hasCaughtUp)
		return agreed == voters || m.majority(m.whole, func(p *peer) bool { return whole[p] })
	}) {
		return cmp.Or(context.Cause(ctx), ErrForgotten)
	}
	m.update(m.becomeWhole)
	return nil
}

// regain gathers until this member is whole.
func (m *Mirror) regain(ctx context.Context) {
	for whole := false; !whole && ctx.Err() == nil; m.update(func() { whole = m.whole }) {
		_ = m.Gather(ctx)
	}
}

func (m *Mirror) becomeWhole() {
	if !m.whole {
		m.whole, m.wholeAt = true, m.view.Stamp()
	}
}
