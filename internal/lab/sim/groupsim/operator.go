package groupsim

import (
	"errors"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/recovery"
)

// This file stands in for `meridian recover` in package admin, and for `meridian restore`. The
// decisions are those of the shipped package recovery, and rest only on the survey's answers.

const (
	promiseTimeout   = 15 * time.Second
	promisePollEvery = 50 * time.Millisecond
)

// newSurvey has three storage nodes that were never written to. They know the last leader's fence
// and their wall clocks, and so give the lowest floors that a plan can have.
func (w *World) newSurvey() recovery.Survey {
	survey := recovery.Survey{
		Members: map[string]*leadership.RecoveryInfo{},
		Nodes:   map[string]*pdext.RecoveryInfo{},
		Nonce:   w.random.Uint64(),
	}
	for _, addr := range []string{"x:1", "y:1", "z:1"} {
		survey.Nodes[addr] = &pdext.RecoveryInfo{
			Cluster:    w.checker.cluster,
			Fence:      w.checker.newest,
			WallMillis: beginMillis + (w.now + w.nodesWallOffset).Milliseconds(),
		}
	}
	return survey
}

// survey asks each member at a moment of its own, as the real one does. It skips those that gave no
// earlier answer. It ends without a result if the asking process does.
func (w *World) survey(asker *Member, earlier recovery.Survey, then func(recovery.Survey)) {
	survey := w.newSurvey()
	survey.Orders = earlier.Orders
	span := 4*w.Latency + w.upTo(10*time.Millisecond)
	w.askKeepers(asker, &survey, span)
	for _, m := range w.Members {
		addr := m.listed().Addr
		if addr == asker.listed().Addr {
			m = asker // A second machine of a member finds itself at that address.
		}
		survey.Members[addr] = nil
		if earlier.Members != nil && earlier.Members[addr] == nil {
			continue
		}
		asker.after(w.upTo(span), func() {
			if w.cuts[[2]*host{&asker.host, &m.host}] || w.cuts[[2]*host{&m.host, &asker.host}] {
				return
			}
			m.Do(func(n *leadership.Node, t leadership.Time) {
				survey.Members[addr] = new(n.RecoveryInfo(t))
			})
		})
	}
	asker.after(span+2*time.Millisecond, func() { then(survey) })
}

// watchMillis is the time that an operator states. It is the true time, or that of the last
// timestamp if that was so far ahead that they would know, as the command asks.
func (w *World) watchMillis() int64 {
	millis := beginMillis + w.now.Milliseconds()
	if lastMillis := w.checker.highest.Millis(); lastMillis > millis+leadership.FloorMarginMillis {
		millis = lastMillis
	}
	return millis - w.watchLag.Milliseconds()
}

// planNaming makes a plan as an operator who names every silent machine that it asks about, and
// tells the time. They give up the members' disks if asked, but no keeper's.
func (w *World) planNaming(
	survey *recovery.Survey, plan func(recovery.Survey) (recovery.Plan, error),
) (recovery.Plan, error) {
	p, err := plan(*survey)
	if missing, ok := errors.AsType[*recovery.MissingFactsError](err); ok {
		survey.SwitchedOff = missing.SwitchedOff
		survey.MembersLost = missing.MembersLost
		if missing.NeedsTime {
			survey.OffByMillis = w.watchMillis()
		}
		return plan(*survey)
	}
	return p, err
}

// recoveryRun is one run of `meridian recover`.
type recoveryRun struct {
	asked *Member
	// namesNobody stands for an operator who cannot tell which machines are switched off.
	namesNobody bool
	// misnames stands for one who names the silent members without making sure, if nothing else is
	// asked. The roll alone must then stop an old majority that is only cut off.
	misnames bool
	// diskLost are the keepers that the operator gives up.
	diskLost []*keeper
	// unattended is a recovery that the member runs by itself.
	unattended bool
	// onPromise, if set, is called when the asked member has promised the plan's generation.
	onPromise func(recovery.Survey, recovery.Plan)
	// onWait, if set, is called when the final plan's wait begins.
	onWait func(time.Duration)
	// onEnd, if set, is called with the outcome, unless the asked member's process ends first.
	onEnd func(error)
}

func (r recoveryRun) begin() {
	w := r.asked.world
	w.tracef("recover at %s", r.asked.name)
	orders := recovery.Orders{Unattended: r.unattended, DiskLost: idsOf(r.diskLost)}
	w.survey(r.asked, recovery.Survey{Orders: orders}, r.promise)
}

func idsOf(keepers []*keeper) (ids []rangemap.NodeID) {
	for _, k := range keepers {
		ids = append(ids, rangemap.NodeID(k.id))
	}
	return ids
}

func (r recoveryRun) promise(survey recovery.Survey) {
	self := r.asked.listed()
	plan, err := survey.Recovery()
	missing, isAsked := errors.AsType[*recovery.MissingFactsError](err)
	mayName := !r.namesNobody && !r.unattended
	if isAsked && mayName && !(r.misnames && missing.NeedsTime) {
		plan, err = r.asked.world.planNaming(&survey, recovery.Survey.Recovery)
	}
	listed, _ := plan.State.Members.Find(self.ID())
	if err == nil && (survey.Members[self.Addr] == nil || listed.Addr != self.Addr) {
		err = errors.New("the asked member is not one of the group")
	}
	if err != nil {
		r.end(err)
		return
	}
	surveyed := survey.Members[self.Addr].Status.Generation
	r.asked.Do(func(n *leadership.Node, t leadership.Time) {
		if survey.IsStranded(self.Addr) {
			n.Resign(t)
		}
		err = n.Promise(t, plan.Cluster, surveyed, plan.Generation, survey.Survivors(plan.Cluster))
	})
	if err != nil {
		r.end(err)
		return
	}
	w := r.asked.world
	w.tracef("%s promises generation %d", r.asked.name, plan.Generation)
	if r.onPromise != nil {
		r.onPromise(survey, plan)
	}
	r.awaitPromises(survey, plan, w.now+promiseTimeout)
}

func (r recoveryRun) awaitPromises(survey recovery.Survey, first recovery.Plan, end time.Duration) {
	w := r.asked.world
	w.callOnKeepers(r.asked, first)
	w.survey(r.asked, survey, func(again recovery.Survey) {
		plan, err := again.Promised(survey, first.Cluster, first.Generation)
		if errors.Is(err, recovery.ErrNotPromised) && w.now < end {
			r.asked.after(promisePollEvery, func() { r.awaitPromises(survey, first, end) })
			return
		}
		if err != nil {
			r.end(err)
			return
		}
		restsOnNoName := r.misnames || len(survey.SwitchedOff) == 0
		w.checker.beganByRoll[plan.Generation] = plan.IsBounded && restsOnNoName
		w.waitEnds = max(w.waitEnds, w.now+plan.Wait)
		r.asked.after(plan.Wait, func() { r.start(plan) })
		if r.onWait != nil {
			r.onWait(plan.Wait)
		}
	})
}

// outwait runs until no plan's wait is under way, and returns how long that took.
func (w *World) outwait() time.Duration {
	began := w.now
	for w.now < w.waitEnds {
		w.Run(w.waitEnds - w.now)
	}
	return w.now - began
}

// runBesidesWaits is Run, but does not count the time that plans wait.
func (w *World) runBesidesWaits(span time.Duration) {
	for end := w.now + span; w.now < end; end += w.outwait() {
		w.RunUntil(end-w.now, func() bool { return w.now < w.waitEnds })
	}
}

func (r recoveryRun) start(plan recovery.Plan) {
	var err error
	r.asked.Do(func(n *leadership.Node, t leadership.Time) {
		err = n.Recover(t, plan.State, plan.Term)
	})
	r.end(err)
}

func (r recoveryRun) end(err error) {
	r.asked.world.tracef("recover at %s ends: %v", r.asked.name, err)
	if r.onEnd != nil {
		r.onEnd(err)
	}
}

// restore writes a backup to a stopped member's disk, while no member of the cluster runs. The
// caller must outwait the plan before it starts the member.
func (w *World) restore(m *Member, backup leadership.State) {
	survey := w.newSurvey()
	plan, err := w.planNaming(&survey, func(s recovery.Survey) (recovery.Plan, error) {
		return s.Restoration(backup, m.peers, m.time().WallMillis)
	})
	if err != nil {
		w.violatef("restore on %s is refused: %v", m.name, err)
		return
	}
	w.tracef("restore generation %d on %s", plan.Generation, m.name)
	w.waitEnds = max(w.waitEnds, w.now+plan.Wait)
	m.PutBackDisk(leadership.Founding(plan.State))
}
