package fastlane

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/batch"
)

const (
	// A retry is copied to the connection as well, once no datagram has come back for silentAfter.
	// Copies are at least copyEvery apart, so that they do not pile up at a peer that is frozen.
	silentAfter = 4 * time.Millisecond
	copyEvery   = 8 * time.Millisecond
	// A gateway waits for gatewaySilentAfter instead, which outlasts an election. No frontend
	// answers during one, and the copies from thousands of gateways once held the frontends up for
	// 10 to 25 ms.
	gatewaySilentAfter = batch.ElectionTime
	// A copy after a longSilence makes the next ones wait longer, up to maxBackoff.
	longSilence = 20 * time.Millisecond
	maxBackoff  = batch.MaxRetryGap
)

// Transport chooses between datagrams and the connection, for one session. The zero value uses the
// connection. It is safe for concurrent use, with one caller of Route at a time.
//
// Silence alone does not show that datagrams are blocked: the peer may be frozen, or waiting for a
// leader, and moving every caller to TCP would then only add to its load. The evidence is an answer
// that comes over the connection while datagrams still bring nothing.
type Transport struct {
	// datagrams says that they get through now, and onceWorked that they did at some time.
	datagrams, onceWorked atomic.Bool
	// silent is set when a datagram is sent, and cleared when one is received. copied says that a
	// request has been sent both ways during the present silence.
	silent, copied        atomic.Bool
	silentSince, copiedAt time.Duration
	// backoff is the silence that the next copy waits for. Without it, copies would multiply the
	// load on a congested path. It decays as datagrams are answered.
	backoff time.Duration
	// silentChecks counts the Check frames that have been sent since anything last came.
	silentChecks atomic.Int32
	// minSilence is the least silence before any copy. It is set once, before the first use.
	minSilence time.Duration
	// copyGap is from SpaceCopies.
	copyGap time.Duration
}

// Route says how to send a request: as a datagram, over the connection, or both.
func (t *Transport) Route(now time.Duration, retry bool) (datagram, connection bool) {
	if !t.datagrams.Load() {
		// The connection may be waiting to resend a lost packet, which takes it 200 ms or more.
		return retry && t.onceWorked.Load(), true
	}
	if !t.silent.Load() {
		t.silent.Store(true)
		t.silentSince = now
		t.backoff -= t.backoff / 16
	}
	silence := now - t.silentSince
	tooSoon := silence < t.copyGap ||
		(t.copied.Load() && now-t.copiedAt < max(copyEvery, t.copyGap))
	neededSilence := max(silentAfter, t.minSilence, t.backoff)
	// A peer that is seldom asked, such as a standby, may never get a retry. So after 1 s of
	// silence, a first attempt is copied too.
	suspect := (retry && silence >= neededSilence) || silence >= time.Second
	if !suspect || tooSoon {
		return true, false
	}
	t.copied.Store(true)
	t.copiedAt = now
	if silence >= longSilence {
		t.backoff = min(4*silence, maxBackoff)
	}
	return true, true
}

// SpaceCopies sets the least silence before a copy, and the least time to the next. It is for a
// peer whose link may be full. Only the goroutine that may call Route may call it.
func (t *Transport) SpaceCopies(gap time.Duration) { t.copyGap = gap }

// SuspectLoss counts the silence from the given time, at which a request was sent that is still
// unanswered. A late answer to an earlier request may have come since, and would otherwise delay
// the copy. Only the goroutine that may call Route may call it.
func (t *Transport) SuspectLoss(since time.Duration) {
	if !t.silent.Swap(true) || since < t.silentSince {
		t.silentSince = since
	}
}

// HeardDatagram notes that datagrams get through, both ways.
func (t *Transport) HeardDatagram() {
	if t.silentChecks.Load() != 0 {
		t.silentChecks.Store(0)
	}
	if t.silent.Load() || !t.datagrams.Load() {
		t.silent.Store(false)
		t.copied.Store(false)
		t.datagrams.Store(true)
		t.onceWorked.Store(true)
	}
}

// AnsweredByConnection notes an answer that came over the connection. If it may be the answer to a
// copy, datagrams are taken to be blocked, until one gets through again.
func (t *Transport) AnsweredByConnection() {
	if t.copied.Load() {
		t.datagrams.Store(false)
	}
}

// UsesDatagrams is false while requests go over the connection.
func (t *Transport) UsesDatagrams() bool { return t.datagrams.Load() }

// NeedsPing says whether datagrams may be blocked, so that a Ping should test them.
func (t *Transport) NeedsPing() bool { return !t.datagrams.Load() || t.copied.Load() }
