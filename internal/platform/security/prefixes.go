package security

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

// maxPrefixBytes bounds the total size of the prefixes of a grant, which accompany each call between servers.
const maxPrefixBytes = 8 << 10

// Prefixes selects the streams whose names start with one of its elements, or all streams if it is empty.
// Each element ends in "/" or "::", so it contains either all or none of the streams of a device.
type Prefixes []string

// ParsePrefixes adds "/" to each of texts that ends in no separator, so that "grid/sub7" does not contain "grid/sub70/V".
func ParsePrefixes(texts []string) (prefixes Prefixes, _ error) {
	for _, text := range texts {
		if text != "" && !hasFinalSeparator(text) {
			text += "/"
		}
		prefixes = append(prefixes, text)
	}
	return prefixes.compact(), prefixes.validate()
}

func hasFinalSeparator(text string) bool {
	return strings.HasSuffix(text, "/") || strings.HasSuffix(text, series.KeySeparator)
}

func (p Prefixes) validate() error {
	sizeBytes := 0
	for _, prefix := range p {
		sizeBytes += len(prefix)
		if !hasFinalSeparator(prefix) || prefix != strings.TrimSpace(prefix) || !utf8.ValidString(prefix) ||
			strings.ContainsFunc(prefix, unicode.IsControl) || strings.HasSuffix(prefix, "*/") {
			return fmt.Errorf("prefix=%.64q, expected the start of stream names without a wildcard, such as north:: or grid/sub7/", prefix)
		}
	}
	if sizeBytes > maxPrefixBytes {
		return fmt.Errorf("the prefixes have %d bytes, limit is %d", sizeBytes, maxPrefixBytes)
	}
	return nil
}

// compact returns p in order, without the elements that another one contains.
func (p Prefixes) compact() (distinct Prefixes) {
	for _, prefix := range slices.Sorted(slices.Values(p)) {
		if len(distinct) == 0 || !strings.HasPrefix(prefix, distinct[len(distinct)-1]) {
			distinct = append(distinct, prefix)
		}
	}
	return distinct
}

// Contains reports whether p selects the stream called name.
func (p Prefixes) Contains(name string) bool {
	return len(p) == 0 || slices.ContainsFunc(p, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) && !MayBeForged(name)
}

// MayBeForged reports whether release 0.5.0 let a token with prefixes store name for any ID, so that its prefix proves nothing.
// Such a name has the form NAME@UUID@UUID with one UUID, or has lost the second suffix because it was too long.
func MayBeForged(name string) bool {
	baseName, id, hasID := series.CutIDSuffix(name)
	if !hasID {
		return false
	}
	_, innerID, hasInnerID := series.CutIDSuffix(baseName)
	suffixBytes := len(name) - len(baseName)
	return hasInnerID && innerID == id || len(name) <= series.MaxNameBytes && len(name)+suffixBytes > series.MaxNameBytes
}

// Intersect returns the prefixes of the streams that both p and other select, or false if there are none.
func (p Prefixes) Intersect(other Prefixes) (common Prefixes, exists bool) {
	for _, prefix := range slices.Concat(p, other) {
		if p.Contains(prefix) && other.Contains(prefix) {
			common = append(common, prefix)
		}
	}
	return common.compact(), len(common) > 0 || len(p)+len(other) == 0
}

// CheckName returns an error with series.CodeForbidden unless p contains name.
func (p Prefixes) CheckName(name string) error {
	if p.Contains(name) {
		return nil
	}
	return series.Errorf(series.CodeForbidden, "stream %.256q is outside the prefixes of the token, which are %.256s", name, strings.Join(p, " "))
}

// CheckChange is CheckName for a stream that a request describes. Only the ID selects the stream that changes,
// so it must derive from the name. The result does not depend on whether a stream exists.
func (p Prefixes) CheckChange(stream series.Stream) error {
	if len(p) == 0 {
		return nil
	}
	if stream.HasOwnID() && stream.ID != series.LiteralID(stream.Name) {
		return series.Errorf(series.CodeForbidden,
			"a token with prefixes changes a stream only by a name from which its ID derives, and %s does not derive from %.256q", stream.ID, stream.Name)
	}
	return p.CheckName(stream.Name)
}

// CheckWrite is CheckChange for a request that can store the tags of stream. Those must select no status stream outside p,
// because an expiry reads that one without the token, and the statistics that it keeps would reveal the flags.
func (p Prefixes) CheckWrite(stream series.Stream) error {
	err := p.CheckChange(stream)
	if err != nil || len(p) == 0 {
		return err
	}
	if name := stream.Tags["status_stream"]; name != "" && name != statusname.None {
		err = p.CheckChange(series.Named(name))
	}
	if column := stream.Tags[statusname.ColumnTag]; column != "" && err == nil {
		err = p.CheckChange(series.Named(stream.BaseName() + "/" + column))
		if err == nil { // The token would read the column, and an expiry the status stream that precedes it.
			err = p.CheckName(getFirstStatusName(stream))
		}
	}
	if err != nil {
		return series.AsError(err).WithPrefix("the tags of %.256q select a status stream", stream.Name)
	}
	return nil
}

// getFirstStatusName returns the name of the preferred status stream of stream, or its own if it has none.
func getFirstStatusName(stream series.Stream) string {
	switch name := stream.Tags["status_stream"]; name {
	case statusname.None:
		return stream.Name
	case "":
		prefix, lastPart := statusname.GetFirstCandidate(stream.BaseName(), stream.Tags["unit"])
		return prefix + lastPart
	default:
		return name
	}
}

// AffectsStatusStream reports whether changes of tags can give a stream another status stream.
func AffectsStatusStream(changes map[string]string) bool {
	return slices.ContainsFunc([]string{"status_stream", statusname.ColumnTag, "unit"}, func(key string) bool {
		_, isChanged := changes[key]
		return isChanged
	})
}

// CheckTagUpdate refuses to replace a status stream outside p, whoever has chosen it. The kept statistics of stored
// can have its flags, and a query tells whether they agree with the words of the present status stream.
func (p Prefixes) CheckTagUpdate(stored, updated series.Stream) error {
	name := getFirstStatusName(stored)
	if len(p) == 0 || name == getFirstStatusName(updated) && stored.Tags[statusname.ColumnTag] == updated.Tags[statusname.ColumnTag] {
		return nil
	}
	if err := p.CheckChange(series.Named(name)); err != nil {
		return series.AsError(err).WithPrefix("the update replaces the status stream of %.256q", stored.Name)
	}
	return p.CheckWrite(updated)
}
