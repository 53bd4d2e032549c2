package reports

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reportqueue"
)

// These periods are those of a real storage node.
const (
	heartbeatInterval   = 500 * time.Millisecond
	callTimeout         = 2 * time.Second
	retryReportInterval = 2 * time.Second
	resendListsInterval = 10 * time.Second
	// listInterval is how often the nodes are listed while a peer is silent.
	listInterval = 5 * time.Second
	// At the end of each loadWindow a node reports the ranges whose load has changed, and a share
	// of the others. Those take turns over 30 minutes, or over one minute in plain reports.
	loadWindow          = 5 * time.Second
	refreshWindows      = 360
	plainRefreshWindows = 12
	// busyRanges is how many of a node's ranges have a new load to report in every window.
	busyRanges = 32
)

// session is a node's traffic with one leader.
type session struct {
	*node
	pd     pdpb.PDClient
	header *pdpb.RequestHeader

	sendMu sync.Mutex
	stream pdpb.PD_RegionHeartbeatClient
	// differing carries the answer to a digest, and reportAgain the demand to report every range.
	differing   chan rangemap.BucketSet
	reportAgain chan struct{}
	// backlog belongs to keepReporting, which takes the latest receipt from receipts.
	backlog  *reportqueue.Queue[int]
	receipts chan uint64
	// lastPack is the serial number of the latest pack from the backlog.
	lastPack uint64

	// rejected holds the ranges whose reports are to be sent again.
	rejectedMu sync.Mutex
	rejected   map[int]bool

	// served lists the ranges that the node led in servedEra. The leader was sent that list at
	// listsSentAt, and knows it by listsDigest. Only heartbeat uses these.
	served      []uint64
	servedEra   era
	listsDigest uint64
	listsSentAt time.Time
}

func (n *node) reportTo(ctx context.Context, leader leaderConn) (err error) {
	s := &session{
		node: n, pd: leader.pd, header: n.header(), rejected: map[int]bool{},
		differing: make(chan rangemap.BucketSet, 1), reportAgain: make(chan struct{}, 1),
		backlog: reportqueue.New[int](), receipts: make(chan uint64, 1),
	}
	fence := leader.fence
	// A leader takes no report from a new node before its first heartbeat.
	if fence == (leadership.Fence{}) || n.digest == nil {
		fence, err = s.heartbeat(ctx)
		if err != nil {
			return err
		}
	}
	if fence != (leadership.Fence{}) {
		protocol.SetKnownFence(s.header, fence)
		n.packed.Store(!n.config.Plain)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	s.stream, err = leader.pd.RegionHeartbeat(ctx)
	if err != nil {
		return err
	}
	tasks.Go(s.receive)
	tasks.Go(func() error {
		// A leader understands digests only if its answer to GetMembers carried a fence. PD's does
		// not.
		takesDigests := leader.fence != leadership.Fence{} && !n.config.Plain
		return s.keepReporting(ctx, takesDigests)
	})
	tasks.Go(func() error { return s.keepBeating(ctx, leader) })
	if n.process != nil {
		tasks.Go(func() error { return every(ctx, pdext.OracleInterval, s.readOracle) })
		tasks.Go(func() error { return every(ctx, listInterval, s.listNodesIfPeerIsSilent) })
	}
	return tasks.Wait()
}

// every makes a call once in each interval until ctx ends. Real nodes started at different times,
// so the first call comes at a random point.
func every(ctx context.Context, interval time.Duration, call func(context.Context)) error {
	for pause := rand.N(interval); machine.Sleep(ctx, pause); pause = interval {
		calling, cancel := context.WithTimeout(ctx, callTimeout)
		call(calling)
		cancel()
	}
	return ctx.Err()
}

func (s *session) readOracle(ctx context.Context) {
	stream, err := s.pd.Tso(ctx)
	if err == nil && stream.Send(&pdpb.TsoRequest{Header: s.node.header(), Count: 1}) == nil {
		_, _ = stream.Recv()
	}
}

func (s *session) listNodesIfPeerIsSilent(ctx context.Context) {
	if !s.era().isDead(doomedZone) {
		return
	}
	if answer, err := s.pd.GetAllStores(ctx, s.listed.Request(s.node.header())); err == nil {
		s.listed = s.listed.With(answer)
	}
}

// keepBeating ends the session when a heartbeat fails, unless the same member still leads. A leader
// that is merely busy keeps its session.
func (s *session) keepBeating(ctx context.Context, leader leaderConn) error {
	for pause := rand.N(heartbeatInterval); ctx.Err() == nil; pause = heartbeatInterval {
		if _, err := s.heartbeat(ctx); err != nil {
			found, lost := s.members.findLeader(ctx, s.config.Addrs)
			if lost != nil || found.fence != leader.fence || found.fence == (leadership.Fence{}) {
				return err
			}
		}
		machine.Sleep(ctx, pause)
	}
	return ctx.Err()
}

// heartbeat sends the node's heartbeat, and returns the leader's fence, which is zero for PD.
func (s *session) heartbeat(ctx context.Context) (leadership.Fence, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	held := uint64(s.Ranges * s.replicas() / s.Stores)
	used := held * rangeBytes
	figures := protocol.Figures{Stats: &pdpb.StoreStats{
		StoreId: s.id(), Capacity: 2 * used, Available: used, UsedSize: used,
		RegionCount: uint32(held),
	}}
	figures.HighestTimestamp = protocol.NoTimestamp // Its ranges are made up, and hold nothing.
	request := &pdpb.StoreHeartbeatRequest{Header: s.header, Stats: figures.EncodeStats()}
	if s.process != nil {
		h := pdext.Heartbeat{Figures: figures}
		h.DetectsDownReplicas = true
		s.addServing(&h)
		s.process.addStamp(&h)
		request = h.Encode(s.header)
	}
	answer, err := s.pd.StoreHeartbeat(ctx, request)
	err = refusal(answer, err)
	if err != nil {
		s.listsDigest = 0
	} else if s.process != nil {
		s.process.takeSeating(answer)
		level := pdext.DecodeHeartbeatReply(answer).FormatLevel
		s.listsUnheard.Store(level >= protocol.UnheardLevel && !s.config.Plain)
	}
	fence, _ := protocol.FenceOf(answer.GetHeader())
	return fence, err
}

func (s *session) addServing(h *pdext.Heartbeat) {
	if now := s.era(); s.served == nil || now != s.servedEra {
		s.served = nil
		s.servedEra = now
		for i := range s.led(s.index, now) {
			s.served = append(s.served, s.rangeID(i))
		}
		slices.Sort(s.served)
	}
	if time.Since(s.listsSentAt) > resendListsInterval {
		s.listsDigest = 0
		s.listsSentAt = time.Now()
	}
	lists := &protocol.Serving{Served: s.served}
	h.ServingDigest = lists.Digest()
	if h.ServingDigest != s.listsDigest {
		h.Serving = lists
	}
	s.listsDigest = h.ServingDigest
}

func (s *session) send(messages ...*pdpb.RegionHeartbeatRequest) error {
	for _, message := range messages {
		s.sendMu.Lock()
		err := s.stream.Send(message)
		s.sendMu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) receive() error {
	for {
		message, err := s.stream.Recv()
		if err != nil {
			return err
		}
		buckets, answersDigest := protocol.DifferingOf(message)
		switch questions := protocol.CorroborationRequestsOf(message); {
		case answersDigest:
			offer(s.differing, buckets)
		case protocol.DemandsChecks(message):
			offer(s.reportAgain, struct{}{})
		case protocol.ReceiptOf(message) != 0:
			select {
			case <-s.receipts: // The new one stands for this too.
			default:
			}
			s.receipts <- protocol.ReceiptOf(message)
		case len(questions) > 0:
			// If this fails, so does the next Recv.
			_ = s.send(protocol.PackAnswers(s.header, s.id(), s.corroborate(questions)))
		case message.Header.GetError() != nil:
			s.noteRejected(s.indexOf(message.RegionId))
		default:
			s.commands.Add(1)
		}
	}
}

func (s *session) noteRejected(i int) {
	s.rejectedMu.Lock()
	defer s.rejectedMu.Unlock()
	s.rejected[i] = true
}

func (s *session) takeRejected() map[int]bool {
	s.rejectedMu.Lock()
	defer s.rejectedMu.Unlock()
	rejected := s.rejected
	s.rejected = map[int]bool{}
	return rejected
}

func offer[T any](to chan<- T, value T) {
	select {
	case to <- value:
	default:
	}
}

// corroborate says of each range that another node has reported whether it is so.
func (s *session) corroborate(
	questions []protocol.CorroborationRequest,
) (answers []protocol.Answer) {
	for _, q := range questions {
		answer := protocol.Answer{Number: q.Number, Verdict: protocol.Contradicts}
		own := protocol.RangeOfReport(s.report(s.indexOf(uint64(q.Range.ID)), s.era()))
		if q.Range.SameRoute(&own) {
			answer.Verdict = protocol.Holds
		}
		answers = append(answers, answer)
	}
	return answers
}

func everyRange(int) bool { return true }

// keepReporting begins with a digest if the leader takes one and may know the ranges, and otherwise
// with every range.
func (s *session) keepReporting(ctx context.Context, takesDigests bool) (err error) {
	if s.process != nil {
		// This names the node whose stream it is.
		name := protocol.AskForReceipt(protocol.PackAnswers(s.header, s.id(), nil),
			s.backlog.Seal())
		if err := s.send(name); err != nil {
			return err
		}
	}
	reported := s.era()
	if err := s.sendUnheard(reported); err != nil {
		return err
	}
	if takesDigests && s.digest != nil {
		err = s.send(protocol.PackDigest(s.header, rangemap.NodeID(s.id()), s.digestOf(reported)))
	} else {
		err = s.sendFirstReports(ctx, reported)
	}
	windowEnd := time.NewTimer(rand.N(loadWindow))
	defer windowEnd.Stop()
	peersChecked := time.NewTicker(heartbeatInterval)
	defer peersChecked.Stop()
	retries := time.NewTicker(retryReportInterval)
	defer retries.Stop()
	for err == nil {
		var isDue func(i int) bool
		earlier := reported
		select {
		case serial := <-s.receipts:
			s.backlog.NoteReceipt(serial)
			s.noteIfAllReported()
			err = s.sendBacklog(reported)
			continue
		case buckets := <-s.differing:
			isDue = func(i int) bool {
				return s.isBusy(i) || buckets.Has(rangemap.RangeID(s.rangeID(i)))
			}
		case <-s.reportAgain:
			isDue = everyRange
		case <-s.changed:
			isDue = s.isChanging
		case <-peersChecked.C:
			if s.era() == reported {
				continue
			}
			reported = s.era()
			isDue = s.hasZoneNews
			if err := s.sendUnheard(reported); err != nil {
				return err
			}
		case <-retries.C:
			rejected := s.takeRejected()
			isDue = func(i int) bool { return rejected[i] }
		case <-windowEnd.C:
			windowEnd.Reset(loadWindow)
			s.windows++
			isDue = s.isDueInWindow
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.keepsBacklog() {
			s.enqueue(earlier, reported, isDue)
			err = s.sendBacklog(reported)
			continue
		}
		for message := range s.messages(s.header, reported, isDue) {
			err = s.send(message)
			if err != nil {
				break
			}
		}
	}
	return err
}

// sendFirstReports prepares its messages before the flood begins, so that the flood's time is the
// coordinator's and not ours.
func (s *session) sendFirstReports(ctx context.Context, now era) error {
	var messages []*pdpb.RegionHeartbeatRequest
	if s.keepsBacklog() {
		s.enqueue(now, now, everyRange)
	} else {
		messages = slices.Collect(s.messages(s.header, now, everyRange))
	}
	s.digestOf(now)
	s.announceReady()
	select {
	case <-s.flood:
		if !s.keepsBacklog() {
			return s.send(messages...)
		}
		select {
		case serial := <-s.receipts:
			s.backlog.NoteReceipt(serial)
		case <-time.After(retryPause): // This leader sends none.
		}
		return s.sendBacklog(now)
	case <-ctx.Done():
		return ctx.Err()
	}
}
