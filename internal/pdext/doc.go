// Package pdext is what only the reference storage node and the coordinator say to each other:
// incarnations, notaries, pins, the roll and rebuilds. Package protocol has what every node may
// say, and explains how both travel inside PD's messages.
//
// Heartbeat, Registration and their replies each have one encoder and one decoder. Other messages
// have a setter for each field, and one that appends says which other it must follow.
//
// docs/extensions.proto describes every field of both packages.
package pdext

// LayoutLabel is the key of a label that a reference storage node gives itself. Its value names the
// synthetic layout of ranges that the node was first started with.
const LayoutLabel = "layout"
