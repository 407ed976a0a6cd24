package series

import (
	"cmp"
	"maps"
	"slices"
)

// ApplyTagChanges returns tags with the values of each of changeSets in turn, of which an empty one
// removes its tag. It modifies no argument, and needs no memory for a removal.
func ApplyTagChanges(tags map[string]string, changeSets ...map[string]string) map[string]string {
	if !slices.ContainsFunc(changeSets, func(changes map[string]string) bool { return len(changes) > 0 }) {
		return tags
	}
	updated := make(map[string]string, len(tags))
	maps.Copy(updated, tags)
	for _, changes := range changeSets {
		for key, value := range changes {
			if value == "" {
				delete(updated, key)
			} else {
				updated[key] = value
			}
		}
	}
	if len(updated) == 0 {
		return nil
	}
	return updated
}

// UpdateTags returns s after ApplyTagChanges. It fails if that raises the number of tags above MaxTagCount.
// A stream of an earlier release can have more already, and its tags can still be changed and removed.
func (s Stream) UpdateTags(changes map[string]string) (Stream, error) {
	tags := ApplyTagChanges(s.Tags, changes)
	if len(tags) > max(MaxTagCount, len(s.Tags)) {
		return s, Errorf(CodeInvalid, "after the update: stream %q has %d tags, limit is %d", s.Name, len(tags), MaxTagCount)
	}
	s.Tags = tags
	return s, nil
}

// TagOutcome is the result of an update of tags for one stream.
type TagOutcome struct {
	// Stream has the ID, and the name if that is known.
	Stream Stream
	// Failure is nil if the update is durable. Without MayBeStored, the stream has not changed.
	Failure *Error
}

// SummarizeTagOutcomes returns the first failure of outcomes, or nil. It has MayBeStored if any of their streams may have changed.
func SummarizeTagOutcomes(outcomes []TagOutcome) error {
	var first *Error
	updatedCount, mayBeStored := 0, false
	for _, outcome := range outcomes {
		if outcome.Failure == nil {
			updatedCount++
		}
		first, mayBeStored = cmp.Or(first, outcome.Failure), mayBeStored || outcome.Failure == nil || outcome.Failure.MayBeStored
	}
	if first == nil {
		return nil
	}
	summary := first.WithPrefix("updated %d of %d streams", updatedCount, len(outcomes))
	summary.MayBeStored = mayBeStored
	return summary
}
