// Package columnar reads the tables of Arrow and Parquet files, in batches of bounded size.
package columnar

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

const (
	batchCellCount   = 1 << 18
	minBatchRowCount = 16
)

// Kind is the representation of the cells of a column.
type Kind int

// The kinds.
const (
	Unsupported Kind = iota // For example a list. Its cells are read as null.
	Float
	Integer
	Unsigned
	Boolean // The number 0 or 1.
	Decimal // A number that also has an exact text.
	Text
	Instant   // Unix nanoseconds.
	WallClock // A date and time without a time zone, as if it were in UTC.
)

// IsNumeric reports whether Vector.GetNumber applies.
func (k Kind) IsNumeric() bool {
	return k == Float || k == Integer || k == Unsigned || k == Boolean || k == Decimal
}

// Field describes a column.
type Field struct {
	Name, Unit string
	Kind       Kind
	// Tags is set only in an export, because the same keys have other meanings in the metadata of other programs.
	Tags map[string]string
}

// Vector holds consecutive cells of a column.
type Vector struct {
	kind    Kind
	present []bool
	words   []uint64 // The bits of a float64, an int64 or a uint64, unless kind is Text.
	texts   []string
}

func (v *Vector) appendWord(word uint64) {
	v.words, v.present = append(v.words, word), append(v.present, true)
}

func (v *Vector) appendText(text string) {
	v.texts, v.present = append(v.texts, text), append(v.present, true)
}

func (v *Vector) appendFloat(value float64) { v.appendWord(math.Float64bits(value)) }

// appendDecimal appends the nearest float64 to text, which has a decimal point.
func (v *Vector) appendDecimal(text string) error {
	value, ok := textformat.ParseFloat(text)
	if !ok {
		return fmt.Errorf("the decimal %.64q is outside the range of float64", text)
	}
	v.texts = append(v.texts, text)
	v.appendFloat(value)
	return nil
}

func (v *Vector) appendBoolean(value bool) {
	if value {
		v.appendWord(1)
	} else {
		v.appendWord(0)
	}
}

// appendTime appends a time that is count units after the Unix epoch.
func (v *Vector) appendTime(count int64, unit time.Duration) error {
	nanoseconds := count * int64(unit)
	if nanoseconds/int64(unit) != count {
		return fmt.Errorf("the time %d, in units of %v, is outside the years 1678 to 2261", count, unit)
	}
	v.appendWord(uint64(nanoseconds))
	return nil
}

func (v *Vector) appendNull() {
	if v.kind == Text || v.kind == Decimal {
		v.texts = append(v.texts, "")
	}
	if v.kind != Text {
		v.words = append(v.words, 0)
	}
	v.present = append(v.present, false)
}

func (v *Vector) isNull(row int) bool { return v.kind == Unsupported || !v.present[row] }

// GetNumber returns a cell of a numeric column, and false if it is null.
func (v *Vector) GetNumber(row int) (float64, bool) {
	switch word := v.words[row]; v.kind {
	case Integer:
		return float64(int64(word)), v.present[row]
	case Unsigned, Boolean:
		return float64(word), v.present[row]
	default:
		return math.Float64frombits(word), v.present[row]
	}
}

// FormatCell returns the exact text of a cell, or "" if it is null.
func (v *Vector) FormatCell(row int) string {
	if v.isNull(row) {
		return ""
	}
	var buffer [32]byte
	switch v.kind {
	case Text, Decimal:
		return v.texts[row]
	case Float:
		value := math.Float64frombits(v.words[row])
		if magnitude := math.Abs(value); magnitude > 1e-20 && magnitude < 1<<53 { // A time with an exponent counts as rounded.
			return strconv.FormatFloat(value, 'f', -1, 64)
		}
		return string(textformat.AppendFloat(buffer[:0], value))
	case Integer:
		return strconv.FormatInt(int64(v.words[row]), 10)
	case Unsigned, Boolean:
		return strconv.FormatUint(v.words[row], 10)
	}
	text := textformat.AppendTime(buffer[:0], int64(v.words[row]))
	if v.kind == WallClock {
		text = text[:len(text)-len("Z")]
	}
	return string(text)
}

// Batch holds consecutive rows. It shares no memory with other batches.
type Batch struct {
	Columns  []Vector
	RowCount int
}

// IsNullRow reports whether every cell of a row is null.
func (b *Batch) IsNullRow(row int) bool {
	for index := range b.Columns {
		if !b.Columns[index].isNull(row) {
			return false
		}
	}
	return true
}

// decoder appends to batch until it has rowCount rows, or returns io.EOF after the last row.
type decoder func(batch *Batch, rowCount int) error

// Reader reads one table.
type Reader struct {
	Fields []Field
	// IsExport is set if PhasorDB wrote the table: the time is followed by one column for each stream.
	IsExport   bool
	decodeNext decoder
	decodeTail decoder // Nil without random access.
}

func (r *Reader) countBatchRows() int {
	return max(minBatchRowCount, batchCellCount/max(1, len(r.Fields)))
}

// Read returns the next rows, or io.EOF.
func (r *Reader) Read() (Batch, error) { return r.decodeBatch(r.decodeNext, r.countBatchRows()) }

// ReadTail returns a few rows from the end of the table whose first batch is first. It returns io.EOF if there
// is no other batch, or if the input has no random access.
func (r *Reader) ReadTail(first Batch) (Batch, error) {
	if r.decodeTail == nil || first.RowCount < r.countBatchRows() {
		return Batch{}, io.EOF
	}
	return r.decodeBatch(r.decodeTail, 1+first.RowCount/64)
}

func (r *Reader) decodeBatch(decode decoder, rowCount int) (batch Batch, err error) {
	defer recoverFromDamage(&err)
	for _, field := range r.Fields {
		vector := Vector{kind: field.Kind, present: make([]bool, 0, rowCount)}
		if field.Kind != Text {
			vector.words = make([]uint64, 0, rowCount)
		}
		batch.Columns = append(batch.Columns, vector)
	}
	if err = decode(&batch, rowCount); errors.Is(err, io.EOF) && batch.RowCount > 0 {
		return batch, nil
	}
	return batch, err
}

// checkSingleFile returns an error if file has seam, which is the end of one file and the start of another, after offset.
// The index of the last of concatenated files would select bytes of the first.
func checkSingleFile(file *io.SectionReader, offset int64, seam string) error {
	buffer := make([]byte, 1<<16)
	for ; offset < file.Size(); offset += int64(len(buffer) - len(seam)) {
		size, err := file.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if bytes.Contains(buffer[:size], []byte(seam)) {
			return errors.New("it consists of concatenated files; import each as a separate file")
		}
	}
	return nil
}

// describeDamage does not wrap cause, so that the io.EOF of a truncated file is not taken for the end of its table.
func describeDamage(cause any) error {
	return fmt.Errorf("the file is truncated or damaged: %v", cause)
}

// recoverFromDamage is deferred around calls of the libraries, which index buffers with unchecked offsets of a file.
func recoverFromDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = describeDamage(cause)
	}
}
