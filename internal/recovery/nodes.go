package recovery

// This file asks the storage nodes, one of which may have a stolen certificate. Without a leader no
// certificate can be revoked, so the time and memory that such a node can cost are bounded here.
// The addresses that it names get only a fair share of two rounds of requests, its answers are
// limited in size, and an operator can have it ignored. lone.go bounds what it can claim.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// A referral is an address that only a storage node has named. Referrals are asked in
	// referralRounds rounds of at most maxConcurrentAsks each. The first finds the nodes that are
	// newer than the log, and the second those that only these know of.
	referralRounds = 2
	// maxHolderBytes is the most that one survey reads from the nodes with one certificate. That
	// has room for 2,000 nodes, each of which lists 2,000 addresses.
	maxHolderBytes = 192 << 20
)

// nodeSurvey is the storage nodes' part of a Survey while it is being made.
type nodeSurvey struct {
	*Survey
	transport http.RoundTripper

	mu sync.Mutex
	// named has the addresses that each certificate has named, and that have yet to be asked.
	named     map[string]map[string]bool
	bytesRead map[string]int
}

// askNodes asks the addresses that have no entry in the survey yet, and then follows referrals for
// the given number of rounds.
func (s *Survey) askNodes(ctx context.Context, dialer port.Dialer, addrs []string, rounds int) {
	dialer.Expect = []trust.Role{trust.Store}
	transport := dialer.HTTP()
	transport.DisableKeepAlives = true
	n := &nodeSurvey{Survey: s, transport: transport}
	n.named = map[string]map[string]bool{}
	n.bytesRead = map[string]int{}
	n.askRound(ctx, addrs)
	for range rounds {
		n.askRound(ctx, n.drawReferrals())
	}
	for holder, addrs := range n.named {
		if rounds > 0 && len(addrs) > 0 {
			s.truncated = append(s.truncated, cmp.Or(holder, "without a certificate"))
		}
	}
	slices.Sort(s.truncated)
}

func (n *nodeSurvey) askRound(ctx context.Context, addrs []string) {
	var fresh []string
	for _, addr := range addrs {
		if _, asked := n.Nodes[addr]; !asked {
			n.Nodes[addr] = nil
			fresh = append(fresh, addr)
		}
		for _, named := range n.named {
			delete(named, addr)
		}
	}
	var round errgroup.Group
	round.SetLimit(maxConcurrentAsks)
	for _, addr := range fresh {
		round.Go(func() error {
			n.askNode(ctx, addr)
			return nil
		})
	}
	_ = round.Wait()
}

// drawReferrals picks the addresses for the next round. It takes one from each certificate in turn,
// so that no certificate can crowd out the referrals of another.
func (n *nodeSurvey) drawReferrals() []string {
	drawn := map[string]bool{}
	for len(n.named) > 0 && len(drawn) < maxConcurrentAsks {
		for holder, named := range n.named {
			for addr := range named {
				delete(named, addr)
				if !drawn[addr] {
					drawn[addr] = true
					break
				}
			}
			if len(named) == 0 {
				delete(n.named, holder)
			}
			if len(drawn) == maxConcurrentAsks {
				break
			}
		}
	}
	return slices.Collect(maps.Keys(drawn))
}

func (n *nodeSurvey) askNode(ctx context.Context, addr string) {
	if slices.Contains(n.Ignored, addr) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var holder string
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		holder = trust.CallerOf(got.Conn).Name
		if holder != "" && slices.Contains(n.Ignored, holder) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.hungUpOn = append(n.hungUpOn, holder)
			cancel()
		}
	}}
	meter := func(body io.Reader) io.Reader { return &holderReader{body, n, holder} }
	memory, cert := ask[pdext.RecoveryInfo](httptrace.WithClientTrace(ctx, trace),
		n.transport, addr, meter)
	if memory == nil || ctx.Err() != nil {
		return
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	isOurID := memory.Cluster == n.cluster
	if isOurID && leadership.FoundingsDiffer(uint64(memory.Founding), n.founding) {
		n.namesakes = append(n.namesakes, addr)
		return
	}
	n.Nodes[addr] = memory
	if holder != "" {
		n.Holders[addr] = holder
		n.nodeCerts[addr] = cert
	}
	if n.named[holder] == nil {
		n.named[holder] = map[string]bool{}
	}
	for _, other := range memory.Nodes {
		_, asked := n.Nodes[other]
		hasRoom := len(n.named[holder]) <= referralRounds*maxConcurrentAsks
		if !asked && hasRoom && leadership.IsAddr(other) {
			n.named[holder][other] = true
		}
	}
	memory.Nodes = nil
}

// holderReader fails once a certificate has sent maxHolderBytes.
type holderReader struct {
	io.Reader
	survey *nodeSurvey
	holder string
}

func (r *holderReader) Read(b []byte) (int, error) {
	read, err := r.Reader.Read(b)
	r.survey.mu.Lock()
	defer r.survey.mu.Unlock()
	r.survey.bytesRead[r.holder] += read
	if r.holder != "" && r.survey.bytesRead[r.holder] > maxHolderBytes {
		return 0, io.ErrUnexpectedEOF
	}
	return read, err
}

// checkNoNamesake fails if a node of another founding has answered.
func (s Survey) checkNoNamesake(p *Plan) error {
	if len(s.namesakes) == 0 {
		return nil
	}
	return fmt.Errorf("%s is of another founding of cluster %d than the storage node at %s, so "+
		"`meridian init --cluster-id` was run twice: check that it is the right one, and if it "+
		"is, stop that node or add --ignore-store with its address",
		p.Source, p.Cluster, slices.Min(s.namesakes))
}

// ifItLies returns the sentence to add to a refusal that rests on what the storage nodes at these
// addresses have said. It names their certificates, and is empty without TLS.
func (s Survey) ifItLies(addrs ...string) string {
	var names []string
	for _, addr := range addrs {
		if holder := s.Holders[addr]; holder != "" {
			names = append(names, holder)
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return fmt.Sprintf(". That is the word of the certificate named %s: only if you know it to be "+
		"false, as after a theft, add --ignore-store with that name", list(slices.Compact(names)))
}

// WhoIsSlow returns the sentence to add to the error of a command that has run out of time. It
// names a certificate that has answered at so many addresses that it may have been the cause, and
// is empty if there is none.
func (s Survey) WhoIsSlow() string {
	counts := map[string]int{}
	for _, holder := range s.Holders {
		counts[holder]++
		if counts[holder] > maxConcurrentAsks/2 {
			return fmt.Sprintf(". Over %d storage nodes have the certificate named %s: if that "+
				"has been stolen, add --ignore-store with that name", maxConcurrentAsks/2, holder)
		}
	}
	return ""
}

func (s Survey) noteOmissions(p *Plan) {
	var ignored []string
	for _, name := range s.Ignored {
		_, isAddr := s.Nodes[name]
		isHolder := slices.Contains(s.hungUpOn, name) || registry.HasHolder(p.State.Records, name)
		if isAddr || isHolder {
			ignored = append(ignored, name)
		} else {
			p.caveat("%.80q, in --ignore-store, is neither the address nor the certificate name "+
				"of a storage node that was found, so it has no effect: check its spelling.", name)
		}
	}
	if len(ignored) > 0 {
		p.caveat("The storage nodes %s were ignored, as asked. If they told the truth, the old "+
			"group may be alive, or time may go back. If a certificate was stolen, revoke it as "+
			"soon as the group serves.", list(ignored))
	}
	if len(s.truncated) > 0 {
		p.caveat("The storage nodes with the certificates %s named more addresses than there "+
			"was time to ask. Give any true ones with --stores.", list(s.truncated))
	}
}

// reserveNodeIDs binds each node that the state does not know to the certificate that has answered
// for it. Otherwise whichever certificate first registered that ID would own it.
func (s Survey) reserveNodeIDs(p *Plan) error {
	holders := map[rangemap.NodeID]string{}
	addrs := map[rangemap.NodeID]string{}
	for _, addr := range slices.Sorted(maps.Keys(s.Holders)) {
		n := s.Nodes[addr]
		id := rangemap.NodeID(n.Node)
		isPossible := n.Cluster == p.Cluster && id != 0 && n.Node <= p.ID
		if !isPossible || registry.HasNode(p.State.Records, id) {
			continue
		}
		if other := holders[id]; other != "" && other != s.Holders[addr] {
			return fmt.Errorf("the storage nodes at %s and %s both claim to be node %d: stop the "+
				"false one%s", addrs[id], addr, id, s.ifItLies(addrs[id], addr))
		}
		holders[id] = s.Holders[addr]
		addrs[id] = addr
	}
	p.State.Records = registry.WithReservedNodes(p.State.Records, holders)
	return nil
}
