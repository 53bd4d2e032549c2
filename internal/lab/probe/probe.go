// Package probe watches a running cluster from outside, through whatever faults befall it, and sums up each
// phase of the run: how long routes and scheduling stood still, what repair took, what the leader spent, and
// what the bank felt. It needs only the members' addresses, and causes no fault itself.
//
// It checks promise P5 as far as that shows outside. A storage node counts the commands for ranges that it had
// not reported to their sender; a report still on its way passes for one received. And no balancing may be
// among the leader's latest decisions while its view is partial.
package probe

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/admin/dashboard"
	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/lab/bank"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// A gap is known to within the time between two questions.
const (
	routeEvery, sceneEvery   = 50 * time.Millisecond, 250 * time.Millisecond
	memberEvery, storesEvery = time.Second, 5 * time.Second
	askTimeout               = time.Second
	concurrentScrapes        = 32
)

// Config is a run.
type Config struct {
	Addrs  []string
	Dialer port.Dialer
	// StartAt is when the first phase begins, and PhasesAt are the others' times from then. Cut a phase a
	// moment before its fault: a gap counts in the phase in which it begins.
	StartAt  time.Time
	PhasesAt []time.Duration
	Duration time.Duration
	// Bank runs alongside, if it has a Rate.
	Bank bank.Config
	// Progress is told of each round of the storage nodes.
	Progress func(Moment)
}

type probe struct {
	Config
	*tally
	http *http.Client
}

// scene is what the leader says of itself, at one moment.
type scene struct {
	dashboard.Scene
	Decisions []admin.Move `json:"decisions"`
}

// Run watches until the time is up or ctx ends. An error leaves the report valid, but for the bank's last check.
func Run(ctx context.Context, config Config) (Report, error) {
	began := time.Now().Add(time.Until(config.StartAt)) // From here on, a step of the wall clock does not count.
	p := &probe{config, newTally(began, config.PhasesAt), &http.Client{Transport: config.Dialer.HTTP(), Timeout: askTimeout}}
	defer p.http.CloseIdleConnections()
	watching, stop := context.WithDeadline(ctx, began.Add(config.Duration))
	defer stop()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, addr := range config.Addrs {
		conn, err := config.Dialer.GRPC(addr)
		if err != nil {
			stop()
			return Report{}, err
		}
		defer conn.Close()
		tasks.Go(func() { p.askRoutes(watching, pdpb.NewPDClient(conn)) })
		tasks.Go(func() { every(watching, sceneEvery, func() { p.askScene(watching, addr) }) })
		tasks.Go(func() { every(watching, memberEvery, func() { p.scrapeMember(watching, addr) }) })
	}
	tasks.Go(func() { every(watching, storesEvery, func() { p.scrapeStores(watching) }) })
	var books bank.Report
	var err error
	if config.Bank.Rate > 0 {
		config.Bank.Addrs, config.Bank.Until, config.Bank.Commit = config.Addrs, watching.Done(), p.commit
		books, err = bank.Run(ctx, config.Bank)
	}
	tasks.Wait()
	return p.report(min(time.Since(began), config.Duration), books), err
}

func every(ctx context.Context, interval time.Duration, do func()) {
	for next := time.Now(); machine.Sleep(ctx, time.Until(next)); do() {
		next = time.Now().Add(interval)
	}
}

func (p *probe) askRoutes(ctx context.Context, pd pdpb.PDClient) {
	var header *pdpb.RequestHeader
	every(ctx, routeEvery, func() {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		if header.GetClusterId() == 0 {
			members, _ := pd.GetMembers(ctx, &pdpb.GetMembersRequest{})
			header = &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()}
		}
		key := mvcc.Position(layout.Key(rand.IntN(max(p.latest().Ranges, 1))))
		if answer, _ := pd.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header, RegionKey: key}); answer.GetRegion() != nil {
			p.routed()
		}
	})
}

// askScene leaves a follower alone, which would only pass the question on.
func (p *probe) askScene(ctx context.Context, addr string) {
	into := func(answer any) func(io.Reader) error {
		return func(body io.Reader) error { return json.NewDecoder(body).Decode(answer) }
	}
	var status coordinator.Status
	var s scene
	if p.get(ctx, addr, "/api/status", into(&status)) == nil && status.Leader == status.Name &&
		p.get(ctx, addr, "/api/scene", into(&s)) == nil {
		p.saw(s)
	}
}

func (p *probe) scrapeMember(ctx context.Context, addr string) {
	if s, err := p.scrape(ctx, addr); err == nil {
		p.scrapedMember(addr, s)
	}
}

func (p *probe) scrapeStores(ctx context.Context) {
	var scrapes errgroup.Group
	scrapes.SetLimit(concurrentScrapes)
	for _, n := range p.latest().Nodes {
		if n.Silent {
			continue
		}
		scrapes.Go(func() error {
			s, err := p.scrape(ctx, n.Addr)
			if err == nil {
				p.scrapedStore(n.Addr, s)
			}
			return err
		})
	}
	_ = scrapes.Wait() // A node that has just died takes its last few seconds with it.
	p.Progress(p.endRound())
}

// sheet is the metrics without labels that a process served at one time.
type sheet struct {
	at     time.Time
	values map[string]float64
}

// gained is a counter's rise since an earlier sheet, or since a restart that came between them.
func (s sheet) gained(counter string, since sheet) float64 {
	if s.values[counter] < since.values[counter] {
		return s.values[counter]
	}
	return s.values[counter] - since.values[counter]
}

func (p *probe) scrape(ctx context.Context, addr string) (s sheet, err error) {
	s.values = map[string]float64{}
	err = p.get(ctx, addr, "/metrics", func(body io.Reader) error {
		lines := bufio.NewScanner(body)
		for s.at = time.Now(); lines.Scan(); {
			if name, value, _ := strings.Cut(lines.Text(), " "); !strings.ContainsAny(name, "#{") {
				s.values[name], _ = strconv.ParseFloat(value, 64)
			}
		}
		return lines.Err()
	})
	return s, err
}

func (p *probe) get(ctx context.Context, addr, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+path, nil)
	if err != nil {
		return err
	}
	answer, err := p.http.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", addr, answer.Status)
	}
	return read(answer.Body)
}
