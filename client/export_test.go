package client

import "time"

// NeverRetry makes a client send each request once, however busy the machine is.
func NeverRetry() Option { return func(o *options) { o.minRetry = time.Hour } }
