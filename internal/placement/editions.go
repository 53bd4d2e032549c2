package placement

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/feedserver"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routepager"
)

const (
	// pressSlice is how much work on an edition is paid for at the work gate at once.
	pressSlice = 500 * time.Microsecond
	// tooLargePause keeps a map that fits into no edition from being cut again and again.
	tooLargePause = time.Minute
)

var errNotUpToDate = errors.New("this leader may lack routes that an earlier one gave out")

// press makes the editions of the route feed in one term.
type press struct {
	*routeReader
	member    Member
	clusterID uint64
	now       func() time.Duration
	pager     *routepager.Pager
}

// NewPress is for feedserver.Config.Lead.
func (s *Service) NewPress(ctx context.Context, from *routefeed.Table) (feedserver.Press, error) {
	l, err := s.Leader(ctx)
	if err != nil {
		return nil, err
	}
	pager := routepager.New(routefeed.NewDraft(from), routepager.Usual)
	return &press{l.routeReader, l.member, l.clusterID, l.now, pager}, nil
}

// Next takes the steps that package routefeed lists. Its safety rests on their order.
func (p *press) Next(
	ctx context.Context, pace func(time.Duration),
) (e routefeed.Edition, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.ctx, func() { cancel(ErrNotLeader) })()
	e.Head.Cluster = p.clusterID
	e.Head.Date, err = p.member.Timestamp(ctx)
	if err != nil {
		return e, err
	}
	if !p.routes.UpToDate() {
		return e, errNotUpToDate
	}
	e.Table, err = p.cut(ctx, pace)
	if err != nil {
		return e, err
	}
	e.Head.Contents = e.Table.Contents()
	return e, p.awaitMayGiveOut(ctx, p.pager.Newest())
}

func (p *press) cut(ctx context.Context, pace func(time.Duration)) (*routefeed.Table, error) {
	var table *routefeed.Table
	var err error
	var worked time.Duration
	for p.pager.Begin(); table == nil && err == nil; {
		p.ranges.readChanges(func(m *rangemap.Map) {
			began := p.now()
			table, err = p.pager.Step(m)
			worked += p.now() - began
		})
		if worked >= pressSlice {
			pace(worked)
			worked = 0
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	if err != nil {
		slog.Warn("there is no route feed, so gateways look each route up", "error", err)
		machine.Sleep(ctx, tooLargePause)
	}
	return table, err
}
