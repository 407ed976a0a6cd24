// Package statusname has the rule by which the name of a stream gives that of its status stream.
package statusname

import (
	"path"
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

// ListKeyPrefixes returns the prefixes of name that end in a series.KeySeparator within name[start:end], longest first.
// Each can be a device, as in "pmu1::VA". An import under a placement key makes that "north::pmu1::VA".
func ListKeyPrefixes(name string, start, end int) (prefixes []string) {
	for len(prefixes) < maxParentLevels {
		index := strings.Index(name[start:end], series.KeySeparator)
		if index < 0 {
			break
		}
		start += index + len(series.KeySeparator)
		prefixes = append(prefixes, name[:start])
	}
	slices.Reverse(prefixes)
	return prefixes
}

// GetFirstCandidate returns the first result of ListCandidates, as its prefix and its last part.
func GetFirstCandidate(name, unit string) (prefix, lastPart string) {
	prefix = findDevicePrefix(name, unit)
	if prefixes := ListKeyPrefixes(name, len(prefix), len(name)); len(prefixes) > 0 {
		prefix = prefixes[0]
	}
	return prefix, lastParts[0]
}

// ListCandidates returns the possible names of the status stream beside the stream called name, in the order of preference.
// The last ones are for a slash that only resembles a quotient, as between the station "50Hz" and the phase "S".
func ListCandidates(name, unit string) []string {
	prefix := findDevicePrefix(name, unit)
	prefixes := append(ListKeyPrefixes(name, len(prefix), len(name)), prefix)
	if length := strings.LastIndex(name, "/") + 1; length > len(prefix) {
		prefixes = append(prefixes, name[:length])
	}
	return listNames(prefixes...)
}

// ListParentCandidates returns the further names that it can have if the last part of name has a slash, as "V A/B" does, nearest first.
// After nearParentLevels come those below name, where the import of a table with keys stores its column of statuses.
func ListParentCandidates(name, unit string) (names []string) {
	prefix := findDevicePrefix(name, unit)
	for level := 0; level < maxParentLevels && prefix != ""; level++ {
		end := len(prefix)
		prefix = findDevicePrefix(strings.TrimSuffix(prefix, "/"), "")
		names = append(names, listNames(append(ListKeyPrefixes(name, len(prefix), end), prefix)...)...)
	}
	childNames := listNames(name + "/")
	return slices.Insert(names, min(len(names), nearParentLevels*len(childNames)), childNames...)
}

// ListCandidatesBesideKey returns the names beside a placement key with a slash, such as "site/status" for "site/pmu1". Other keys have none.
func ListCandidatesBesideKey(key string) []string {
	if prefix := findDevicePrefix(key, ""); prefix != "" {
		return listNames(prefix)
	}
	return nil
}

// IsCandidate reports whether a function of this package can return name as a candidate.
func IsCandidate(name string) bool {
	return slices.ContainsFunc(lastParts, func(lastPart string) bool {
		prefix, hasSuffix := strings.CutSuffix(name, lastPart)
		return hasSuffix && (prefix == "" || strings.HasSuffix(prefix, "/") || strings.HasSuffix(prefix, series.KeySeparator))
	})
}

func listNames(prefixes ...string) []string {
	names := make([]string, 0, len(prefixes)*len(lastParts))
	for _, prefix := range prefixes {
		for _, part := range lastParts {
			names = append(names, prefix+part)
		}
	}
	return names
}

// GetLastPart returns the name of stream after its last slash or series.KeySeparator. The other parts name its site or device.
func GetLastPart(stream series.Stream) string {
	name := path.Base(stream.BaseName())
	if index := strings.LastIndex(name, series.KeySeparator); index >= 0 {
		return name[index+len(series.KeySeparator):]
	}
	return name
}
