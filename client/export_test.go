package client

import (
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// NeverRetry makes a client send each request once, however busy the machine is.
func NeverRetry() Option { return func(o *options) { o.minRetry = time.Hour } }

// ReadsOnAfter takes a frame as a plaintext datagram, and says whether the reader would go on.
func (c *Client) ReadsOnAfter(f fastlane.Frame) bool {
	packet := new(fastlane.Packet)
	return c.takeDatagram(packet, len(new(fastlane.Session).Seal(packet, f)))
}

// UsesDatagrams says whether the next batch would leave as a datagram.
func (c *Client) UsesDatagrams() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return sessionOf(c.gateway.Current()).UsesDatagrams()
}
