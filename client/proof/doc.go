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
// journal/relay-proofs.md and journal/own-secrets.md have the other designs, and the cost.
//
// # Getting the keys
//
// The rest of this comment is the wire format, for a client in another language. Sizes in brackets
// are in bytes, and docs/fast-lane.md has the frames. A relay that does not set bit 2 of its
// Welcome's serial offers no proofs, and must not be used.
//
// The gateway's key pair is X25519. Its ID is the first 10 bytes of PBKDF2-HMAC-SHA256 of the
// public key, with the salt "Meridian gateway ID" and 256 rounds. Our client gets all members'
// answers at once, in admissions (package contact), where "plain" takes the place of "sealed".
//
// The simpler way, and the only one in release 0.2.0, is to ask each member for GET
// /revocations?recipient=HEX, with the public key. Adding &known=VERSION, from the last answer,
// makes that a long poll. Unless the version is unchanged, the answer's "keys" has one or two
// entries, with these fields:
//
//   - "sealed" is, in base64, the member's one-time X25519 public key (32), and an AES-128-GCM
//     message with a nonce of zeros. Its key is HKDF-SHA256 of the shared secret, with that public
//     key and then the gateway's as the salt, and "Meridian proof key" as the info. The message is
//     the cluster, the generation and a mark (8 each), and the key (16).
//   - "voided_by" lists revocations. The key is dropped if any of them is in any member's
//     "revoked", or if the connection's certificate is revoked or expires.
//
// A key is never taken from a relay. A gateway that reaches no member sends "MRTN" to a relay, in
// place of "MRFL". The relay answers with one byte of length and the address of a member of its
// choice, and then carries up to 64 KiB to that member, and 16 MiB more back, for 4 s. The gateway
// makes a second TLS handshake through that tunnel, checks that the other end is a member, and asks
// as above. It asks again when the "version" changes in the relay's answer to the long poll GET
// /revocations/count?known=VERSION.
//
// The only member in reach may be revoked. So a gateway asks for GET /revocations?nonce=TEXT, with
// up to 64 random characters, and checks the answer's "endorsement" (client/revoked/second.go). It
// takes no answers once 5 minutes have passed with neither a new endorsement nor answers from two
// members (client/revoked/lapse.go).
//
// # The claim and the proof
//
// The claim follows the delay in an Ask. It is the gateway's ID (10), a nonce from a secure
// generator (10), and the count again (4). A relay appends up to 49 claims to a Poll or a Detour,
// and their counts must add up to its own. The member appends a tag (8) for each claim to its
// reply, and then the number of tags (1).
//
// The proof follows the time held in an Answer. It is a list of statements, of which the first is
// the leader's grant. Each has four fields:
//
//   - The basis (1) is 3 for a reply to a Poll that ends with two clocks (16; see package
//     fastlane), 1 for one without them, and 2 for a grant that a member has confirmed in a Detour.
//   - The length of the statement (1).
//   - The statement is the body of that PollReply or DetourResult, without its tags.
//   - The tag (8) is the lower 6 bytes of SipHash-2-4, under its author's key, of the claim, the
//     offset (8), the basis and the statement. The upper 2 bytes of that key's mark follow. The
//     offset is the grant's last timestamp, less the Answer's last timestamp.
//
// A statement whose mark is that of no key is passed over. The Answer is accepted only if the grant
// and every other statement that is left has the right tag under some key with its mark, and one of
// these holds:
//
//   - The grant's basis is 2.
//   - More than half of the grant's voters have made a statement whose term is not above the
//     grant's. Beside the grant itself, a statement counts only if both have basis 3. Its group's
//     clock, unless either is 0, may differ from the grant's by at most 1,500 ms less the claim's
//     age, which is the time since the claim was made. In the grant's term, its leader's clock may
//     be ahead of the grant's by at most twice that age, and 500 ms.
//
// If a statement that was passed over is needed, the gateway drops the Answer and gets more keys.
// If only the age that is taken from the 1,500 ms spoils the proof, it just drops the Answer.
// After any other refusal it closes the session, and asks elsewhere. Package client keeps away from
// that address for 250 ms, and for four times as long after each further refusal, up to 5 minutes.
//
// A member whose answer lacks "uses_own_secret" runs an earlier release at format level 1. Its tags
// cannot be checked, so a gateway can use only members in such a group.
package proof
