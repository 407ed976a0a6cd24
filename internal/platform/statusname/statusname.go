// Package statusname has the rule by which the name of a stream gives that of its status stream.
package statusname

import (
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/series"
)

// None is the value of the tag status_stream for a stream that has no status stream.
const None = "none"

// ColumnTag is the key of a tag of a stream NAME. Its value COLUMN says that NAME/COLUMN has status words, even if a status stream is beside NAME.
const ColumnTag = "status_column"

const (
	// maxParentLevels bounds the lookups for one name.
	maxParentLevels = 16
	// nearParentLevels covers a last part such as "V A/B/C".
	nearParentLevels = 2
)

// lastParts end the name of a status stream, in the order of preference.
var lastParts = []string{"status", "Status", "STATUS", "stat", "STAT"}

// quotientPattern matches the parts of a name in which a slash is no separator: brackets, "df/dt" and "Hz/s".
var quotientPattern = regexp.MustCompile(`(?i)\[[^\[\]]*\]|\([^()]*\)|(d[fvipq]/dt|hz/s(ec)?)([^a-z/]|$)`)

// findDevicePrefix returns name up to its last slash that is not part of a quotient or of a final unit.
func findDevicePrefix(name, unit string) string {
	masked := strings.TrimSuffix(name, unit)
	if mayHaveQuotient(masked) {
		masked = quotientPattern.ReplaceAllStringFunc(masked, func(text string) string { return strings.ReplaceAll(text, "/", " ") })
	}
	return name[:strings.LastIndex(masked, "/")+1]
}

// mayHaveQuotient is false for most names, and 50 times faster than quotientPattern.
func mayHaveQuotient(name string) bool {
	for index := range len(name) {
		if name[index] == '(' || name[index] == '[' || name[index] == '/' && index > 0 && strings.IndexByte("fvipqzFVIPQZ", name[index-1]) >= 0 {
			return true
		}
	}
	return false
}

// GetFirstCandidate returns the first result of ListCandidates, as its prefix and its last part.
func GetFirstCandidate(name, unit string) (prefix, lastPart string) {
	prefix = findDevicePrefix(name, unit)
	if index := strings.Index(name, series.KeySeparator); index >= len(prefix) {
		prefix = name[:index+len(series.KeySeparator)]
	}
	return prefix, lastParts[0]
}

// ListCandidates returns the possible names of the status stream beside the stream called name, in the order of preference.
func ListCandidates(name, unit string) []string {
	prefix := findDevicePrefix(name, unit)
	if key, _, hasKey := strings.Cut(name, series.KeySeparator); hasKey && len(key) >= len(prefix) { // The key is the device, as in "pmu1::VA".
		return append(listNames(key+series.KeySeparator), listNames(prefix)...)
	}
	return listNames(prefix)
}

// ListParentCandidates returns the further names that it can have if the last part of name has a slash, as "V A/B" does, nearest first.
// After nearParentLevels come those below name, where the import of a table with keys stores its column of statuses.
func ListParentCandidates(name, unit string) (names []string) {
	prefix, keyLength := findDevicePrefix(name, unit), strings.Index(name, series.KeySeparator)
	for level := 0; level < maxParentLevels && prefix != ""; level++ {
		hadKey := keyLength >= 0 && keyLength < len(prefix)
		prefix = findDevicePrefix(strings.TrimSuffix(prefix, "/"), "")
		if hadKey && keyLength >= len(prefix) { // The key can be the device, as in "pmu1::V A/B".
			names = append(names, listNames(name[:keyLength]+series.KeySeparator)...)
		}
		names = append(names, listNames(prefix)...)
	}
	childNames := listNames(name + "/")
	return slices.Insert(names, min(len(names), nearParentLevels*len(childNames)), childNames...)
}

// IsCandidate reports whether ListCandidates or ListParentCandidates can return name.
func IsCandidate(name string) bool {
	lastPart := name[strings.LastIndexByte(name, '/')+1:]
	_, keyedPart, _ := strings.Cut(name, series.KeySeparator)
	return slices.Contains(lastParts, lastPart) || slices.Contains(lastParts, keyedPart)
}

func listNames(prefix string) []string {
	names := make([]string, len(lastParts))
	for index, part := range lastParts {
		names[index] = prefix + part
	}
	return names
}
