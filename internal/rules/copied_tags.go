package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
)

const (
	// copiedTag has a hash of each tag that a derived stream has got from its inputs, and so distinguishes those from an operator's.
	copiedTag = "rule_tags"
	// A stream with more tags gets no optional one, which leaves room for keptBeforeTag.
	maxExtendedTagCount = series.MaxTagCount - 2
)

var (
	// enforcedTags always follow the expression. Readers convert the output to primary values by side and ratio.
	enforcedTags = []string{"side", "ratio", unitTag, copiedTag}
	// separateTags are constant, or have rules of their own.
	separateTags = []string{"unit", "status_stream", selection.RuleTag, inputsTag, keptBeforeTag}
)

func isCopiedTag(key string) bool {
	return !slices.Contains(enforcedTags, key) && !slices.Contains(separateTags, key)
}

func hashTag(key, value string) string {
	return fmt.Sprintf("%08x", uint32(xxhash.Sum64String(key+"\x00"+value)))
}

// recordCopiedTags adds copiedTag to the tags of a result.
func recordCopiedTags(tags map[string]string) {
	var hashes []string
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		if isCopiedTag(key) {
			hashes = append(hashes, hashTag(key, tags[key]))
		}
	}
	if len(tags) <= maxExtendedTagCount {
		tags[copiedTag] = cmp.Or(strings.Join(hashes, " "), "none")
	}
}

// planTagUpdate returns the update that gives a stream with the tags stored those of its result, or nil. A tag that an operator has set stays.
// So does the absence of one that the operator has removed, until its value in the result changes.
func planTagUpdate(stored, result map[string]string) map[string]string {
	copied, update, tagCount := strings.Fields(stored[copiedTag]), map[string]string{}, len(stored)
	for key, value := range stored {
		if value != result[key] && (slices.Contains(enforcedTags, key) || isCopiedTag(key) && slices.Contains(copied, hashTag(key, value))) {
			update[key] = result[key]
		}
	}
	for _, key := range slices.Concat(enforcedTags, slices.Sorted(maps.Keys(result))) {
		// A stream of release 0.5.0 has no record, so an operator may have removed any tag.
		isNew := slices.Contains(enforcedTags, key) || isCopiedTag(key) && len(copied) > 0 && !slices.Contains(copied, hashTag(key, result[key]))
		isOmitted := (isCopiedTag(key) || key == copiedTag) && tagCount > maxExtendedTagCount
		if isNew && !isOmitted && stored[key] == "" && result[key] != "" && update[key] == "" {
			update[key], tagCount = result[key], tagCount+1
		}
	}
	if len(update) == 0 {
		return nil
	}
	return update
}
