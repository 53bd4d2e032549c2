package fastlane

import "context"

// FeatureFeed is offered, together with FeatureCalls, by a frontend that serves the route feed.
const FeatureFeed Features = 1 << 12

// Feed is a kind of frame, whose body is a request of package routefeed. Like a Call, it is
// answered by Results, and can be cancelled.
const Feed Kind = 40

// MaxOpenFeeds of a session's Feed frames are served at once. Further ones are declined.
const MaxOpenFeeds = 8

// AskFeed sends a Feed frame, and returns its answer.
func (c *Calls) AskFeed(ctx context.Context, request []byte) ([]byte, error) {
	return c.exchange(ctx, Feed, request)
}
