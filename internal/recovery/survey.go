package recovery

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// askTimeout is how long one answer may take. A storage node first looks for a leader itself,
	// and may have to wait for a frozen member.
	askTimeout        = 4 * time.Second
	maxConcurrentAsks = 1024
	// staleLeaderWait outlasts the time for which a group that has just died still names a leader.
	staleLeaderWait = time.Second
)

// Survey is what the members and storage nodes have said, by address. One that was asked and did
// not answer has a nil entry.
type Survey struct {
	Members map[string]*leadership.RecoveryInfo
	Nodes   map[string]*pdext.RecoveryInfo
	// Holders has the name in each storage node's certificate. It is empty without TLS.
	Holders map[string]string
	// Nonce is random, and makes the generation that is planned from this survey unique.
	Nonce uint64
	Orders
	// These have the certificate of each that answered. They are empty without TLS.
	memberCerts, nodeCerts map[string]*x509.Certificate
	// cluster is the one whose nodes are believed about revocations.
	cluster uint64
	// founding is that cluster's, or 0 if that is not known. namesakes are the addresses of nodes
	// of another founding with its ID. Their terms, IDs and rolls mean nothing here, so they count
	// as silent.
	founding  uint64
	namesakes []string
	// revoked is the revocations that are beyond doubt. Whoever they cover counts as silent.
	revoked revocationSet
	// hungUpOn are the certificate names in Ignored that were met.
	hungUpOn []string
	// truncated are the certificates that named more addresses than were asked.
	truncated []string
	// identity verifies the rolls. It is nil without TLS.
	identity *trust.Identity
	// While a plan is made, isRestore says that it is from a backup, and promised is the generation
	// that must have been promised, or 0 if that has yet to be chosen.
	isRestore bool
	promised  uint64
	// committedVoters are those of the last list that the plan's log knows to be committed.
	committedVoters leadership.Members
	// failedCalls says, by address, why a keeper did not make it when it was last asked.
	failedCalls map[string]error
}

// Orders is what the operator has said about whom to believe.
type Orders struct {
	// Ignored are the certificate names and addresses of storage nodes that the operator distrusts.
	// They count as silent.
	Ignored []string
	// GivenUp are nodes that the operator knows a `meridian range recover` to have given up.
	GivenUp []rangemap.NodeID
	// Confirmed are revocations that the operator knows to have been made.
	Confirmed []trust.Revocation
	// SwitchedOff are the members' names and the storage nodes' IDs that the operator knows not to
	// run.
	SwitchedOff []string
	// DiskLost are storage nodes whose disks the operator gives up, with any rebuild that only they
	// know of. They count as switched off too.
	DiskLost []rangemap.NodeID
	// MembersLost are members that the operator knows will never start on their present disks, and
	// perhaps LaterMembers. They count as switched off too.
	MembersLost []string
	// OffByMillis is a Unix time by which the operator knows the old group to have stopped, or 0.
	OffByMillis int64
	// Caller is nil unless the certificate that asks for the recovery might have been revoked.
	Caller *Caller
	// SharedInBackup is the registry.SharedHolder of the backup that is to be restored.
	SharedInBackup string
	// FoundingOfBackup is its leadership.FoundingIn.
	FoundingOfBackup uint64
	// Unattended says that there is no operator, so that a plan must lose nothing.
	Unattended bool
}

// Ask surveys these members and storage nodes, and all others that they know of. If the group seems
// to be alive, it waits for a moment and asks once more, since it may have only just died.
// Only the nodes of the given cluster are believed about revocations. Zero stands for the cluster
// of the first member that has one.
func Ask(
	ctx context.Context, dialer port.Dialer, cluster uint64, members, nodes []string, orders Orders,
) Survey {
	s := askOnce(ctx, dialer, members, nodes, Survey{cluster: cluster, Orders: orders})
	if s.checkDead(0) == nil {
		return s
	}
	time.Sleep(staleLeaderWait)
	earlier := s
	earlier.Members = nil
	second := askOnce(ctx, dialer, members, nodes, earlier)
	if ctx.Err() != nil {
		return s // The first survey shows who has used up the time.
	}
	return second
}

// CheckDead fails if the members and storage nodes that this machine reaches show their group to be
// alive. It is for the operator's machine, which may reach more of them than the member that is
// asked to recover. It adds the revocations in the members' logs to the dialer's identity.
func CheckDead(
	ctx context.Context, dialer port.Dialer, members, nodes []string, orders Orders,
) error {
	first := Survey{Orders: orders}
	first.Members, _ = askMembers(ctx, dialer, members, nil)
	var cluster uint64
	for _, addr := range slices.Concat(members, slices.Sorted(maps.Keys(first.Members))) {
		m := first.Members[addr]
		if m == nil {
			continue
		}
		cluster = cmp.Or(cluster, m.Status.Cluster)
		if dialer.Identity != nil && m.Status.Cluster == cluster {
			dialer.Identity.Revoke(revocation.Among(m.Log.Last().Records)...)
		}
	}
	if cluster == 0 {
		return nil // The member that is asked will say what is missing.
	}
	first.cluster = cluster
	s := askOnce(ctx, dialer, members, nodes, first)
	if s.checkDead(cluster) == nil {
		return nil
	}
	time.Sleep(staleLeaderWait)
	return s.AskAgain(ctx, dialer).checkDead(cluster)
}

// AskAgain surveys afresh, without waiting a second time for those that were silent.
func (s Survey) AskAgain(ctx context.Context, dialer port.Dialer) Survey {
	return askOnce(ctx, dialer, slices.Collect(maps.Keys(s.Members)), nil, s)
}

// askOnce makes one survey. It follows storage nodes' referrals only if no earlier survey has.
func askOnce(
	ctx context.Context, dialer port.Dialer, members, nodes []string, earlier Survey,
) Survey {
	s := Survey{Nonce: rand.Uint64(), Orders: earlier.Orders, truncated: earlier.truncated}
	s.cluster = earlier.cluster
	s.founding = cmp.Or(earlier.founding, s.FoundingOfBackup)
	s.namesakes = slices.Clone(earlier.namesakes)
	s.hungUpOn = slices.Clone(earlier.hungUpOn)
	s.revoked = earlier.revoked
	s.identity = dialer.Identity
	s.Members, s.memberCerts = askMembers(ctx, dialer, members, earlier.Members)
	for _, addr := range slices.Sorted(maps.Keys(s.Members)) {
		if m := s.Members[addr]; m != nil {
			s.cluster = cmp.Or(s.cluster, m.Status.Cluster)
			if s.founding == 0 && s.cluster != 0 && m.Log.Base.Cluster == s.cluster {
				s.founding = leadership.FoundingIn(m.Log.Base.Records)
			}
			nodes = slices.Concat(nodes, registry.NodeAddrs(m.Log.Last().Records))
		}
	}
	s.Nodes = map[string]*pdext.RecoveryInfo{}
	s.Holders = map[string]string{}
	s.nodeCerts = map[string]*x509.Certificate{}
	for addr, memory := range earlier.Nodes {
		if memory == nil {
			s.Nodes[addr] = nil
		}
	}
	rounds := referralRounds
	if earlier.Nodes != nil {
		rounds = 0
	}
	s.askNodes(ctx, dialer, slices.AppendSeq(slices.Clone(nodes), maps.Keys(earlier.Nodes)), rounds)
	s.learnRevocations(s.cluster, dialer.Identity.Revoked())
	s.followRolls(ctx, dialer)
	return s
}

// askMembers asks in rounds: first the given addresses, and then those that the last round's
// answers have newly named. It skips members that did not answer the earlier survey.
func askMembers(
	ctx context.Context,
	dialer port.Dialer,
	addrs []string,
	earlier map[string]*leadership.RecoveryInfo,
) (map[string]*leadership.RecoveryInfo, map[string]*x509.Certificate) {
	dialer.Expect = []trust.Role{trust.Member}
	transport := dialer.HTTP()
	transport.DisableKeepAlives = true
	answers := map[string]*leadership.RecoveryInfo{}
	certs := map[string]*x509.Certificate{}
	asked := map[string]bool{}
	for addr, memory := range earlier {
		if memory == nil {
			answers[addr] = nil
			asked[addr] = true
		}
	}
	for len(addrs) > 0 {
		var round sync.WaitGroup
		var mu sync.Mutex
		var next []string
		for _, addr := range addrs {
			if asked[addr] {
				continue
			}
			asked[addr] = true
			round.Go(func() {
				m, cert := ask[leadership.RecoveryInfo](ctx, transport, addr, unmetered)
				mu.Lock()
				defer mu.Unlock()
				answers[addr] = m
				if m != nil {
					certs[addr] = cert
					next = append(next, m.Status.Peers().Addrs()...)
					next = append(next, m.Log.Last().Members.Addrs()...)
				}
			})
		}
		round.Wait()
		addrs = next
	}
	return answers, certs
}

func unmetered(body io.Reader) io.Reader { return body }

// ask fetches what a member or a storage node knows, and returns nil if there is no answer. It
// reads the answer through meter, which may limit its size. Under TLS it also returns the
// certificate that answered.
func ask[Memory any](
	ctx context.Context, via http.RoundTripper, addr string, meter func(io.Reader) io.Reader,
) (memory *Memory, cert *x509.Certificate) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) { cert = trust.CertificateOf(got.Conn) },
	})
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet,
		"http://"+addr+pdext.RecoveryInfoPath, nil)
	if err != nil {
		return nil, nil
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return nil, nil
	}
	defer response.Body.Close()
	body := io.LimitReader(meter(response.Body), MaxBackupBytes)
	if response.StatusCode != http.StatusOK || json.NewDecoder(body).Decode(&memory) != nil {
		return nil, nil
	}
	return memory, cert
}
