package fastlane

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// ErrTLSRequired means that a caller without TLS has reached a port that demands it.
var ErrTLSRequired = errors.New(
	"the cluster uses mutual TLS, and this caller does not: give it a certificate directory")

// ErrBusy is wrapped in the refusal of a server whose queue is full.
var ErrBusy = errors.New("refused for now")

// RetryAfter is how long such a server wants its callers to stay away.
const RetryAfter = time.Second

// Busy returns ErrBusy with the server's reason.
func Busy(why []byte) error { return fmt.Errorf("%w: %.500s", ErrBusy, bytes.TrimSpace(why)) }

// BusyAlert is the TLS record with which a port refuses a handshake that it has no time for. It is
// the fatal alert user_canceled. TLS has no room for a reason, and a port uses that for no other.
const BusyAlert = "\x15\x03\x03\x00\x02\x02\x5a"

// ExplainHandshake turns BusyAlert into ErrBusy, and returns any other failure as it is.
func ExplainHandshake(failure error) error {
	// crypto/tls does not export the type of the alerts that it receives.
	busy := tls.AlertError(BusyAlert[len(BusyAlert)-1]).Error()
	var remote *net.OpError
	if !errors.As(failure, &remote) || remote.Err.Error() != busy {
		return failure
	}
	return fmt.Errorf("%w: the server's queue of TLS handshakes is full: try again in %v",
		ErrBusy, RetryAfter)
}

const (
	// A port that cannot serve a caller refuses it in plaintext HTTP, whatever the caller spoke.
	httpRefusalStart = "HTTP/"
	maxRefusalBytes  = 1 << 10
	// demandsTLS is in that refusal if the port has TLS and the caller has not.
	demandsTLS = "this cluster uses mutual TLS"
	// portIsFull begins the refusal of a caller for which the port has no room.
	portIsFull = "HTTP/1.0 503 "
	// wrongRole begins the refusal of a certificate whose role may not use the fast lane.
	wrongRole = "HTTP/1.0 403 "
)

// DemandsTLS says whether a plaintext HTTP answer is that of a port which demands TLS.
func DemandsTLS(answer []byte) bool { return bytes.Contains(answer, []byte(demandsTLS)) }

// IsHTTPRefusal says whether the first five bytes from a port begin an HTTP answer. No frame begins
// like that, because its third byte is the version.
func IsHTTPRefusal(start []byte) bool { return string(start) == httpRefusalStart }

// explainRefusal is for a caller whose Hello got no Welcome. If the port has said why, it returns
// ErrTLSRequired or ErrRefused, and otherwise the given error. It reads the rest of an HTTP answer,
// until the port closes the connection or the handshake's deadline passes.
func (s *Session) explainRefusal(failure error) error {
	start, _ := s.reader.Peek(min(s.reader.Buffered(), len(httpRefusalStart)))
	if !IsHTTPRefusal(start) {
		return failure
	}
	answer, _ := io.ReadAll(io.LimitReader(s.reader, maxRefusalBytes))
	if stateOf(s.conn) == nil && DemandsTLS(answer) {
		return ErrTLSRequired
	}
	if bytes.HasPrefix(answer, []byte(portIsFull)) || bytes.HasPrefix(answer, []byte(wrongRole)) {
		_, why, _ := bytes.Cut(answer, []byte("\r\n\r\n"))
		return fmt.Errorf("%w: %s", ErrRefused, bytes.TrimSpace(why))
	}
	return failure
}
