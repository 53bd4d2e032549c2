package admin

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	maxSkew         = 5 * time.Second
	certificateLead = 14 * 24 * time.Hour
)

// Warning is something that is wrong, and what to do about it.
type Warning struct {
	Code string `json:"code"`
	// Verdict is the best that a cluster with this warning can be.
	Verdict Verdict `json:"verdict"`
	Text    string  `json:"text"`
	Remedy  string  `json:"remedy"`
}

// A check returns the text of its warning, or "" if there is nothing to warn of.
type check func(o *Overview, now time.Time) string

// warnings declares every warning, the gravest first.
var warnings = []struct {
	code    string
	verdict Verdict
	check   check
	remedy  string
}{
	{"no-leader", Unavailable, noLeader,
		"start the members that are down, with their data, and mend the network between them; " +
			"if a majority is lost for good, run `meridian recover`, and if all are, `meridian restore`"},
	{"ranges-without-majority", Impaired, ofRanges(func(c *Census) int { return c.NoMajority }, "cannot be read or written: most replicas are away"),
		"bring their storage nodes back, with their data; `meridian range list --state no-majority` shows them"},

	{"writes-ahead", Degraded, writesAhead,
		"after a recovery, reads may miss those writes: take a backup, stop the members and restore it with every storage node running; " +
			"otherwise a client has made a timestamp up"},
	{"member-down", Degraded, ofMembers(func(m Member, _ time.Time) bool { return m.Status == nil }, "no answer from %s"),
		"start it again with the same command line; it catches up by itself, even from an empty directory"},
	{"member-cut-off", Degraded, ofMembers(func(m Member, _ time.Time) bool { return m.CutOff }, "the leader does not hear %s"),
		"check the network between the members, for TCP and UDP, and that their --peers agree"},
	{"member-waiting", Degraded, memberWaiting,
		"a member that has restarted votes again once it has caught up: start every member, and follow its advice if this lasts"},
	{"member-sick", Degraded, ofMembers(func(m Member, _ time.Time) bool { return m.Status != nil && m.Status.Sick && !m.Status.Stopping }, "the disk of %s hangs or is full"),
		"free or replace the disk; the member stays out of elections until then"},
	{"member-learning", Degraded, ofMembers(func(m Member, _ time.Time) bool { return m.Learner }, "no vote yet for %s"),
		"start the new member; it gets its vote once it has caught up"},
	{"no-census", Degraded, noCensus,
		"ask again in a moment; if this lasts, see the leader's log"},

	{"nodes-silent", Degraded, ofNodes(planner.Silent, "nothing heard from %s"),
		"start it again; otherwise its replicas are replaced after repair_wait, or at once by `meridian node remove ID`"},
	{"nodes-lost", Degraded, ofNodes(planner.Lost, "the data of %s is gone"),
		"if it was started on the wrong directory, start it on the right one; otherwise its replicas are replaced, and it is then removed"},
	{"ranges-short", Degraded, rangesShort,
		"repair is automatic; `meridian explain` says how far it is, or what it waits for"},
	{"ranges-blocked", Degraded, ofRanges(func(c *Census) int { return c.Progress.Blocked }, "must move, but no node has both the room and the labels"),
		"add storage nodes, or loosen the rule; `meridian explain range ID` gives each node's refusal"},
	{"disks-full", Degraded, ofNodes(planner.DiskFull, "little disk is left on %s"),
		"add storage nodes; replicas leave a full disk as soon as another has room"},
	{"nodes-slow", Degraded, ofNodes(planner.Slow, "slow disk or processor on %s"),
		"check the machine; range leaders leave it by themselves, and `meridian drain ID` empties it"},
	{"nodes-flapping", Degraded, ofNodes(planner.Flapping, "repeated silences from %s"),
		"check its network and its log; range leaders stay away until it has been steady for a while"},
	{"ranges-unreported", Degraded, rangesUnreported,
		"this passes within seconds of a failover; if it lasts, check that the storage nodes run and reach the leader"},
	{"ranges-misplaced", Degraded, ofRanges(func(c *Census) int { return c.Progress.Misplaced }, "must move to meet a rule or a drain"),
		"nothing, while `meridian moves` shows progress; `meridian explain` says why, if it does not"},
	{"paused", Degraded, paused,
		"`meridian resume`"},
	{"nodes-in-maintenance", Degraded, ofNodes(planner.InMaintenance, "maintenance holds back repair for %s"),
		"`meridian maintenance end ID` when the work is done"},

	{"clock-skew", Degraded, ofMembers(clockIsOff, "the clock of %s is more than "+maxSkew.String()+" from the leader's"),
		"run NTP or chrony on every member; timestamps stay in order meanwhile"},
	{"certificate-expiring", Degraded, ofMembers(certificateIsOld, "the certificate of %s expires within two weeks"),
		"`meridian cert issue` into the same directory; no restart is needed"},
}

func (o *Overview) warnings(now time.Time) []Warning {
	raised := []Warning{}
	for _, w := range warnings {
		if text := w.check(o, now); text != "" {
			raised = append(raised, Warning{w.code, w.verdict, text, w.remedy})
		}
	}
	return raised
}

func noLeader(o *Overview, _ time.Time) string {
	have, need := o.votes()
	switch {
	case o.Leader != "":
		return ""
	case o.Cluster == 0:
		return fmt.Sprintf("the group has not formed: its first start takes all %d members", len(o.Members))
	case have < need:
		return fmt.Sprintf("there is no majority: it takes %d members, and %d can vote", need, have)
	}
	return "enough members run, but they have elected no leader: an election is under way, or they cannot reach each other"
}

func memberWaiting(o *Overview, _ time.Time) string {
	var waits []string
	for _, m := range o.Members {
		if m.Status != nil && m.Status.Standing != leadership.Current {
			waits = append(waits, fmt.Sprintf("member %s does not vote: %s", m.Name, cmp.Or(m.Status.Waiting, "it is catching up")))
		}
	}
	return strings.Join(waits, "; ")
}

func clockIsOff(m Member, _ time.Time) bool {
	return max(m.SkewMillis, -m.SkewMillis) > maxSkew.Milliseconds()
}

func certificateIsOld(m Member, now time.Time) bool {
	return m.Status != nil && !m.Status.CertificateExpires.IsZero() && m.Status.CertificateExpires.Sub(now) < certificateLead
}

func noCensus(o *Overview, _ time.Time) string {
	if o.censusErr == nil {
		return ""
	}
	return fmt.Sprintf("the leader did not say how the data is: %v", o.censusErr)
}

func writesAhead(o *Overview, _ time.Time) string {
	if o.Census == nil {
		return ""
	}
	return about("node", o.Census.Ahead, "writes on %s have timestamps that are still to come")
}

func rangesShort(o *Overview, _ time.Time) string {
	if o.Census == nil || o.Census.Short == 0 {
		return ""
	}
	text := Count(o.Census.Short, "range") + " short of a replica"
	if left := o.Census.Progress; left.BytesLeft > 0 {
		text += fmt.Sprintf(", with %s to copy", Size(left.BytesLeft))
	}
	return text
}

func rangesUnreported(o *Overview, _ time.Time) string {
	switch c := o.Census; {
	case c == nil || c.Stores == 0:
	case c.Unreported > 0:
		return fmt.Sprintf("no report to this leader yet from %s, so nothing is planned for them", Count(c.Unreported, "range"))
	case c.Gaps > 0:
		return fmt.Sprintf("no range is known for %s of keys", Count(c.Gaps, "span"))
	}
	return ""
}

func paused(o *Overview, _ time.Time) string {
	if o.Census == nil || !o.Census.Paused {
		return ""
	}
	return "planning is paused: nothing is repaired or balanced"
}

func ofMembers(ails func(Member, time.Time) bool, format string) check {
	return func(o *Overview, now time.Time) string {
		var names []string
		for _, m := range o.Members {
			if ails(m, now) {
				names = append(names, m.Name)
			}
		}
		return about("member", names, format)
	}
}

func ofNodes(state planner.Cause, format string) check {
	return func(o *Overview, _ time.Time) string {
		if o.Census == nil {
			return ""
		}
		return about("node", o.Census.Ailing[state], format)
	}
}

func ofRanges(count func(*Census) int, predicate string) check {
	return func(o *Overview, _ time.Time) string {
		if o.Census == nil || count(o.Census) == 0 {
			return ""
		}
		return Count(count(o.Census), "range") + " " + predicate
	}
}

func about[T any](noun string, subjects []T, format string) string {
	if len(subjects) == 0 {
		return ""
	}
	return fmt.Sprintf(format, Naming(noun, subjects))
}
