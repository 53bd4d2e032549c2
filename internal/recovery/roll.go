package recovery

// This file is a recovery's part in the roll, whose rules are in package roll: it finds the newest
// one, judges whether enough keepers have answered, and has them promise.

import (
	"context"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/statement"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/placement/rollpush"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/oracle"
	"github.com/ledgerline/meridian/internal/version"
)

// keptRoll is a roll that a storage node has shown, and that a member has really signed.
type keptRoll struct {
	roll.Roll
	records map[string][]byte
}

// keptRolls returns the true rolls of a cluster, by the address of the node that has each.
//
// The last leader's certificate may have expired during the outage. Its key may then be in anyone's
// hands, so such a roll counts only if nodes of two names show it, or if all nodes have one name.
func (s Survey) keptRolls(cluster uint64) map[string]keptRoll {
	rolls := map[string]keptRoll{}
	expired := map[string][]string{} // It has the addresses that show each such roll.
	for addr, n := range s.Nodes {
		if n == nil || n.Cluster != cluster || n.Kept == nil || n.Kept.Signed == nil {
			continue
		}
		if r, isSound := s.openEvenIfExpired(cluster, *n.Kept); isSound {
			rolls[addr] = keptRoll{r, n.Kept.Records}
			if _, err := pdext.OpenRoll(s.identity, n.Kept.Signed); err != nil {
				text := string(r.Statement())
				expired[text] = append(expired[text], addr)
			}
		}
	}
	for _, addrs := range expired {
		if !s.areBorneOut(cluster, addrs) {
			for _, addr := range addrs {
				delete(rolls, addr)
			}
		}
	}
	return rolls
}

// openEvenIfExpired returns false if a roll has any fault but its signer's expiry.
func (s Survey) openEvenIfExpired(cluster uint64, kept pdext.KeptRoll) (roll.Roll, bool) {
	r, err := pdext.OpenRollEvenIfExpired(s.identity, kept.Signed)
	return r, err == nil && r.Cluster == cluster && !s.revoked.covers(signerOf(kept.Signed)) &&
		r.Digest == roll.DigestOf(kept.Records)
}

// areBorneOut says whether the nodes at these addresses have two names, or the name under which
// every node has answered. A silent node counts as having another name, unless the nodes are known
// to share this one.
func (s Survey) areBorneOut(cluster uint64, addrs []string) bool {
	name := s.Holders[addrs[0]]
	isShared := s.isSharedName(cluster, name)
	isAnother := func(addr string) bool {
		return s.Holders[addr] != name && (s.Nodes[addr] != nil || !isShared)
	}
	return slices.ContainsFunc(addrs, isAnother) ||
		!slices.ContainsFunc(slices.Collect(maps.Keys(s.Nodes)), isAnother)
}

// isSharedName says whether the backup, or each of the members' logs, has all storage nodes under
// this name. The roll cannot show that, since it may be forged.
func (s Survey) isSharedName(cluster uint64, name string) bool {
	isShared := s.SharedInBackup == name
	for _, m := range s.Members {
		if m != nil && m.Log.Base.Cluster == cluster {
			isShared = registry.SharedHolder(m.Log.Last().Records) == name
			if !isShared {
				return false
			}
		}
	}
	return isShared
}

// showsNothingAfter says whether a keeper's roll, whose signer may have expired, is no later than a
// true one of the same generation. The keeper then claims no more than one that has stored no roll.
// An earlier generation's roll is another matter, since it may have revocations that were lost.
func (s Survey) showsNothingAfter(known roll.Roll, kept pdext.KeptRoll) bool {
	r, isSound := s.openEvenIfExpired(known.Cluster, kept)
	return isSound && r.Version.Fence.Generation == known.Version.Fence.Generation &&
		!known.Version.Before(r.Version)
}

// keepRollsUpTo says whether the nodes bear out that a roll of this one's generation was committed,
// although no two may have the same, as when they went down one by one.
func (s Survey) keepRollsUpTo(logged roll.Roll) bool {
	var addrs []string
	for addr, n := range s.Nodes {
		if n != nil && n.Cluster == logged.Cluster && n.Kept != nil &&
			s.showsNothingAfter(logged, *n.Kept) {
			addrs = append(addrs, addr)
		}
	}
	return len(addrs) > 0 && s.areBorneOut(logged.Cluster, addrs)
}

// signerOf returns nil without TLS.
func signerOf(signed []byte) *x509.Certificate {
	parsed, err := statement.Parse(signed)
	if err != nil || len(parsed.Chain) == 0 {
		return nil
	}
	cert, _ := x509.ParseCertificate(parsed.Chain[0])
	return cert
}

func newestOf(rolls map[string]keptRoll) (newest keptRoll) {
	for _, r := range rolls {
		if newest.Version.Before(r.Version) {
			newest = r
		}
	}
	return newest
}

// followRolls asks the members and nodes that only the newest roll names, until no answer brings a
// newer one. Then it shuts out whoever any roll revokes. Only members can sign rolls, so a storage
// node cannot prolong this.
func (s *Survey) followRolls(ctx context.Context, dialer port.Dialer) {
	var followed roll.Version
	for {
		rolls := s.keptRolls(s.cluster)
		newest := newestOf(rolls)
		if !followed.Before(newest.Version) {
			var revoked []trust.Revocation
			for _, r := range rolls {
				revoked = append(revoked, revocation.Among(r.records)...)
			}
			s.learnRevocations(s.cluster, revoked)
			return
		}
		followed = newest.Version
		unasked := slices.DeleteFunc(newest.Members.Addrs(), func(addr string) bool {
			_, asked := s.Members[addr]
			return asked
		})
		members, certs := askMembers(ctx, dialer, unasked, s.Members)
		maps.Copy(s.Members, members)
		maps.Copy(s.memberCerts, certs)
		s.askNodes(ctx, dialer, registry.NodeAddrs(newest.records), 0)
	}
}

// These say why a keeper's answer does not count.
const (
	whyUnsigned = "its roll is not signed by a member that is still trusted; if the authority " +
		"has been changed, put the old one back into ca.crt until the group serves; if the " +
		"signer has expired, start a node of another name that has the same roll, or else name " +
		"this one's address in --ignore-store"
	whyOld        = "its disk was put back; give it its newest disk, or stop it"
	whyUnwritable = "it cannot write (%.200q); make room on its disk or repair that, or stop it"
)

// rollCall is what the keepers' answers amount to.
type rollCall struct {
	// newest is zero if the cluster keeps no roll.
	newest roll.Roll
	roll.Verdict
	// switchedOff are the silent keepers that the operator has named, or has had ignored.
	switchedOff []uint64
	// mayLackRebuild says that the silent keepers could be the only survivors of a rebuild. That
	// they are switched off does not rule that out. Only giving up their disks does.
	mayLackRebuild bool
	// witnesses are the silent keepers whose disks have not been given up.
	witnesses []uint64
	// unread are the witnesses and the ignored keepers. A leader will read their rolls.
	unread []uint64
	// needsNames says that the silent keepers could be the only ones that have a later roll: the
	// others may have old disks, or a removal or an earlier recovery may have excused them.
	needsNames bool
	// mayBeBypassed says that a group may have served which this roll does not bind.
	mayBeBypassed bool
	// isDisputed says that a node has told a restore of a generation which this roll does not bind.
	// One certificate's word may not move time, but it can have the operator asked for more.
	isDisputed bool
	// unbelieved says, for each keeper that has answered in vain, why that was and what to do.
	unbelieved map[uint64]string
	// unpromised are the addresses of keepers that have answered, but have yet to promise.
	unpromised []string
	// runsOutIn is how much longer the old group may hand out timestamps.
	runsOutIn time.Duration
	// age is a time that has passed since the newest roll was published, by no wall clock.
	age time.Duration
}

func (c rollCall) hasRoll() bool { return c.newest.Version != roll.Version{} }

// missesNoRoll says that no later roll was settled, and that no group went on without one. Naming a
// keeper cannot make that true, since it says nothing of what is on that keeper's disk.
func (c rollCall) missesNoRoll() bool { return c.IsConclusive && !c.needsNames && !c.mayBeBypassed }

// mayBoundTime says that the horizon bounds time, unless a keeper that has answered lacks a roll
// that the silent ones have.
func (c rollCall) mayBoundTime() bool { return c.IsConclusive && !c.newest.FloorWasGuessed }

// boundsTime says that no timestamp of any generation is above the horizon.
func (c rollCall) boundsTime() bool { return c.mayBoundTime() && c.missesNoRoll() }

// callRoll brings the state up to date by the newest roll, and judges the keepers' answers.
func (s Survey) callRoll(p *Plan, state *leadership.State) (c rollCall, err error) {
	source := *state
	rolls := s.keptRolls(state.Cluster)
	ledger, _ := roll.LedgerIn(state.Records)
	c.newest = ledger.Latest
	kept := newestOf(rolls)
	if c.hasRoll() && c.newest.Version.Before(kept.Version) {
		c.newest = kept.Roll
	}
	if kept.Version != (roll.Version{}) && isBeyond(kept.Roll, *state) {
		c.newest = kept.Roll
		p.noteLostDecisions(source, kept.Roll)
		for _, entry := range slices.Sorted(slices.Values(revocation.Among(kept.records))) {
			if state.Records[revocation.RecordPrefix+string(entry)] == nil {
				p.Revoked = append(p.Revoked, entry)
			}
		}
		state.FormatLevel = max(state.FormatLevel, roll.FormatLevel)
		state.Records, err = placement.WithRolled(state.Records, kept.records)
		if err != nil {
			return c, err
		}
		state.Records, err = placement.WithSafePoint(state.Records, kept.SafePoint)
		if err != nil {
			return c, err
		}
	}
	isAnyKept := len(rolls) > 0 || s.keepRollsUpTo(c.newest)
	var answered, sound []uint64
	var ages []time.Duration
	c.unbelieved = map[uint64]string{}
	counted := c.newest.Counted()
	for _, addr := range slices.Sorted(maps.Keys(s.Nodes)) {
		n := s.Nodes[addr]
		if n == nil || n.Cluster != state.Cluster || !slices.Contains(counted, n.Node) {
			continue
		}
		var kept pdext.KeptRoll
		if n.Kept != nil {
			kept = *n.Kept
		}
		r, isTrue := rolls[addr]
		if !isTrue && isAnyKept && s.showsNothingAfter(c.newest, kept) {
			kept.Signed = nil
		}
		isImpostor := !s.isNodeOf(*state, addr)
		if isImpostor || (kept.Signed != nil && !isTrue) {
			if !isImpostor {
				c.unbelieved[n.Node] = whyUnsigned + s.ifItLies(addr)
			}
			continue
		}
		// A keeper that can store no promise counts as silent. Otherwise the members would end the
		// old generation for a new one that could never begin.
		hasPromised := s.promised != 0 && kept.Promised >= s.promised
		if n.WriteFailure != "" && !hasPromised {
			c.unbelieved[n.Node] = fmt.Sprintf(whyUnwritable, n.WriteFailure) + s.ifItLies(addr)
			continue
		}
		answered = append(answered, n.Node)
		if !kept.HasOldDisk {
			sound = append(sound, n.Node)
		} else {
			c.unbelieved[n.Node] = whyOld
		}
		if kept.Promised < s.promised {
			c.unpromised = append(c.unpromised, addr)
		}
		if !isTrue {
			r.Roll = c.newest // It has stored none, so it cannot say that any time has passed.
			kept.Age = 0
		}
		c.runsOutIn = max(c.runsOutIn, r.RunsOutIn(kept.Age))
		if r.Version == c.newest.Version {
			ages = append(ages, max(kept.Age, 0))
			c.age = slices.Min(ages)
		}
	}
	// A few old disks are allowed for, but not so many that are known to be old as hide a roll.
	if !c.newest.Judge(sound, nil).IsConclusive {
		answered = sound
	}
	if len(answered) == 0 {
		c.runsOutIn = c.newest.RunsOutIn(0)
	}
	var givenUp []uint64
	for _, id := range counted {
		addr, holder := placement.RolledNode(state.Records, id)
		isIgnored := slices.Contains(s.Ignored, addr) || slices.Contains(s.Ignored, holder)
		if !slices.Contains(answered, id) && (isIgnored || s.namesNode(id)) {
			c.switchedOff = append(c.switchedOff, id)
		}
		if isIgnored || s.givesUpDisk(id) {
			givenUp = append(givenUp, id)
		} else if !slices.Contains(answered, id) {
			c.witnesses = append(c.witnesses, id)
		}
		if !slices.Contains(answered, id) && !s.givesUpDisk(id) {
			c.unread = append(c.unread, id)
		}
	}
	c.mayLackRebuild = len(c.newest.Judge(answered, givenUp).Missing) > 0
	c.needsNames = len(c.newest.Judge(answered, nil).Missing) > 0
	c.Verdict = c.newest.Judge(answered, c.switchedOff)
	// A first roll that only a log shows may never have been committed, and then bound nobody.
	c.IsConclusive = c.IsConclusive && isAnyKept
	c.IsConclusive = c.IsConclusive && !s.isAbandoned(c.newest, source)
	c.mayBeBypassed = s.mayBeBypassed(source, *state, counted)
	c.isDisputed = s.isRestore && len(s.witnessesAfter(lastBound(c.newest, source), source)) > 0
	return c, nil
}

// mayBeBypassed says whether a group may have gone on out of the keepers' sight. An earlier restore
// of a backup that has no roll may have begun one, and never reached them. And a keeper may know of
// its removal although the newest roll does not, so the group has done without that roll since.
func (s Survey) mayBeBypassed(source, rolled leadership.State, keepers []uint64) bool {
	for addr, n := range s.Nodes {
		isKeeper := s.isNodeOf(rolled, addr) && slices.Contains(keepers, n.Node)
		if isKeeper && n.IsRemoved && !registry.IsGivenUp(rolled.Records, rangemap.NodeID(n.Node)) {
			return true
		}
	}
	_, hasRoll := roll.LedgerIn(source.Records)
	return s.isRestore && !hasRoll
}

// noteLostDecisions tells the operator if a later roll shows that the plan does lose something.
func (p *Plan) noteLostDecisions(source leadership.State, later roll.Roll) {
	contents, err := new(placement.RollReader).Read(source)
	if err == nil && later.Decisions != "" && later.Decisions != contents.Decisions {
		p.caveat("The storage nodes know that the group confirmed changes which %s lacks. If a "+
			"later backup or another member's disk is left, use that.", p.Source)
	}
}

// isNodeOf says whether a node of the state's cluster has answered at an address, and under the
// certificate that the state knows it by.
func (s Survey) isNodeOf(state leadership.State, addr string) bool {
	n := s.Nodes[addr]
	if n == nil || n.Cluster != state.Cluster {
		return false
	}
	_, holder := placement.RolledNode(state.Records, n.Node)
	return holder == "" || s.Holders[addr] == "" || s.Holders[addr] == holder
}

// isAbandoned says whether a later generation than a roll's may have served without renewing it.
// One does if it began from a backup without a roll, and heard no keeper. The roll then bounds
// nothing. Such a generation shows in the recovery's source, or in the fences that nodes have
// obeyed. One certificate among several is not believed, since a thief could then move time.
func (s Survey) isAbandoned(r roll.Roll, source leadership.State) bool {
	holders := map[string]bool{}
	for addr, n := range s.Nodes {
		if n != nil && n.Cluster == source.Cluster {
			holders[s.Holders[addr]] = true
		}
	}
	bound := lastBound(r, source)
	witnesses := s.witnessesAfter(bound, source)
	return source.Generation > bound || len(witnesses) > 1 ||
		(len(witnesses) == 1 && len(holders) == 1)
}

// lastBound is the latest generation that is known to need a roll's keepers.
func lastBound(r roll.Roll, source leadership.State) uint64 {
	if _, hasRoll := roll.LedgerIn(source.Records); hasRoll {
		return max(r.Version.Fence.Generation, source.Generation)
	}
	return r.Version.Fence.Generation
}

// witnessesAfter returns the names under which the source's nodes tell of a later generation.
func (s Survey) witnessesAfter(generation uint64, source leadership.State) map[string]bool {
	witnesses := map[string]bool{}
	for addr, n := range s.Nodes {
		if n != nil && n.Cluster == source.Cluster && n.Fence.Generation > generation {
			witnesses[s.Holders[addr]] = true
		}
	}
	return witnesses
}

// isBeyond says whether a roll was published after the last entry of a log.
func isBeyond(r roll.Roll, state leadership.State) bool {
	if r.Version.Fence.Generation != state.Generation {
		return r.Version.Fence.Generation > state.Generation
	}
	return hasLost(state, r) || !r.Position.Before(state.Position())
}

// hasLost says whether a log was put back to before a roll, and may have grown past it since.
func hasLost(state leadership.State, r roll.Roll) bool {
	ledger, _ := roll.LedgerIn(state.Records)
	_, isUnproven := leadership.UnprovenIn(state.Records)
	return isUnproven && ledger.Latest.Version.Before(r.Version)
}

// weigh adds the horizon to the evidence. If that bounds time, it takes the timestamps out of the
// nodes' answers: none that is true can be higher, and a thief may have planted others.
func (c rollCall) weigh(e *evidence, nodes map[string]*pdext.RecoveryInfo) {
	e.generation = max(e.generation, c.newest.Version.Fence.Generation)
	e.id = max(e.id, c.newest.HorizonID)
	if !c.boundsTime() {
		return
	}
	for addr, n := range nodes {
		if n != nil {
			withoutWrites := *n
			withoutWrites.Timestamp = 0
			nodes[addr] = &withoutWrites
		}
	}
}

// leastClockMillis is the time from which the usual lead of a ceiling passes the horizon. A
// generation that began any further ahead would use up the margin of the next (see guessWait).
func (c rollCall) leastClockMillis() int64 {
	return c.newest.HorizonMillis + 1 - oracle.WindowMillis
}

// wait is how long the new generation must wait for the horizon. If the old group has surely
// stopped, that only keeps the new one's clock from beginning ahead of the wall clocks.
func (c rollCall) wait(oldGroupMayRun bool, wallMillis int64) time.Duration {
	if !c.hasRoll() {
		return 0
	}
	nowMillis := max(wallMillis, c.newest.ClockMillis+c.age.Milliseconds())
	wait := time.Duration(max(c.leastClockMillis()-nowMillis, 0)) * time.Millisecond
	if oldGroupMayRun {
		return max(wait, c.runsOutIn)
	}
	return wait
}

// knowsEveryRebuild says whether the roll can take the place of witnesses. It cannot if a node that
// has answered took part in a rebuild which it lacks, or if one that is silent may have.
func (s Survey) knowsEveryRebuild(c rollCall, state leadership.State) bool {
	for _, n := range s.Nodes {
		isOurs := n != nil && n.Cluster == state.Cluster
		if isOurs && !placement.KnowsRebuild(state.Records, c.newest, n.Muster.Ballot()) {
			return false
		}
	}
	return c.hasRoll() && !c.newest.AwaitsWitnesses && !c.mayLackRebuild
}

// keepRoll has the new generation go on from the roll, and tells it what is known of rebuilds.
func (s Survey) keepRoll(p *Plan, c rollCall) error {
	if s.knowsEveryRebuild(c, p.State) {
		p.State.Records = placement.WithoutWitnesses(p.State.Records, p.Generation, c.newest)
	} else {
		if err := s.keepBans(p); err != nil {
			return err
		}
		s.keepMusters(p)
		c.newest.SinceID = p.ID // Earlier rebuilds are now left to the witnesses.
		c.newest.AwaitsWitnesses = true
	}
	if c.mayLackRebuild {
		records, err := registry.WithCommonWitnesses(p.State.Records, c.witnesses)
		if err != nil {
			return err
		}
		p.State.Records = records
	}
	if c.hasRoll() {
		// A floor above the writes of every node makes up for an earlier guess. A floor that had
		// the clocks and most keepers behind it leaves no mark, or one dead keeper would make
		// later recoveries, even unattended ones, depend on the clocks.
		hasHeardAll := c.IsConclusive && s.hasHeardEveryNode(p.State)
		c.newest.FloorWasGuessed = !c.mayBoundTime() && !hasHeardAll
		p.State.Records = roll.Inherit(p.State, c.newest, c.switchedOff)
		p.State.Records = roll.WithUnread(p.State.Records, c.newest, c.unread)
	}
	if c.mayLackRebuild {
		p.caveat("The storage nodes %s may be the only ones that know of a later `meridian range "+
			"recover`, so all ranges will wait until they are back or removed. If their disks "+
			"are gone for good, name them in --disk-lost.", list(texts(c.witnesses)))
	} else if len(c.switchedOff) > 0 {
		p.caveat("The storage nodes %s are taken to be switched off. If only they know of a later "+
			"`meridian range recover`, what was written to its keys since is lost, and they are "+
			"refused if they return.", list(texts(c.switchedOff)))
	}
	// A node never goes back to an earlier level, so the members must catch up with it.
	for _, n := range s.Nodes {
		if n != nil && n.Cluster == p.Cluster && n.FormatLevel > p.State.ActiveFormatLevel() {
			p.State.FormatLevel = min(n.FormatLevel, version.MaxFormatLevel)
		}
	}
	return nil
}

func (s Survey) hasHeardEveryNode(state leadership.State) bool {
	return !slices.ContainsFunc(registry.NodeAddrs(state.Records), func(addr string) bool {
		n := s.Nodes[addr]
		return n == nil || n.Cluster != state.Cluster
	})
}

func texts(ids []uint64) (all []string) {
	for _, id := range ids {
		all = append(all, fmt.Sprint(id))
	}
	return all
}

// callOnKeepers asks the storage nodes that have answered to promise a plan's generation, if the
// cluster keeps a roll. Any of them may be a keeper by now. A later survey shows who has promised.
// It returns why calls have failed, by address.
func (s Survey) callOnKeepers(ctx context.Context, dialer port.Dialer, p Plan) map[string]error {
	if !p.HasRoll {
		return nil
	}
	dialer.Expect = []trust.Role{trust.Store}
	transport := dialer.HTTP()
	transport.DisableKeepAlives = true
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	failures := map[string]error{}
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAsks)
	for addr, n := range s.Nodes {
		if n == nil || n.Cluster != p.Cluster {
			continue
		}
		if n.Kept != nil && n.Kept.Promised >= p.Generation {
			continue
		}
		promise := pdext.Promise{Generation: p.Generation}
		promise.Addressee = pdext.Addressee{Cluster: p.Cluster, Node: n.Node}
		calls.Go(func() error {
			_, err := rollpush.Put(ctx, transport, addr+pdext.PromisePath, "", promise)
			mu.Lock()
			defer mu.Unlock()
			failures[addr] = err
			return nil
		})
	}
	_ = calls.Wait() // None of the calls returns an error.
	return failures
}
