package client

import "github.com/ledgerline/meridian/client/holds"

// Hold keeps garbage collection from passing a timestamp, until its method Release is called or
// its Client is closed.
type Hold = holds.Hold

// Hold asks the cluster to keep the versions that a snapshot at ts can see. Package txn does so for
// each transaction. It sends nothing: the oldest hold travels in the Check frames that keep the
// client's sessions alive.
//
// A hold is not confirmed. It comes too late for a timestamp below the safe point, lapses if the
// client is cut off for a minute, and is overridden at the limit that `meridian gc` shows. Storage
// nodes then refuse the reads that would need a collected version.
func (c *Client) Hold(ts Timestamp) *Hold { return c.holds.Add(ts) }
