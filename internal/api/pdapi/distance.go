package pdapi

// This file brings a stock client to a frontend in its own site. Otherwise each of its requests
// crosses between sites twice: once to its frontend, and once for the quorum check.
//
// The client cannot say where it is, and connects only to its own frontend. But TCP has measured
// how far that is. So a frontend sends a distant client to a site that is known to be nearer to its
// host, or else to one that has yet to meet that host. Among three sites that takes two moves at
// most, and only for the first clients of a host. journal/zones.md has the figures.

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// DistancePattern is where a frontend tells others how far some hosts are from it.
	DistancePattern = "POST " + distancePath
	distancePath    = "/stock/v1/distances"

	// worthMoving is the least gain for which a client is moved. Zones 2 ms apart are below it, so
	// clients there stay at the leader, where the death of a follower costs them nothing.
	worthMoving = 3 * time.Millisecond
	// A distant client is considered again every nearerZoneEvery, and a host is remembered for
	// distanceTTL after it was last measured.
	nearerZoneEvery = 10 * time.Second
	distanceTTL     = time.Hour
	maxDistances    = 1 << 15
	// A host tries mostSitesTried other sites at most, since each move may fail a request. That is
	// all the others among five members without zones.
	mostSitesTried = 4
	// One review asks about maxHostsAsked at most, which fit into maxDistanceBytes.
	maxHostsAsked    = 256
	maxDistanceBytes = 16 << 10
)

// distances remembers the round trips to the hosts of the stock clients that have been here.
type distances struct {
	mu     sync.Mutex
	byHost map[string]distance
}

type distance struct {
	roundTrip time.Duration
	expires   time.Time
}

// note keeps the longest round trip. Clients of several zones may share an address behind NAT, and
// would otherwise be sent back and forth for ever.
func (d *distances) note(now time.Time, host string, roundTrip time.Duration) {
	d.noteFor(distanceTTL, now, host, roundTrip)
}

func (d *distances) noteFor(
	ttl time.Duration, now time.Time, host string, roundTrip time.Duration,
) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byHost == nil || len(d.byHost) >= maxDistances {
		d.byHost = map[string]distance{}
	}
	old := d.byHost[host]
	if now.After(old.expires) || roundTrip+worthMoving/2 >= old.roundTrip {
		d.byHost[host] = distance{roundTrip, now.Add(ttl)}
	}
}

// ServeHTTP takes a list of hosts, and answers with the round trips of those that are known.
func (d *distances) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !trust.CallerFrom(r.Context()).Is(trust.Member, trust.Relay) {
		http.Error(w, "only members and relays may ask this", http.StatusForbidden)
		return
	}
	var hosts []string
	if err := json.NewDecoder(io.LimitReader(r.Body, maxDistanceBytes)).Decode(&hosts); err != nil {
		http.Error(w, "send a short list of hosts, in JSON", http.StatusBadRequest)
		return
	}
	known := map[string]time.Duration{}
	d.mu.Lock()
	for _, host := range hosts {
		if found := d.byHost[host]; time.Now().Before(found.expires) {
			known[host] = found.roundTrip
		}
	}
	d.mu.Unlock()
	_ = json.NewEncoder(w).Encode(known)
}

// Distances serves DistancePattern.
func (s *Steering) Distances() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == greetedQuery {
			s.greetings.ServeHTTP(w, r)
		} else {
			s.distances.ServeHTTP(w, r)
		}
	})
}

// site is a frontend's zone. One without a zone may be anywhere, and so is a site of its own.
type site struct {
	zone zone.Name
	addr string
}

func (f candidate) site() site {
	if f.zone == "" {
		return site{addr: f.addr}
	}
	return site{zone: f.zone}
}

// remote is a frontend in another site, with its round trips to the hosts that it knows.
type remote struct {
	candidate
	roundTrips map[string]time.Duration
}

// nearerFor returns the frontends to try for a host whose requests now cost so much.
func nearerFor(host string, cost time.Duration, remotes []remote) []candidate {
	bySite := map[site]time.Duration{}
	for _, r := range remotes {
		if roundTrip, isKnown := r.roundTrips[host]; isKnown {
			bySite[r.site()] = max(bySite[r.site()], min(roundTrip, time.Minute))
		}
	}
	var nearer []candidate
	for _, r := range remotes {
		roundTrip, isKnown := bySite[r.site()]
		mayTry := isKnown || len(bySite) < mostSitesTried
		if mayTry && roundTrip+r.WorstWait+worthMoving < cost {
			nearer = append(nearer, r.candidate)
		}
	}
	return prefer(nearer, func(f candidate) bool {
		_, isKnown := bySite[f.site()]
		return isKnown
	})
}

// moveDistantClients is part of each review. others are the frontends that serve.
func (s *Steering) moveDistantClients(self candidate, others []candidate) {
	// A frontend that would pass the client on is no destination.
	everyone := append(slices.Clone(others), self)
	others = keep(others, func(f candidate) bool {
		isAbroad := f.site() != self.site()
		return isAbroad && f.isSettled() && !slices.ContainsFunc(everyone, f.shouldYieldTo)
	})
	if len(others) == 0 {
		return
	}
	streams, hosts := s.distantClientsDue(time.Now())
	if len(streams) == 0 {
		return
	}
	remotes := s.askDistances(others, hosts, "")
	for _, stream := range streams {
		host := stream.conn.host
		nearer := keep(nearerFor(host, stream.conn.roundTrip+self.BestWait, remotes),
			func(f candidate) bool { return s.maySend(stream.conn, f.addr) })
		if len(nearer) > 0 {
			stream.moveTo(pick(nearer).addr)
		}
	}
}

func (s *Steering) distantClientsDue(now time.Time) (streams []*tsoStream, hosts []string) {
	for _, stream := range s.movable() {
		conn := stream.conn
		isDue := conn.roundTrip > worthMoving && now.Sub(conn.consideredAt) > nearerZoneEvery
		if isDue && len(streams) < maxHostsAsked {
			conn.consideredAt = now
			s.distances.note(now, conn.host, conn.roundTrip)
			streams = append(streams, stream)
			hosts = append(hosts, conn.host)
		}
	}
	return streams, hosts
}

// askDistances leaves out the frontends that do not answer, such as those of release 0.1.1.
func (s *Steering) askDistances(others []candidate, hosts []string, query string) []remote {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	question, _ := json.Marshal(hosts)
	remotes := make([]remote, len(others))
	var asking sync.WaitGroup
	for i, f := range others {
		url := "http://" + f.addr + distancePath + "?" + query
		asking.Go(func() { remotes[i] = remote{f, s.askDistancesAt(ctx, url, question)} })
	}
	asking.Wait()
	return slices.DeleteFunc(remotes, func(r remote) bool { return r.roundTrips == nil })
}

func (s *Steering) askDistancesAt(
	ctx context.Context, url string, question []byte,
) (roundTrips map[string]time.Duration) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(question))
	if err != nil {
		return nil
	}
	answer, err := s.surveyor.http.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	err = json.NewDecoder(io.LimitReader(answer.Body, maxDistanceBytes)).Decode(&roundTrips)
	if err != nil || answer.StatusCode != http.StatusOK {
		return nil
	}
	return roundTrips
}
