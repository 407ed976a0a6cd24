package series

import "maps"

// ApplyTagChanges returns tags with the values of changes, of which an empty one
// removes its tag. It modifies neither argument.
func ApplyTagChanges(tags, changes map[string]string) map[string]string {
	if len(changes) == 0 {
		return tags
	}
	updated := make(map[string]string, len(tags)+min(len(changes), MaxTagCount))
	maps.Copy(updated, tags)
	for key, value := range changes {
		if value == "" {
			delete(updated, key)
		} else {
			updated[key] = value
		}
	}
	if len(updated) == 0 {
		return nil
	}
	return updated
}
