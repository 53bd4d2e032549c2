package adminclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// initPollEvery is how often `meridian init` polls the members while it waits.
const initPollEvery = 50 * time.Millisecond

// Init founds a cluster from the members at the client's addresses, and returns once it has a
// leader. If a cluster exists already, it changes nothing. It waits for as long as ctx lasts, and
// calls waiting with the reason after each poll.
//
// It fails unless the cluster, whoever has founded it, keeps all that origin asks for.
func (c *Client) Init(
	ctx context.Context, origin leadership.Origin, waiting func(why string),
) (admin.Founded, error) {
	if origin == (leadership.Origin{}) {
		return c.found(ctx, admin.InitPath, nil, waiting)
	}
	founded, err := c.found(ctx, admin.OriginPath, origin, waiting)
	var kept leadership.Origin
	if err == nil {
		err = c.Get(ctx, admin.OriginPath, &kept)
	}
	if httpjson.StatusOf(err) == http.StatusNotFound {
		err = httpjson.Errorf(http.StatusConflict, "the members run an earlier release, which "+
			"cannot take over a database: start this one on empty directories")
	}
	if err != nil {
		return admin.Founded{}, err
	}
	if kept.Timestamp < origin.Timestamp || kept.ID < origin.ID ||
		(origin.Cluster != 0 && origin.Cluster != founded.Cluster) {
		return admin.Founded{}, httpjson.Errorf(http.StatusConflict, "cluster %d exists already, "+
			"with timestamps above %d and IDs above %d, and none of that can be changed: if it "+
			"has no data yet, stop its members, empty their directories, start them, and run "+
			"this again", founded.Cluster, kept.Timestamp, kept.ID)
	}
	return founded, nil
}

func (c *Client) found(
	ctx context.Context, path string, request any, waiting func(why string),
) (admin.Founded, error) {
	begun := false
	for ; ctx.Err() == nil; time.Sleep(initPollEvery) {
		statuses, silent, err := c.statuses(ctx)
		if err != nil {
			return admin.Founded{}, err
		}
		done := slices.IndexFunc(statuses, func(s health.Status) bool {
			return s.Cluster != 0 && (!begun || s.Leader != "")
		})
		switch {
		case done >= 0:
			status := statuses[done]
			return admin.Founded{
				Existed: !begun,
				Cluster: status.Cluster,
				Peers:   status.Peers().String(),
			}, nil
		case len(silent) > 0:
			waiting("waiting for every member to start: " + strings.Join(silent, "; "))
			continue
		}
		founder, err := founderOf(statuses)
		if err != nil {
			return admin.Founded{}, err
		}
		// Every run of the command asks the same member, so two runs at once cannot found two
		// clusters. We ask again at each poll, in case that member has lost its disk meanwhile.
		var answer admin.Founded
		err = httpjson.Call(ctx, c.transport, http.MethodPost, c.addrs[founder],
			path, request, &answer)
		switch {
		case err == nil:
			begun = begun || !answer.Existed
			waiting("waiting for the group to form")
		case httpjson.StatusOf(err) == http.StatusConflict ||
			httpjson.StatusOf(err) == http.StatusBadGateway:
			waiting("waiting: " + err.Error())
		default:
			return admin.Founded{}, err
		}
	}
	return admin.Founded{}, errors.New("stopped waiting: run `meridian init` again to finish")
}

// statuses asks every member at once. silent has the error of each member that did not answer. err
// is set only for a failure that asking again cannot fix.
func (c *Client) statuses(
	ctx context.Context,
) (statuses []health.Status, silent []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	statuses = make([]health.Status, len(c.addrs))
	errs := make([]error, len(c.addrs))
	var asking sync.WaitGroup
	for i, addr := range c.addrs {
		asking.Go(func() {
			errs[i] = httpjson.Call(ctx, c.transport, http.MethodGet, addr,
				"/api/status", nil, &statuses[i])
		})
	}
	asking.Wait()
	for _, err := range errs {
		if err != nil && httpjson.StatusOf(err) != http.StatusBadGateway {
			return statuses, nil, err
		}
		if err != nil {
			silent = append(silent, err.Error())
		}
	}
	return statuses, silent, nil
}

// founderOf returns the index of the member whose name sorts first. It fails unless all members
// were given the same --peers.
func founderOf(statuses []health.Status) (int, error) {
	founder := 0
	for i, status := range statuses {
		first := statuses[founder]
		if status.Cluster == 0 && first.Cluster == 0 &&
			status.Peers().String() != first.Peers().String() {
			message := fmt.Sprintf(
				"peer lists disagree: %s has %s, but %s has %s: give every member the same --peers",
				first.Name, first.Peers(), status.Name, status.Peers())
			return 0, &httpjson.Error{Status: http.StatusBadRequest, Message: message}
		}
		if status.Name < first.Name {
			founder = i
		}
	}
	return founder, nil
}
