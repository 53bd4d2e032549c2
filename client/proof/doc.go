// Package proof lets a gateway check the timestamps that it gets through a relay, so that a relay
// that lies can cost time but never a right answer. It is used only with TLS.
//
// # The problem
//
// A frontend gets timestamps by polling the members. The leader's reply holds a grant: a run of
// consecutive timestamps. The frontend accepts the grant only if a majority of the members reply
// that they know no later term. This quorum check rules out a leader that has been deposed and does
// not know it yet. The frontend then splits the grant among the gateways that asked.
//
// A relay does all of that itself, so a stolen relay certificate could invent both the check and
// the grant. Signatures by the members would stop that, but a gateway would have to verify two of
// them, at tens of microseconds each, for every answer. So the members use MACs.
//
// # The rule
//
// Each member has a secret of its own, which is in no log and no backup. A gateway draws a key pair
// when it starts (Recipient), and its ID is a hash of the public half. Each member derives a MAC
// Key from its secret and that ID, and sends it encrypted to the public half. So members remember
// nothing about gateways, and nobody but that gateway can learn its keys, not even another member.
//
// Each batch that a gateway sends to a relay carries a Claim: the ID, a fresh random nonce, and the
// number of timestamps. The relay attaches the claims that it has gathered to its next poll. Each
// member answers with its usual reply, here called a statement, and adds a tag (a MAC) for each
// claim. The tag covers the claim, the statement, and the claim's offset in the grant, which is the
// sum of the counts of the claims before it. It also has a mark, which says whose key to use.
//
// The relay sends each gateway the statements, with that gateway's tags. The gateway checks each
// tag under its author's key, and then repeats the quorum check: a majority of the grant's voters
// must have reported no later term. A relay that cannot reach a majority itself may have one member
// make the quorum check for it (a detour). That member's tag then says so, and is enough.
//
// # Why it is safe
//
// A gateway accepts only timestamps that a leader set aside for its claim, and a leader sets each
// timestamp aside once. That makes them unique. A relay cannot guess a nonce, so every statement
// with a valid tag was made after the batch was sent. That is all that the quorum check needs to
// rule out a deposed leader. A relay may replay, reorder or drop what it likes: a claim that it
// sends twice gets two good answers, of which the gateway uses one.
//
// A leader that was put back with its memory still has its term, so each statement also has a
// reading of that leader's clock. A follower that has heard the leader's future supports no grant
// from its past. The gateway checks that too, since a relay could pass such a grant on.
//
// One key is enough to forge a proof, as one member's word is enough for a direct answer. So a
// gateway drops a key when the certificate behind it is revoked, and the thief has no other. A key
// also depends on the cluster's ID and on its generation, which every disaster recovery raises. A
// gateway uses only the latest generation's, so a group that a recovery has replaced cannot serve
// it.
//
// File shared.go has the older scheme, which a group uses until its upgrade is finalized.
// journal/relay-proofs.md and journal/own-secrets.md have the other designs, and the cost.
package proof
