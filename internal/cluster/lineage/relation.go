// Package lineage decides whether one stored copy of the cluster state continues another. It performs no I/O.
//
// Invariant: a copy is newer than another only if it provably descends from it. A higher revision of etcd is no proof.
package lineage

// Relation says what one history is to another.
type Relation int

// The relations.
const (
	Same       Relation = iota
	Ancestor            // The other has every change of this one, and more.
	Descendant          // This one has every change of the other, and more.
	Diverged            // Each has a change that the other lacks.
)
