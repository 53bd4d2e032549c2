package health

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/logqueue"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// Checker gathers the facts from which one member judges the health of the cluster.
type Checker struct {
	// Throttling must be watched for as long as the member runs.
	Throttling machine.Throttling
	// WhyNoRecovery supplies Status.WhyNoRecovery, unless it is nil.
	WhyNoRecovery atomic.Pointer[string]

	member *member.Member
	dialer port.Dialer
	// peers reaches the other members.
	peers          *http.Transport
	keptFromRelays func() int
	counter        rangeCounter
	certificates   certificateCache
	addresses      addressBook
	gateways       *gateways.Gatherer
}

// NewChecker returns a member's Checker. keptFromRelays supplies Status.KeptFromRelays.
func NewChecker(
	member *member.Member, dialer port.Dialer, peers *http.Transport,
	keptFromRelays func() int,
) *Checker {
	return &Checker{
		member: member, dialer: dialer, peers: peers, keptFromRelays: keptFromRelays,
		gateways: gateways.NewGatherer(member.Frontend(), dialer),
	}
}

// askSurvey returns the measurements of the frontends' links. Every member has them, but we prefer
// the leader's, since those decide whether leadership moves.
func (ch *Checker) askSurvey(ctx context.Context, leader *Status) (survey linkmap.Survey) {
	if leader == nil || leader.Name == ch.member.Status().Name {
		return ch.member.Survey()
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	go router.WhenLeaderChanges(ctx, ch.member, leader.Addr, cancel)
	err := httpjson.Call(ctx, ch.peers, http.MethodGet, leader.Addr, "/api/links", nil, &survey)
	if err != nil {
		return ch.member.Survey()
	}
	return survey
}

// Status is what one member says about itself. It needs no majority.
type Status struct {
	member.Status
	// FormerMembers are the names of removed members, as far back as the log records them.
	FormerMembers      []string  `json:"former_members,omitempty"`
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	// ExpiresWithAuthority names the authority, if it is that which expires first.
	ExpiresWithAuthority string `json:"expires_with_authority,omitempty"`
	// CertificateRenewal says when the warning of that expiry begins.
	CertificateRenewal trust.Renewal `json:"certificate_renewal,omitzero"`
	// CertificateRefused says why the member keeps its previous certificate, despite new files.
	CertificateRefused string `json:"certificate_refused,omitempty"`
	// UnreadableAuthorities says if some of those that it should trust are damaged.
	UnreadableAuthorities string `json:"unreadable_authorities,omitempty"`
	// WhyNoRecovery says why its last try to recover the group without an operator has failed.
	WhyNoRecovery string `json:"why_no_recovery,omitempty"`
	// Throttled says that a CPU quota has lately stopped it for parts of each second.
	Throttled bool `json:"throttled,omitempty"`
	// LogFailing says that the member's log takes no lines, so that it can audit no action.
	LogFailing bool `json:"log_failing,omitempty"`
	// Overloaded lists the frontends, of members and relays, that report that they cannot keep up.
	Overloaded []OverloadedFrontend `json:"overloaded_frontends,omitempty"`
	// KeptFromRelays counts this member's stock PD clients that would be sent to a relay, if relays
	// were trusted.
	KeptFromRelays int `json:"stock_clients_kept_from_relays,omitempty"`
	// AdmitsUnwrappedPD names the settings by which PD's unwrapped Go client gets timestamps.
	AdmitsUnwrappedPD []string `json:"admits_unwrapped_pd,omitempty"`
}

func (s *Status) fence() leadership.Fence {
	return leadership.Fence{Generation: s.Generation, Term: s.Term}
}

func (s *Status) certificateExpiry() trust.Expiry {
	expiry := trust.Expiry{At: s.CertificateExpires, Authority: s.ExpiresWithAuthority}
	expiry.Renewal = cmp.Or(s.CertificateRenewal, trust.RenewalBefore(expiry))
	return expiry
}

// Status returns this member's own status.
func (ch *Checker) Status() Status {
	status := Status{Status: ch.member.Status(), FormerMembers: ch.member.State().FormerMembers()}
	expiry := ch.dialer.Identity.Expiry()
	status.CertificateExpires = expiry.At
	status.ExpiresWithAuthority = expiry.Authority
	status.CertificateRenewal = expiry.Renewal
	if err := ch.dialer.Identity.Refusal(); err != nil {
		status.CertificateRefused = err.Error()
	}
	if err := ch.dialer.Identity.UnreadableAuthorities(); err != nil {
		status.UnreadableAuthorities = err.Error()
	}
	if why := ch.WhyNoRecovery.Load(); why != nil {
		status.WhyNoRecovery = *why
	}
	status.Throttled = ch.Throttling.IsOn()
	status.LogFailing = logqueue.Stderr.IsFailing()
	status.Overloaded = overloadedAmong(ch.member.Frontend().Frontends())
	status.KeptFromRelays = ch.keptFromRelays()
	status.AdmitsUnwrappedPD = admittingUnwrappedPD(ch.member.State())
	return status
}

const (
	// askTimeout is how long we wait for the status of a member that this one still hears, since
	// that member is only busy.
	askTimeout = 3 * time.Second
	// askSilentTimeout is the wait for a member that this one does not hear. We still ask it, since
	// only one link may be at fault, but it must not hold up the answer.
	askSilentTimeout = 300 * time.Millisecond
	// sideAskTimeout is the wait for relays and storage nodes, which an overview can do without.
	sideAskTimeout = 500 * time.Millisecond
	censusTimeout  = 10 * time.Second
	// An election ends sooner than a person can read about it. So if a sample may have fallen into
	// one, we take another, up to maxSamples in all.
	maxSamples  = 4
	samplePause = 200 * time.Millisecond
)

// Overview asks every member for its status and the leader for a census, and judges the cluster.
func (ch *Checker) Overview(ctx context.Context) Overview {
	for looks := 1; ; looks++ {
		o := ch.sample(ctx)
		if !o.mayBeTransient() || looks == maxSamples || ctx.Err() != nil {
			return o
		}
		time.Sleep(samplePause)
	}
}

// sample makes one Overview.
func (ch *Checker) sample(ctx context.Context) Overview {
	o := Overview{Members: ch.askMembers(ctx)}
	leader := o.findLeader()
	var probing sync.WaitGroup
	isExpected := o.expectsTimestamps()
	probing.Go(func() { o.gotTimestamp = ch.getsTimestamp(ctx, isExpected) })
	probing.Go(func() { o.Gateways = ch.summarizeGateways(ctx) })
	o.Network = ch.askSurvey(ctx, leader)
	if leader != nil {
		ctx, cancel := context.WithTimeout(ctx, censusTimeout)
		defer cancel()
		go router.WhenLeaderChanges(ctx, ch.member, leader.Addr, cancel)
		o.censusErr = httpjson.Call(ctx, ch.peers, http.MethodGet, leader.Addr,
			"/api/census", nil, &o.Census)
		if o.censusErr != nil {
			o.Census = nil
		}
	}
	probing.Wait()
	o.evaluate(ch.dialer.Machine.Wall())
	o.noteUntrustedRelays()
	o.noteUnknownGateways()
	o.noteSlowGateways()
	o.noteAilments()
	o.noteUnlabelled()
	o.noteSharedMachines()
	o.noteRangeWaits()
	o.noteZoneBound()
	o.noteQuorumBound()
	o.noteBlockedDatagrams()
	o.noteFormatLevel(leader)
	o.noteUnwrappedPD(leader)
	return o
}

// askMembers asks, in parallel, every member that this one knows of.
func (ch *Checker) askMembers(ctx context.Context) []Member {
	own := ch.Status()
	members := make([]Member, len(own.Members))
	var asking sync.WaitGroup
	for i, m := range own.Members {
		members[i] = Member{Name: m.Name, Addr: m.Addr, Learner: m.Learner, Status: &own}
		if m.Name == own.Name {
			continue
		}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			defer time.AfterFunc(askSilentTimeout, func() {
				if heard, _ := ch.member.Status().Member(m.Name); !heard.Up {
					cancel()
				}
			}).Stop()
			var theirs Status
			err := httpjson.Call(ctx, ch.peers, http.MethodGet, m.Addr, "/api/status", nil, &theirs)
			// Another process may have taken over the member's address. A cluster ID of 0 proves
			// nothing, since a member with an empty disk has none yet.
			otherCluster := theirs.Cluster != own.Cluster && theirs.Cluster != 0 && own.Cluster != 0
			if err == nil && (theirs.Name != m.Name || otherCluster) {
				err = fmt.Errorf("%s is member %s of cluster %d",
					m.Addr, theirs.Name, theirs.Cluster)
			}
			members[i].Status = &theirs
			if err != nil {
				members[i].Status = nil
				members[i].Problem = err.Error()
				members[i].stopped = errors.Is(err, syscall.ECONNREFUSED)
			}
		})
	}
	asking.Wait()
	return members
}
