// Package clienttest tests package client against clusters of real processes. These tests live
// here because the client is a module of its own, which must not depend on the servers or the lab.
package clienttest
