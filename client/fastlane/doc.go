// Package fastlane is Meridian's own protocol for timestamps, which docs/fast-lane.md specifies. It
// has the frames, their encryption, and both ends of a session.
//
// A session opens over TCP, and its requests and answers then travel as UDP datagrams wherever
// those get through. A lost datagram delays only itself, where a lost TCP segment would hold up
// everything behind it for 200 ms or more. The connection stays open, so that each side learns at
// once when the other's process dies, and as a fallback where UDP is blocked.
//
// The frontend's end is Accept and Session. The end that dials is called the caller, and is a
// gateway or a frontend that polls the members. A Caller keeps a Link to each frontend that it
// uses, and a Link opens one CallerSession after another.
package fastlane
