// Package contact gets a gateway its tickets, its keys for proofs and the members' lists of
// revocations, over as few TLS connections as it can. Package admission has the protocol.
//
// # Whom it asks
//
// Whatever a gateway lacks of one frontend is a need (needs.go). A need is first put to any
// connection that is open, or is about to be, and only then to a new one with that frontend itself.
// Each application names all the needs that there are. So a gateway that starts dials one of its
// seeds, which brings everything. It dials a second if the first is slow, and drops the loser. What
// a contact withholds, or cannot reach, costs one short wait and one more handshake.
//
// # What it believes
//
// Nothing here decides whether a frontend is believed. Each member's answer goes to package
// revoked, as the answer to a poll would. Afterwards the member names the version of that answer in
// each Opened and RosterPage, which is sealed and answers a fresh request. Such a datagram counts
// as the same answer again (words.go), and another version makes the gateway apply anew, unless a
// Notice has brought the difference.
//
// A saved answer (saved.go) is never passed on until its member has named its version in that way.
// So an old or copied file can give no word that the member would not give now.
package contact
