// Package drill holds only tests. Each does one thing to a cluster of real processes, as an operator or a bad
// client might, and checks from outside what the clients notice. Package torture does many at once, at random.
package drill
