package gc

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// flushID identifies one attempt of a node to flush.
type flushID struct {
	journal cluster.JournalID
	number  uint64
}

// FormatObjectPrefix returns the object prefix for tree.Store.Flush. The
// collector ignores objects with any other form of name.
func FormatObjectPrefix(journal cluster.JournalID, flushNumber uint64) string {
	return fmt.Sprintf("%s/%d", journal, flushNumber)
}

// namePattern matches an object or the hints of a flush. The last group is the
// suffix that a store gives to an unfinished upload.
var namePattern = regexp.MustCompile(`^(?:` + tree.HintPrefix + `)?([0-9a-f]{16})/([0-9]{1,19})(?:-[0-9]+)?(\.[^/]*)?$`)

// parseName returns false for an object that no flush wrote.
func parseName(name string) (id flushID, isPartial, ok bool) {
	groups := namePattern.FindStringSubmatch(name)
	if groups == nil {
		return flushID{}, false, false
	}
	journal, _ := strconv.ParseUint(groups[1], 16, 64) // The pattern admits only valid numbers.
	number, _ := strconv.ParseUint(groups[2], 10, 64)
	return flushID{cluster.JournalID(journal), number}, groups[3] != "", true
}
