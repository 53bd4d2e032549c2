// Package keepers tests clusters whose roll is held by `meridian keeper`. It has only tests.
package keepers
