// Package othernodes tests a real coordinator with storage nodes that are not meridian-store. They
// are built on the module nodekit, as a user's would be. It has only tests.
package othernodes
