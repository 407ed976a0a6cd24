package cluster

// IntersectingQuorum returns the size of the smallest set of members that has one of every majority, in a group of
// groupSize. It equals Majority for an odd size, and is one less for an even size: 3 of 6.
func IntersectingQuorum(groupSize int) int { return groupSize - Majority(groupSize) + 1 }
