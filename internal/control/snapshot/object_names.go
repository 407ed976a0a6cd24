package snapshot

import "regexp"

var treeObjectPattern = regexp.MustCompile(`^(?:` + Prefix + `)?[0-9a-f]{16}/[0-9a-f]+-[0-9]+$`)

// IsTreeObjectName reports whether name is that of a finished object of a flush or of a partial snapshot.
func IsTreeObjectName(name string) bool { return treeObjectPattern.MatchString(name) }
