package adminclient

// The thief of a revoked member's certificate can answer all that an honest member would. So a
// command sends no request until a second server has vouched for the members that it hears (package
// revoked). Nobody can vouch for the last survivor of a disaster, or before a cluster exists. So
// three things need no such word: founding, a recovery, and a status that admits to an outage.

import (
	"context"
	"net/http"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/httpjson"
)

// SecondWord is the part of a *revoked.Watcher that says whether members are to be believed.
type SecondWord interface {
	CheckSecond() error
	AwaitSecond(context.Context) error
	AwaitRenewal(context.Context) error
}

// Demanding returns a client that needs a second word. The dialer of c must refuse the members
// that the same watcher has heard to be revoked.
func (c Client) Demanding(word SecondWord) *Client {
	c.word = word
	return &c
}

func (c *Client) lacksWordFor(request any) bool {
	_, isRecovery := request.(admin.Recover)
	return c.word != nil && !isRecovery && c.word.CheckSecond() != nil
}

// awaitWord returns isAnswered if it has filled in an answer that needs no word.
func (c *Client) awaitWord(
	ctx context.Context, path string, answer any,
) (isAnswered bool, _ error) {
	// A certificate is judged when a connection opens, so none from before the word is kept.
	doubting := *c
	doubting.transport = c.transport.Clone()
	defer doubting.transport.CloseIdleConnections()
	addr, knowsLeader, err := doubting.find(ctx)
	if err != nil {
		return false, err
	}
	if !knowsLeader && doubting.readOutage(ctx, addr, path, answer) {
		return true, nil
	}
	waiting, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	why := c.word.AwaitSecond(waiting)
	if why == nil {
		why = c.word.AwaitRenewal(waiting)
	}
	if why == nil {
		return false, nil
	}
	// The member may have lost its leader meanwhile, which is then the better reason.
	addr, knowsLeader, err = doubting.find(ctx)
	switch {
	case err != nil:
		return false, err
	case !knowsLeader && doubting.readOutage(ctx, addr, path, answer):
		return true, nil
	case !knowsLeader:
		return false, httpjson.ErrNoLeader
	}
	return false, httpjson.Errorf(http.StatusServiceUnavailable, "%s was not asked: %v", addr, why)
}

// readOutage fills in an overview, but only one that shows no leader and calls nothing served.
func (c *Client) readOutage(ctx context.Context, addr, path string, answer any) bool {
	overview, isOverview := answer.(*health.Overview)
	if !isOverview {
		return false
	}
	var said health.Overview
	err := c.callMember(ctx, http.MethodGet, addr, path, nil, &said)
	isOutage := said.Verdict == health.Unavailable || said.Verdict == health.Unknown
	if err != nil || said.Leader != "" || !isOutage {
		return false
	}
	*overview = said
	return true
}
