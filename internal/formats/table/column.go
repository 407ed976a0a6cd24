package table

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// NewColumn returns a column with the name, the unit and the value tags of stream.
func NewColumn(stream series.Stream) Column {
	tags := maps.Clone(stream.Tags)
	maps.DeleteFunc(tags, func(key, _ string) bool { return !slices.Contains(ValueTagKeys, key) })
	return Column{Name: stream.Name, Unit: stream.Tags["unit"], Tags: tags}
}
