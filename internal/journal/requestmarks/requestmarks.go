// Package requestmarks records which mutations of HTTP requests a range has, so that a repeated request takes effect only once.
//
// All attempts of a request give its mutations the same key and indexes, and a range receives
// them in that order. The range therefore has a mutation if and only if a mark of its key has reached its index.
package requestmarks

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// MaxStartTime is the highest valid StartTime.
	MaxStartTime = math.MaxInt64
	headerBytes  = 8
	markBytes    = 20
)

// Mark has the fields of a pb.RequestMark.
type Mark struct {
	Key, StartTime uint64
	Index          uint32
}

// Table has marks of one range. A key can have several. The zero value is empty.
type Table struct {
	Marks []Mark
	// MinStartTime is above the StartTime of every mark that was evicted.
	MinStartTime uint64
}

// AddMark records a mutation.
func (t *Table) AddMark(message *pb.RequestMark) {
	if last := len(t.Marks) - 1; last >= 0 && t.Marks[last].Key == message.Key && t.Marks[last].StartTime == message.StartTime {
		t.Marks[last].Index = max(t.Marks[last].Index, message.Index)
	} else {
		t.Marks = append(t.Marks, Mark{message.Key, message.StartTime, message.Index})
	}
}

// AddTable copies the marks and the evictions of other.
func (t *Table) AddTable(other Table) {
	t.Marks, t.MinStartTime = append(t.Marks, other.Marks...), max(t.MinStartTime, other.MinStartTime)
}

// FindHighestIndex returns 0 if key has no mark.
func (t *Table) FindHighestIndex(key uint64) (highest uint32) {
	for _, mark := range t.Marks {
		if mark.Key == key {
			highest = max(highest, mark.Index)
		}
	}
	return highest
}

// EvictFirst evicts the first count marks, and frees their memory.
func (t *Table) EvictFirst(count int) {
	for _, mark := range t.Marks[:count] {
		t.MinStartTime = max(t.MinStartTime, mark.StartTime+1)
	}
	t.Marks = slices.Clone(t.Marks[count:])
}

// KeepNewest evicts all but the maxCount marks with the highest StartTime.
func (t *Table) KeepNewest(maxCount int) {
	if len(t.Marks) <= maxCount {
		return
	}
	slices.SortFunc(t.Marks, func(a, b Mark) int {
		return cmp.Or(cmp.Compare(a.StartTime, b.StartTime), cmp.Compare(a.Key, b.Key), cmp.Compare(b.Index, a.Index))
	})
	t.Marks = slices.CompactFunc(t.Marks, func(a, b Mark) bool { return a.Key == b.Key && a.StartTime == b.StartTime })
	t.EvictFirst(max(len(t.Marks)-maxCount, 0))
}

// Encode returns nil for the zero value.
func (t *Table) Encode() []byte {
	if len(t.Marks) == 0 && t.MinStartTime == 0 {
		return nil
	}
	encoded := binary.LittleEndian.AppendUint64(make([]byte, 0, headerBytes+len(t.Marks)*markBytes), t.MinStartTime)
	for _, mark := range t.Marks {
		encoded = binary.LittleEndian.AppendUint64(encoded, mark.Key)
		encoded = binary.LittleEndian.AppendUint64(encoded, mark.StartTime)
		encoded = binary.LittleEndian.AppendUint32(encoded, mark.Index)
	}
	return encoded
}

// Decode reverses Encode. For a malformed table, it returns one that has evicted everything.
func Decode(encoded []byte) Table {
	if len(encoded) == 0 {
		return Table{}
	}
	if len(encoded)%markBytes != headerBytes {
		return Table{MinStartTime: math.MaxUint64}
	}
	table := Table{MinStartTime: binary.LittleEndian.Uint64(encoded)}
	for mark := range slices.Chunk(encoded[headerBytes:], markBytes) {
		table.Marks = append(table.Marks,
			Mark{binary.LittleEndian.Uint64(mark), binary.LittleEndian.Uint64(mark[8:]), binary.LittleEndian.Uint32(mark[16:])})
	}
	return table
}
