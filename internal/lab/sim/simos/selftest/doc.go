// Package selftest tests package simos, which only a scene's build can link. It has no other code.
package selftest
