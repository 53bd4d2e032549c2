package groupsim

import "slices"

// harmOf returns a pattern for the failure that the lack of a safeguard causes, or "".
func harmOf(safeguard string) string {
	for harm, names := range harms {
		if slices.Contains(names, safeguard) {
			return harm
		}
	}
	return ""
}

var harms = map[string][]string{
	`P\d: `: {
		"ceiling-does-not-creep", "pause-cancels-a-rollback", "floor-leaves-pauses-out",
		"forgotten-terms", "overrule-by-old-answers", "steer-in-a-dispute", "support-a-slow-leader",
		"removed-member-overlooked", "restart-hides-terms",
		"copy-regroups-alone", "founder-regroups-alone", "third-not-asked",
		"floor-by-the-own-clock", "support-for-ever",
		"leaders-future-overlooked", "leaders-clock-not-kept", "leader-supports-for-ever",
		"lacking-vote-leaves-no-list", "nap-hides-a-rollback", "paused-leader-grants",
		"restart-does-not-abstain", "no-era-for-a-floor", "holders-clock-not-kept",
		"promise-below-the-time", "time-passes-the-limit",
		"terms-confirmed-by-ballots", "support-outlasts-solitude", "uncounted-leader-grants",
		"old-answers-support-a-leader", "late-heartbeat-renews-support",
		"late-message-vouches", "old-echo-renews-a-contact", "prompt-check-has-slack",
		"time-before-the-log", "voters-past-overlooked",
		"absent-voter-counts", "absent-voter-elects", "return-not-noted",
		"support-from-the-start", "late-poll-overlooked", "forked-voter-commits",
		"applied-entries-overlooked", "steer-by-a-doubted-clock",
		"confirm-by-the-old-list", "empty-need-not-promise", "few-voters-regroup",
		"floor-by-a-paused-clock", "id-floor-adds-up", "keep-old-evidence",
		"no-floor-if-time-was-kept", "not-highest-term", "promise-not-durable",
		"promise-not-stored", "promises-not-awaited", "promotion-carried-over",
		"propose-behind-a-change", "recovery-leaves-no-list", "same-generation-twice",
		"term-before-regrouping", "term-not-awaited", "term-not-stored",
		"vote-despite-outgrown-peers",
	},
	"no answer within": {
		"no-last-chance", "resigning-unverifies", "stopped-is-demoted",
		"dispute-with-an-old-leader", "removal-shown-early", "time-not-taken",
		"alive-by-an-old-list", "commit-does-not-count",
		"elect-by-the-best-log", "elect-with-a-shorter-log", "regroup-only-with-an-idle-disk",
		"removal-confirmed-early", "removed-never-asks", "rival-proposers-wait",
	},
	"a frontend answers": {
		"lone-voter-regroups", "lost-majority-regroups", "marker-from-before-the-id",
		"only-committed-voters", "participants-not-asked",
	},
	"did not come back by itself": {
		"founding-not-copied", "never-resign", "never-superseded", "superseded-by-the-past",
	},
	"has taken in the new level": {
		"adopt-a-newer-log", "start-on-a-newer-log", "store-a-newer-entry",
	},
	"from the true time": {
		"believe-a-jump", "only-voter-does-not-listen", "successor-believes-a-jump",
		"believe-one-fast-clock", "successor-forgets-a-pause",
	},
	"not all vote in generation": {
		"evidence-before-disk", "rival-founding-founded",
	},
	"peer lists disagree": {
		"learners-not-asked", "peers-not-asked", "regroup-without-records",
	},
	"served: true": {
		"no-floor-from-the-time", "start-at-the-logs-ceiling",
	},
	"the group commits nothing": {
		"demote-beside-a-full-disk", "remove-without-a-probe",
	},
	"still without its vote": {
		"abandoned-is-a-crash", "wait-for-a-pause",
	},
	"no answer within|needless election": {
		"nobody-is-overruled",
	},
	"tells a time that has passed": {
		"support-outlasts-a-pause", "paused-leader-supports", "paused-leader-is-followed",
		"old-walls-deny-a-pause", "late-time-is-followed",
	},
	"is prolonged: true": {
		"prolonged-for-ever", "prolonged-at-any-time", "prolonged-by-any-voter",
		"prolonged-in-any-ballot",
	},
	"is prolonged: false":       {"support-not-prolonged"},
	"has not stored the growth": {"fifth-vote-at-once"},
	"they go on at":             {"no-floor-for-ids"},
	"tocommit":                  {"lost-entries-overlooked"},
	"has kept its voter ID":     {"own-future-overlooked"},
	"say what is wrong": {
		"lists-always-compared", "lists-never-compared",
	},
	"finalizing should be refused": {
		"finalize-without-learners", "finalize-without-the-silent",
	},
	`P\d: |did not recover`:          {"no-era-for-new-voters"},
	"holds the lease in the reserve": {"follower-uses-the-reserve"},
	"may pass the leader's bound":    {"bound-by-the-applied-ceiling"},
	"has moved on the word":          {"promise-to-the-absent", "absent-voter-commits"},
	"its clock has raced":            {"any-contact-vouches"},
	"floors were taken: false": {
		"silence-raises-no-doubt", "shift-raises-no-doubt", "solitude-is-no-nap",
		"restart-hides-solitude",
	},
	"is not in doubt":                    {"restart-raises-no-doubt", "held-words-overlooked"},
	"accepts while a restart":            {"accept-before-resigning"},
	"it accepted a second":               {"accept-twice"},
	"admits a voter before":              {"admit-while-returning"},
	"no timestamp for 5 minutes":         {"alive-by-the-last-list"},
	"it obeyed":                          {"any-incarnation"},
	"entries behind":                     {"compact-under-a-transfer"},
	"the original lost its vote":         {"copy-takes-the-place"},
	"it has 3 voters":                    {"demote-in-five"},
	"a founding has begun":               {"found-without-the-others"},
	"that never sent them":               {"keep-held-replies"},
	"the disk is stale":                  {"marker-two-behind"},
	"not all have accepted":              {"not-unanimous"},
	"proposes before it has applied":     {"open-before-applied"},
	"adopted the earlier state":          {"outdated-admission"},
	"has not caught up":                  {"overtaken-is-dropped"},
	"what it cannot read":                {"pieces-for-an-old-release"},
	"went back on its promise":           {"promise-after-another"},
	"began the earlier generation":       {"recover-when-overtaken"},
	"though the disk of c is full":       {"remove-beside-a-full-disk"},
	"bytes were sent for an entry":       {"repeat-large-entries"},
	"still leads a group of its own":     {"rival-leads-on"},
	"in one message":                     {"states-always-whole"},
	"a term that its disk does not have": {"vote-before-disk"},
	"they have recovered":                {"count-only-voters"},
	"a running member has no vote":       {"no-detour-for-an-election"},
	"a member is demoted":                {"blame-the-disk-for-a-pause", "demote-on-one-word"},
	"a stays at entry":                   {"fork-overlooked", "longer-fork-overlooked"},
	"on the word of a deposed leader":    {"deposed-leader-judges"},
	"handing over, changing members":     {"probe-for-ever"},
	"full: true, listed: true":           {"remove-the-absent-beside-a-full-disk"},
}
