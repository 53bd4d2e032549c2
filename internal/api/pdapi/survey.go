package pdapi

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

const (
	// ConditionPattern is where a frontend tells others whether it can take stock clients.
	ConditionPattern = "GET " + conditionPath
	conditionPath    = "/stock/v1/condition"

	// surveyTimeout leaves time for an answer within the 500 ms between a stock client's tries.
	surveyTimeout = 300 * time.Millisecond
	// A frontend's answer is cached for answerTTL, and its failure to answer for failureTTL.
	answerTTL  = 100 * time.Millisecond
	failureTTL = 500 * time.Millisecond
	// surveyedRelays is how many relays are sampled at random for each decision, so that its cost
	// does not grow with their number.
	surveyedRelays    = 4
	maxConditionBytes = 1 << 10
)

// surveyor measures this frontend, and asks others for their own measurements. The frontend's list
// of frontends is not enough for steering: it is up to a second old, and does not show that an
// announced address really answers.
type surveyor struct {
	frontend *frontend.Frontend
	leader   func() string
	streams  *tsoStreams
	http     *http.Transport
	started  time.Time
	asking   singleflight.Group
	// offersRelays is false if clients may be sent only to members.
	offersRelays bool

	mu      sync.Mutex
	waits   recentWaits
	results map[string]surveyResult
}

type surveyResult struct {
	condition
	serves              bool
	measuredAt, expires time.Time
}

func newSurveyor(config SteeringConfig, streams *tsoStreams) *surveyor {
	dialer := config.Dialer
	dialer.Expect = []trust.Role{trust.Member}
	if config.offersRelays() {
		dialer.Expect = append(dialer.Expect, trust.Relay)
	}
	return &surveyor{
		frontend:     config.Frontend,
		leader:       config.Leader,
		streams:      streams,
		http:         dialer.HTTP(),
		started:      time.Now(),
		results:      map[string]surveyResult{},
		offersRelays: config.offersRelays(),
	}
}

// measure makes a quorum check, and returns false if this frontend should get no clients.
func (s *surveyor) measure(ctx context.Context) (condition, bool) {
	began := time.Now()
	if _, err := s.frontend.ConfirmLeader(ctx); err != nil {
		return condition{}, false
	}
	awaitNetworkPoller()
	s.mu.Lock()
	defer s.mu.Unlock()
	own := condition{Uptime: time.Since(s.started), Streams: s.streams.count()}
	own.BestWait, own.WorstWait = s.waits.add(began, time.Now())
	return own, !s.streams.leaving.Load()
}

// awaitNetworkPoller waits as long as a request that arrived now would wait to be read. On a
// saturated frontend, requests queue in Go's network poller (epoll), where a goroutine that is
// already running does not notice them. So we make a pipe readable, and wait for the poller to
// report that.
func awaitNetworkPoller() {
	r, w, err := os.Pipe()
	if err != nil {
		return
	}
	defer r.Close()
	raw, _ := r.SyscallConn() // It fails only for a nil file.
	isOpen := true
	_ = raw.Read(func(uintptr) (done bool) {
		done = !isOpen
		isOpen = false
		w.Close() // This makes the pipe readable, but only the poller can now end the wait.
		return done
	})
}

func (s *surveyor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	own, serves := s.measure(r.Context())
	if !serves {
		http.Error(w, "this process is stopping, or has no leader", http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(own)
}

// survey returns the frontends that serve, among all members and a sample of relays. It considers
// only the addresses that are wanted, and measures self without a network call.
func (s *surveyor) survey(self string, wanted func(addr string) bool) []candidate {
	var members, relays []candidate
	leader := s.leader()
	for _, listed := range s.candidates() {
		f := candidate{addr: listed.Addr, zone: listed.Zone, isLeader: listed.Addr == leader}
		f.isRelay = listed.Flags&fastlane.IsMember == 0
		switch {
		case listed.Flags&fastlane.IsDown != 0 || !wanted(f.addr):
			// A frontend that is down or unwanted is not asked.
		case f.isRelay:
			relays = append(relays, f)
		default:
			members = append(members, f)
		}
	}
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	asked := append(members, relays[:min(len(relays), surveyedRelays)]...)
	results := make([]surveyResult, len(asked))
	var asking sync.WaitGroup
	for i, f := range asked {
		asking.Go(func() { results[i] = s.resultOf(f.addr, f.addr == self) })
	}
	asking.Wait()
	var serving []candidate
	for i, f := range asked {
		f.condition = results[i].condition
		f.measuredAt = results[i].measuredAt
		if results[i].serves {
			serving = append(serving, f)
		}
	}
	return serving
}

// resultOf returns a frontend's cached result, or gets a new one. Concurrent callers share one
// call.
func (s *surveyor) resultOf(addr string, isSelf bool) surveyResult {
	s.mu.Lock()
	result := s.results[addr]
	s.mu.Unlock()
	if time.Now().Before(result.expires) {
		return result
	}
	shared, _, _ := s.asking.Do(addr, func() (any, error) { return s.refresh(addr, isSelf), nil })
	return shared.(surveyResult)
}

func (s *surveyor) refresh(addr string, isSelf bool) (result surveyResult) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	if isSelf {
		result.condition, result.serves = s.measure(ctx)
	} else {
		result.condition, result.serves = s.ask(ctx, addr)
	}
	now := time.Now()
	result.measuredAt = now
	result.expires = now.Add(failureTTL)
	if result.serves {
		result.expires = now.Add(answerTTL)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for other, old := range s.results {
		if now.After(old.expires) {
			delete(s.results, other)
		}
	}
	s.results[addr] = result
	return result
}

func (s *surveyor) ask(ctx context.Context, addr string) (theirs condition, serves bool) {
	url := "http://" + addr + conditionPath
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return theirs, false
	}
	answer, err := s.http.RoundTrip(request)
	if err != nil {
		return theirs, false
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxConditionBytes))
	if err != nil || answer.StatusCode != http.StatusOK || json.Unmarshal(body, &theirs) != nil {
		return theirs, false
	}
	// Check the figures, since a relay that claimed a negative wait would attract every client.
	return theirs, 0 <= theirs.BestWait && theirs.BestWait <= theirs.WorstWait &&
		theirs.WorstWait < time.Minute
}
