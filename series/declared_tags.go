package series

import (
	"regexp"
	"slices"
)

var (
	declaredTagKeys = []string{"id_code", "definition", "layout_start", "layout_time", "quantity", "user_factor", "integer", "scale", "offset", "angle_offset"}
	bitTagPattern   = regexp.MustCompile(`^bit(1[0-5]|[0-9])$`)
)

// IsDeclaredTag reports whether key is one of the tags that say which station and which definition
// of a channel a collector's stream belongs to. A token with the scope write can read these.
func IsDeclaredTag(key string) bool {
	return slices.Contains(declaredTagKeys, key) || bitTagPattern.MatchString(key)
}
