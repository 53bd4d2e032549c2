package client

import (
	"errors"
	"time"
)

// KnowsDoors fails until the client has a spare door.
func KnowsDoors(c *Client) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.doors.pick(0) == c.doors.pick(1) {
		return errors.New("the client knows only one door")
	}
	return nil
}

// NeverRetry makes the clients dialled until undo ask each question once, however busy the machine.
func NeverRetry() (undo func()) {
	before := policy
	policy.MinRetry, policy.MaxRetry = time.Hour, time.Hour
	return func() { policy = before }
}
