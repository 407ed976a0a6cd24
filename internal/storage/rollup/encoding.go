package rollup

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/series"
)

const (
	// The first byte of a block is plainVersion, or conflictsVersion if it ends with conflictColumns. No block of points starts with either.
	plainVersion     = 1
	conflictsVersion = 2
	// MaxBlockRollups is the number of rollups that a block can have.
	MaxBlockRollups = codec.MaxPoints
)

// column is one field of the rollups of a block. An integer field is below 2^53, because a rollup spans at most a day.
type column[Row any] struct {
	get func(*Row) float64
	set func(*Row, float64)
}

func newColumn[Row any, Field uint64 | float64](locate func(*Row) *Field) column[Row] {
	return column[Row]{func(row *Row) float64 { return float64(*locate(row)) }, func(row *Row, value float64) { *locate(row) = Field(value) }}
}

// docs/internals/formats/tree.md specifies the columns. Each can use the earlier ones.
var (
	totalColumns = []column[Totals]{
		newColumn(func(t *Totals) *uint64 { return &t.Count }),
		newColumn(func(t *Totals) *uint64 { return &t.NonFinite }),
		newColumn(func(t *Totals) *float64 { return &t.Min }),
		newColumn(func(t *Totals) *float64 { return &t.Max }),
		newColumn(func(t *Totals) *float64 { return &t.Sum }),
		newColumn(func(t *Totals) *float64 { return &t.SquaredDeviation }),
		newColumn(func(t *Totals) *float64 { return &t.Vectors.Sine }),
		newColumn(func(t *Totals) *float64 { return &t.Vectors.Cosine }),
	}
	rollupColumns = []column[Rollup]{
		newColumn(func(r *Rollup) *uint64 { return &r.MaxGap }),
		newColumn(func(r *Rollup) *float64 { return &r.FullTurn }),
		{func(r *Rollup) float64 { return max(convertFlag(r.HasStatus), float64(r.FlagDigest)) }, func(r *Rollup, value float64) {
			if r.HasStatus = value != 0; value >= float64(EmptyFlagDigest) {
				r.FlagDigest = FlagDigest(value)
			}
		}},
		{func(r *Rollup) float64 { return convertFlag(r.hasFlaggedSamples()) }, func(r *Rollup, value float64) {
			if r.Unflagged = (Totals{}); value == 0 {
				r.Unflagged = r.Totals
			}
		}},
	}
	conflictColumns = []column[Rollup]{newColumn(func(r *Rollup) *uint64 { return &r.Conflicts })}
)

// selectLastColumns returns the version that block must have, and the columns that only this version has.
func selectLastColumns(block []byte) (version byte, _ []column[Rollup]) {
	if len(block) > 0 && block[0] == conflictsVersion {
		return conflictsVersion, conflictColumns
	}
	return plainVersion, nil
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

func (r *Rollup) hasFlaggedSamples() bool { return r.Unflagged.Count != r.Count }

// table holds the rows of a block for each group of columns, and the memory of one column.
type table struct {
	rollups        []*Rollup
	all, unflagged []*Totals
	times          []int64
	values         []float64
}

func newTable(rollups []Rollup) *table {
	t := &table{rollups: make([]*Rollup, len(rollups)), all: make([]*Totals, len(rollups))}
	for index := range rollups {
		t.rollups[index], t.all[index] = &rollups[index], &rollups[index].Totals
	}
	return t
}

func (t *table) selectUnflagged() {
	for _, row := range t.rollups {
		if row.hasFlaggedSamples() {
			t.unflagged = append(t.unflagged, &row.Unflagged)
		}
	}
}

// Encode returns the block of 1 to MaxBlockRollups rollups, which are in time order.
func Encode(rollups []Rollup) []byte {
	t := newTable(rollups)
	t.selectUnflagged()
	// The times of all columns start at series.MinTime, so that a search for the lost leaves of points accepts none of them.
	origin := rollups[0].First - series.MinTime
	for _, row := range t.rollups {
		t.times, t.values = append(t.times, row.First-origin), append(t.values, float64(row.Last-row.First))
	}
	block := []byte{plainVersion}
	if slices.ContainsFunc(rollups, func(row Rollup) bool { return row.Conflicts > 0 }) {
		block[0] = conflictsVersion
	}
	_, lastColumns := selectLastColumns(block)
	block = wire.AppendBytes(binary.LittleEndian.AppendUint64(block, uint64(origin)), codec.Append(nil, t.times, t.values))
	for index := range t.times {
		t.times[index] = series.MinTime + int64(index)
	}
	block = appendColumns(block, t, totalColumns, t.all)
	block = appendColumns(block, t, rollupColumns, t.rollups)
	block = appendColumns(block, t, totalColumns, t.unflagged)
	return appendColumns(block, t, lastColumns, t.rollups)
}

// appendColumns stores a column of zeros as an empty field.
func appendColumns[Row any](block []byte, t *table, columns []column[Row], rows []*Row) []byte {
	var field []byte
	for _, current := range columns {
		var bits uint64
		for index, row := range rows {
			t.values[index] = current.get(row)
			bits |= math.Float64bits(t.values[index])
		}
		if field = field[:0]; bits != 0 {
			field = codec.Append(field, t.times[:len(rows)], t.values[:len(rows)])
		}
		block = wire.AppendBytes(block, field)
	}
	return block
}

// Decode returns the rollups of block in the memory of reuse. An error has series.CodeDataLoss.
func Decode(block []byte, reuse []Rollup) ([]Rollup, error) {
	version, lastColumns := selectLastColumns(block)
	decoder := wire.NewDecoder(block, version)
	origin := int64(decoder.ReadUint64())
	times, spans, err := codec.Decode(decoder.ReadBytes(), nil, nil)
	if err != nil {
		decoder.Failf("times: %v", err)
	}
	rollups := slices.Grow(reuse[:0], len(times))[:len(times)]
	clear(rollups)
	for index, first := range times {
		rollups[index].First, rollups[index].Last = origin+first, origin+first+int64(spans[index])
	}
	t := newTable(rollups)
	t.times, t.values = times, spans
	readColumns(decoder, t, totalColumns, t.all)
	readColumns(decoder, t, rollupColumns, t.rollups)
	t.selectUnflagged()
	readColumns(decoder, t, totalColumns, t.unflagged)
	readColumns(decoder, t, lastColumns, t.rollups)
	for index, row := range t.rollups {
		if row.Count == 0 || max(row.NonFinite, row.Unflagged.Count, row.Conflicts) > row.Count || row.Last < row.First || index > 0 && row.First <= rollups[index-1].Last {
			decoder.Failf("rollup %d is inconsistent: count=%d first=%d last=%d", index, row.Count, row.First, row.Last)
		}
		row.finish()
	}
	if err := decoder.Finish(); err != nil {
		return nil, series.Errorf(series.CodeDataLoss, "decode the statistics of expired points: %v", err)
	}
	return rollups, nil
}

// MeasureBlock returns the length of the block that data starts with, or 0 if its first fields cannot be those of one.
func MeasureBlock(data []byte) int {
	version, lastColumns := selectLastColumns(data)
	if len(data) == 0 || data[0] != version {
		return 0
	}
	decoder := wire.NewDecoder(data, version)
	decoder.ReadUint64()
	for range 1 + 2*len(totalColumns) + len(rollupColumns) + len(lastColumns) {
		decoder.ReadBytes()
	}
	if decoder.GetError() != nil {
		return 0
	}
	return len(data) - decoder.CountRemainingBytes()
}

func readColumns[Row any](decoder *wire.Decoder, t *table, columns []column[Row], rows []*Row) {
	for _, current := range columns {
		var err error
		if field := decoder.ReadBytes(); len(field) > 0 {
			t.times, t.values, err = codec.Decode(field, t.times[:0], t.values[:0])
		} else {
			t.values = slices.Grow(t.values[:0], len(rows))[:len(rows)]
			clear(t.values)
		}
		if err != nil || len(t.values) != len(rows) {
			decoder.Failf("a column has %d values, expected %d (%v)", len(t.values), len(rows), err)
			return
		}
		for index, row := range rows {
			current.set(row, t.values[index])
		}
	}
}

// finish sets the fields that a block omits.
func (r *Rollup) finish() {
	r.Unflagged.First, r.Unflagged.Last, r.Unflagged.MaxGap = r.First, r.Last, r.MaxGap
	if r.FullTurn != 0 {
		r.Vectors.Count, r.Unflagged.Vectors.Count = float64(r.FiniteCount()), float64(r.Unflagged.FiniteCount())
	}
}
