package client

import "time"

// NeverRetry makes a client send each request once, however busy the machine is.
func NeverRetry() Option { return func(o *options) { o.minRetry = time.Hour } }

// UsesDatagrams says whether the next batch would leave as a datagram.
func (c *Client) UsesDatagrams() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return sessionOf(c.gateway.Current()).UsesDatagrams()
}
