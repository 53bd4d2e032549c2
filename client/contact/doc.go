// Package contact is the caller's side of applications. Package admission has the protocol.
package contact
