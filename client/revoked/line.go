package revoked

// A gateway has a fast lane session with each member anyway, so its polls go over that. A poll
// needs a connection of its own only at an address where the gateway wants no session, or whose
// member takes no calls.

import (
	"errors"
	"net/http"
	"time"
)

// Carrier takes polls to one address. Its responses must have the TLS state.
type Carrier interface {
	http.RoundTripper
	// CloseIdleConnections makes the next poll use a new connection.
	CloseIdleConnections()
}

// Line is the state of a process's session with one address.
type Line struct {
	// IsWanted says that the process has such a session, or is trying to open one.
	IsWanted bool
	// IsExpected says that it has none yet, but is getting the ticket for one.
	IsExpected bool
	// HasFailed says that the last try has failed, and IsOpen that the present one has not.
	HasFailed, IsOpen bool
	// IsSpeaking says that the session is open, and has no connection. See applicant.go.
	IsSpeaking bool
	// Carrier is nil unless the session is open, and takes polls.
	Carrier Carrier
	// Changed is closed once any of this may be out of date.
	Changed <-chan struct{}
}

// spareWait is the longest that a poll which is not needed for a second word waits for a session.
// A gateway wants none with a member that is listed as down. When that returns, a fleet's polls
// would otherwise double its handshakes. But the list may be a thief's, so the wait ends.
const spareWait = 30 * time.Second

var errNoLine = errors.New("no session with that address has opened")

// carrierTo waits for a session that is on its way, and otherwise returns own. isOwnOpen says that
// the last poll has used own, and has succeeded.
func (w *Watcher) carrierTo(addr string, own Carrier, isOwnOpen bool) (Carrier, error) {
	if w.screen.home.Line == nil {
		return own, nil
	}
	patience := time.NewTimer(jitter(spareWait))
	defer patience.Stop()
	for isOverdue := false; ; {
		line := w.screen.home.Line(addr)
		switch {
		case line.IsSpeaking:
			return nil, errIsSpeaking
		case line.Carrier != nil:
			return line.Carrier, nil
		case line.IsOpen || isOwnOpen:
			return own, nil
		case line.IsExpected && !isOverdue:
			w.stopAwaiting(addr) // Only a roster makes it wanted, and that follows the survey.
		case !line.IsWanted && (isOverdue || !w.hearsEnoughDirectly()):
			return own, nil
		case isOverdue:
			return nil, errNoLine
		case line.HasFailed || !line.IsWanted:
			w.stopAwaiting(addr)
		}
		var lookAgain <-chan time.Time
		if !line.IsWanted {
			lookAgain = time.After(retryPause) // The other members may have fallen silent.
		}
		select {
		case <-line.Changed:
		case <-lookAgain:
		case <-patience.C:
			isOverdue = true
		case <-w.life.Done():
			return nil, w.life.Err()
		}
	}
}

// hearsEnoughDirectly says whether the members that answer directly are more than one thief, and
// give the process its second word.
func (w *Watcher) hearsEnoughDirectly() bool {
	lacksSecond := w.awaitsFirstWord() || w.isDue()
	w.mu.Lock()
	defer w.mu.Unlock()
	return !lacksSecond && w.tally.areEnoughAt(w.direct)
}

// mayPutOffDials is true in a gateway whose second word is fresh.
func (w *Watcher) mayPutOffDials() bool {
	return w.screen.home.Line != nil && !w.awaitsFirstWord() && !w.isDue()
}
