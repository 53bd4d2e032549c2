// Package routesim runs the shipped cores of route sync (packages rangemap and routesync) through
// seeded faults: crashes, changes of leader, recoveries, purges, and disks that are full, rolled
// back, cloned or lost. It checks that no answer has an older epoch than an earlier answer for the
// same keys or the same range. It has only tests. One adds the route feed (packages routefeed and
// routepager), with a relay that lies.
//
// The consensus log is ideal here, because package groupsim checks the real one. In all else the
// simulation is harsher than a real group: any number of disks may be bad at once, and a leader
// commits its watermarks without waiting for any other member to have the routes.
package routesim
