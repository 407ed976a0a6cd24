// Package faulttest contains only tests. Each applies faults to a cluster of
// real processes under load, and checks the clients' history against
// docs/guarantees.md.
package faulttest
