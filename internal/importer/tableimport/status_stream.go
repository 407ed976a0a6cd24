package tableimport

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

func (l *layout) recordSampleKeys() {
	l.valueIndexes = make(map[string]int, len(l.values))
	for index, column := range l.values {
		l.valueIndexes[column.Name] = index
	}
	l.sampleKeys, l.sampleStreamKeys = map[string]bool{}, map[string]bool{}
	for _, row := range l.sample.data {
		key := string(appendKey(nil, row, l.keys))
		l.sampleKeys[key] = true
		if slices.ContainsFunc(l.values, func(column Column) bool { return column.isGeneric && !isMissing(row.cell(column.index)) }) {
			l.sampleStreamKeys[key] = true
		}
	}
}

// tagStatusStreams takes the runs of one key, one for each element of l.values. A query would take the slash in
// a name such as "V A/B" for the end of a device's prefix, so such a column gets the tag status_stream. So does one such as "Bus::VA".
// The stream of a column such as "Value" has the name of its key, and is therefore not beside KEY/Status. It gets the tag
// status_column, which does not hide a signal STAT of a later row or file, unless the statuses of a shorter key are beside it.
func (l *layout) tagStatusStreams(runs []importer.Run) {
	for index, column := range l.values {
		hasKeyName := column.isGeneric && len(l.keys) > 0
		placementKey, _, hasPlacementKey := strings.Cut(column.Name, series.KeySeparator)
		if l.isExport || !hasKeyName && !hasPlacementKey && !strings.Contains(column.Name, "/") || runs[index].Tags["status_stream"] != "" {
			continue
		}
		siblingNames, exists := statusname.ListCandidates(column.Name, column.Unit), func(name string) bool { _, isColumn := l.valueIndexes[name]; return isColumn }
		if hasKeyName {
			siblingNames, exists = statusname.ListCandidates(runs[index].Name, runs[index].Unit), func(key string) bool { return l.sampleKeys[key] }
		}
		statusNames := statusname.ListCandidates("", "")
		if hasPlacementKey && !hasKeyName { // A query finds by name only the siblings with the same placement key.
			statusNames = slices.Concat(siblingNames, statusNames)
			siblingNames = slices.DeleteFunc(siblingNames, func(name string) bool { return !strings.HasPrefix(name, placementKey+series.KeySeparator) })
		}
		hasSibling := slices.ContainsFunc(siblingNames, exists)
		if hasSibling && !hasKeyName {
			continue
		}
		// A query is refused if a stream has either tag and no status stream exists.
		hasSiblingStream := hasSibling && slices.ContainsFunc(siblingNames, func(key string) bool { return l.sampleStreamKeys[key] })
		for _, name := range statusNames {
			statusIndex, isColumn := l.valueIndexes[name]
			if isColumn && (hasSiblingStream || len(runs[statusIndex].Points.Times) > 0) {
				tags := map[string]string{"status_stream": runs[statusIndex].Name}
				if hasSibling || hasKeyName && !l.sampleKeys[path.Dir(siblingNames[0])] {
					tags = map[string]string{statusname.ColumnTag: name}
				}
				maps.Copy(tags, runs[index].Tags)
				runs[index].Tags = tags
				break
			}
		}
	}
}
