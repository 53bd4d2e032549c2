// Package probe watches a running cluster from outside, through whatever faults happen to it, and
// sums up each phase of the run. It reports how long routes and scheduling were unavailable, how
// long repair took, what the leader spent, and how long the bank's transfers waited. It needs only
// the members' addresses, and causes no fault itself.
//
// It also checks promise P5, that a new leader issues no move from stale information, as far as
// that shows from outside. There are two checks:
//
//   - Each storage node counts the commands that it receives for a range which it has not reported
//     to their sender. There must be none. (A report counts once it is sent, even if it has not
//     arrived.)
//   - While the leader's range map is incomplete, none of its latest decisions may be a balancing
//     move.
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

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/dashboard"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/layout"
)

// These intervals set the precision of the report: a gap is known only to within the time between
// two requests.
const (
	routeEvery        = 50 * time.Millisecond
	sceneEvery        = 250 * time.Millisecond
	memberEvery       = time.Second
	storesEvery       = 5 * time.Second
	askTimeout        = time.Second
	concurrentScrapes = 32
)

// Config is a run.
type Config struct {
	Addrs  []string
	Dialer port.Dialer
	// StartAt is when the first phase begins, and PhasesAt are the times from then at which the
	// others do. Begin a phase a moment before its fault, because a gap counts in the phase in
	// which it begins.
	StartAt  time.Time
	PhasesAt []time.Duration
	Duration time.Duration
	// Bank runs alongside, if it has a Rate.
	Bank bank.Config
	// Progress is called after each round of reading the storage nodes' metrics.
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

// Run watches until the time is up or ctx ends. If it returns an error, the report is still valid,
// except that the bank's final check was not made.
func Run(ctx context.Context, config Config) (Report, error) {
	// Convert StartAt to a monotonic time, so that a later step of the wall clock has no effect.
	began := time.Now().Add(time.Until(config.StartAt))
	p := &probe{
		config,
		newTally(began, config.PhasesAt),
		&http.Client{Transport: config.Dialer.HTTP(), Timeout: askTimeout},
	}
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
		config.Bank.Addrs = config.Addrs
		config.Bank.Until = watching.Done()
		config.Bank.Commit = p.commit
		config.Bank.Paid = p.paid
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
		key := keycodec.Encode(layout.Key(rand.IntN(max(p.latest().Ranges, 1))))
		answer, _ := pd.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header, RegionKey: key})
		if answer.GetRegion() != nil {
			p.routed()
		}
	})
}

// askScene asks a member for the dashboard's scene, if it is the leader. A follower would only pass
// the request on to the leader.
func (p *probe) askScene(ctx context.Context, addr string) {
	into := func(answer any) func(io.Reader) error {
		return func(body io.Reader) error { return json.NewDecoder(body).Decode(answer) }
	}
	var status member.Status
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
	_ = scrapes.Wait() // If a node has just died, what it counted since the last round is lost.
	p.Progress(p.endRound())
}

// metricsPage holds the metrics without labels that a process served at one time.
type metricsPage struct {
	at     time.Time
	values map[string]float64
}

// gained returns how much a counter has risen since an earlier page or, if the process has
// restarted meanwhile, since the restart.
func (s metricsPage) gained(counter string, since metricsPage) float64 {
	if s.values[counter] < since.values[counter] {
		return s.values[counter]
	}
	return s.values[counter] - since.values[counter]
}

func (p *probe) scrape(ctx context.Context, addr string) (s metricsPage, err error) {
	err = p.get(ctx, addr, "/metrics", func(body io.Reader) (err error) {
		s.at = time.Now()
		s.values, err = ReadMetrics(body)
		return err
	})
	return s, err
}

// ReadMetrics returns the values without labels in a page of Prometheus text.
func ReadMetrics(page io.Reader) (map[string]float64, error) {
	values := map[string]float64{}
	lines := bufio.NewScanner(page)
	for lines.Scan() {
		if name, value, _ := strings.Cut(lines.Text(), " "); !strings.ContainsAny(name, "#{") {
			values[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return values, lines.Err()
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
