// Package ticketed decides which sessions a frontend has without a connection. It has no I/O, and
// is told the time. Package fastlane has the frames and the keys.
//
// # The problem
//
// TCP and TLS prove a caller's address, keep out replays, and end a session whose caller has gone.
// An Open is one datagram, which anyone who has seen it can send again, from any address, for as
// long as its ticket lasts.
//
// # The rules
//
//  1. Each Open that is taken makes a new session, with a new nonce. It changes no other session.
//  2. That session is pending. It is sent only its Opened, which is smaller than the Open, and it
//     ends once some thousands of later Opens have been taken. A repeat of one of those is dropped.
//  3. An authentic datagram from the Open's address proves the session. Only a holder of the
//     ticket's secret who has received the Opened can make one.
//  4. A session never moves. From any other address only its Goodbye is taken.
//  5. A session ends with its ticket, when either certificate is revoked, and when its CheckIns
//     stop. It never comes back.
//  6. An identity may open a session only while it has fewer than are free.
//
// # Why it is safe
//
// By rule 1 no two sessions have the same keys, so an Ask that is replayed with its Open does not
// open, and no key and serial seal two Answers. By rules 2 to 4 a replay takes bounded memory, and
// cannot direct answers at a third party. A slot's next session is another object, so a request
// that still waits in a loop is answered under its own session's keys, or not at all.
//
// spec/opening.pml is the model, and journal/tickets.md has the decisions.
package ticketed
