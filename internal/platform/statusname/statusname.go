// Package statusname has the rule by which the name of a stream gives that of its status stream.
package statusname

import (
	"regexp"
	"strings"
)

// quotientPattern matches the parts of a name in which a slash is no separator: brackets, "df/dt" and "Hz/s".
var quotientPattern = regexp.MustCompile(`(?i)\[[^\[\]]*\]|\([^()]*\)|(d[fvipq]/dt|hz/s(ec)?)([^a-z/]|$)`)

// findDevicePrefix returns name up to its last slash that is not part of a quotient or of a final unit.
func findDevicePrefix(name, unit string) string {
	masked := quotientPattern.ReplaceAllStringFunc(strings.TrimSuffix(name, unit), func(text string) string { return strings.ReplaceAll(text, "/", " ") })
	return name[:strings.LastIndex(masked, "/")+1]
}

// ListCandidates returns the possible names of the status stream beside the stream called name, in the order of preference.
func ListCandidates(name, unit string) []string {
	prefix := findDevicePrefix(name, unit)
	return []string{prefix + "status", prefix + "Status", prefix + "STATUS", prefix + "stat", prefix + "STAT"}
}
