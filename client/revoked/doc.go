// Package revoked learns from the members which certificates have been revoked.
//
// Only members are believed, but a member's own certificate may be the one that was revoked. Its
// thief can answer at that member's address, leave itself off the list, and put the honest members
// on it. A process that has just started cannot tell who is right from whoever answers first.
//
// So a Watcher listens to every member, also to one that another has accused, and a Tally keeps
// their lists apart. A revocation is confirmed, for good, once it is listed under two names, which
// one stolen certificate cannot do. What a member lists alone is obeyed too, until a confirmed
// revocation covers that member. If two members accuse each other, both are therefore refused until
// a third is heard. Only Seeds.TrustsLoneMember lets addresses count in place of names.
//
// The lists of another cluster's members count for nothing. File home.go says how a process tells.
// File tunnel.go says how a gateway hears the members if it reaches only relays.
//
// A process that reaches only the thief hears of no revocation. File second.go says how a gateway
// or a relay that starts then avoids believing it, and lapse.go how one that runs stops doing so.
// See also docs/threat-model.md.
package revoked
