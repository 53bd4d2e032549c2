// Package takeover tests the timestamp lease on real processes. Torture holds each fault for
// seconds. These faults last milliseconds, so that they fall within takeovers and changes of era.
package takeover
