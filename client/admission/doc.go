// Package admission lets a gateway get secrets from many frontends through one of them, which it
// need not trust. It has the formats and the cryptography, and does no I/O.
//
// # The problem
//
// A gateway needs a ticket from each frontend that it uses, and from each member its key for proofs
// and its list of revocations. A TLS handshake with each would make a fleet's start take minutes.
// So the gateway makes one, with any member or relay, which is then its contact and asks the
// others. But the contact may be a thief.
//
// # The rule
//
// The gateway signs an application with its certificate's key. That has its X25519 public key and a
// fresh nonce. A frontend checks the chain, the signature and the role, and answers with an
// admission, which has two parts:
//
//   - Its card is a signed statement of an X25519 public key of its own. It draws that key once for
//     each process and certificate, so an admission costs it no signature and no new key pair.
//   - The contents are sealed with AES-GCM, under a key that HKDF derives from the two X25519 keys,
//     the application and the card.
//
// This is the authenticated mode of ECIES. The standard library's HPKE lacks that mode.
//
// # Why it is safe
//
// The contact has neither private key, so it can neither read nor change the contents. It cannot
// replay an admission, since the key depends on the application's nonce. So the contents were made
// after the gateway applied, and count as that member's fresh word. The key depends on the card
// too, so nobody can pass another's contents off as its own by signing the same public key.
//
// The contact cannot apply in the gateway's name, since the signature covers the public key. It can
// repeat an application, but only the gateway can open what that brings. So all that a contact can
// do is withhold, and the gateway then asks that frontend itself (package contact).
//
// journal/first-contact.md has the other designs, and the costs.
//
// # The wire
//
// This is for a client in another language. Sizes in brackets are in bytes, and numbers are
// little-endian. Package statement has the format of signed statements.
//
// An application's statement is "application", a zero byte, the public key (32) and the nonce (16).
// A card's is "admission key", a zero byte and the public key (32). An admission is the length of
// the signed card (2), that card, a random GCM nonce (12), the sealed contents, and the tag (16).
// The AES-256 key is HKDF-SHA256 of the shared secret. Its salt is the SHA-256 of the signed
// application and then that of the signed card, and its info is "Meridian admission".
//
// The contents have a third statement, without a chain, for a gateway that saves its ticket. It is
// "ticket key", a zero byte and the X25519 key (32) of docs/fast-lane.md#saved-tickets.
//
// After the TLS handshake, a gateway sends "MRAP". A server of an earlier release refuses that in
// HTTP. Each message is then the length of the rest (4), its kind (1), the number of the
// application (4), the length of its text (2), that text, and a body. See [Kind], and package
// contact for the contents.
package admission
