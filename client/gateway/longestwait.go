package gateway

import "time"

// LongestWait is how long the oldest request has waited, or zero if none that was sent is waiting.
func (g *Gateway[T]) LongestWait(now time.Duration) time.Duration {
	if _, isWaiting := g.queue.AnswerDueAt(); !isWaiting {
		return 0
	}
	return now - g.queue.WaitingSince()
}
