package contact

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

// Contents is what an admission holds, as JSON.
type Contents struct {
	// Answer is what a member would answer to a poll for revocations, without the Version. A
	// relay's has only the Cluster.
	revoked.Answer
	// Revocations is the version that the frontend's datagrams name while that answer holds.
	Revocations uint64 `json:"revocations,string"`
	// Ticket is an encoded fastlane.Ticket.
	Ticket []byte `json:"ticket"`
	// Life is how long the ticket lasts, so that the two wall clocks need not agree.
	Life time.Duration `json:"life_ns"`
}

// refusal turns the body of a Finished into an error, or into nil if it is empty.
func refusal(why []byte) error {
	if len(why) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %.500q", fastlane.ErrRefused, why)
}
