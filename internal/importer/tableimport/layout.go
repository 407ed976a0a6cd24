package tableimport

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"
	"unicode"

	"github.com/phasordb/phasordb/internal/formats/csvw"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
)

var (
	genericNamePattern = regexp.MustCompile(`(?i)^_?(?:value|val|reading) *(?:[(\[].*[)\]])?$`)
	// A column of cells such as "1.5 V", "(1.5)", "1_000" or "‘1.5’" is an error, and not text to ignore.
	decoratedNumberPattern = regexp.MustCompile(`^[-+(]?\d+([.,]\d+\D{1,6}|[ %°)]\D{0,5})$|^[-+]?\d{1,3}(_\d+)+(\.\d+)?$|` +
		"^['`\\p{Pi}„][-+]?[\\d.,]+['`\\p{Pi}\\p{Pf}]$")
)

// Column is a column of a file.
type Column struct {
	Name string
	// Unit is from the metadata of the file, or else from a row below the header, or else from brackets in Name.
	Unit string

	index         int
	parserIndex   int    // The element of layout.times that gives the times of the values.
	radix         int    // 10, 16, ambiguousRadix, presumedDecimal or unknownWordRadix.
	isGeneric     bool   // The name is one such as "Value", which adds nothing to a key.
	isNumeric     bool   // The cells are numbers in a columnar file, and need no parsing.
	hasUnitColumn bool   // The column at layout.unitIndex gives the unit of each cell.
	kind          string // As in importer.Run.

	ambiguousMarks string // The characters that can be a decimal mark or a thousands separator.
}

// layout is the structure of a file.
type layout struct {
	sample      sample
	times       []timeParser // More than one if each series has its own time column.
	decimalMark string
	radixes     map[string]int
	values      []Column
	texts       []Column
	keys        []Column  // None in the wide layout.
	unitIndex   int       // The column with the unit of each key, or -1.
	guard       *keyGuard // May be nil.

	// sampleKeys has the keys of the rows of the sample, and sampleStreamKeys those with a value in a generic column.
	sampleKeys, sampleStreamKeys map[string]bool
	valueIndexes                 map[string]int // The element of values that has each name.

	cellWidths     []int // The result of measureCellWidths, or nil if short rows are allowed.
	unnamedIndexes []int // The columns that have no name, and are empty in the sample.

	metadata map[int]csvw.Column // By the index of the column.
	// resemblesExport is set if an export can have written the sample, and isExport if its metadata confirms that.
	resemblesExport, isExport bool
}

// detectLayout analyzes the first rows of a file.
func detectLayout(survey survey, options Options) (*layout, error) {
	rows, err := readRows(survey.head, survey.dialect, sampleRowCount)
	if err != nil {
		return nil, err
	}
	if len(rows) < 2 {
		return nil, errors.New("expected a header row and at least one data row")
	}
	result := &layout{decimalMark: options.DecimalMark, radixes: options.Radixes, unitIndex: -1}
	options = result.detectExport(rows, survey, options)
	timeIndexes, err := findTimeColumns(rows, options.TimeColumn)
	if err != nil {
		return nil, err
	}
	if result.sample, err = newSample(rows, timeIndexes[0]); err != nil {
		return nil, err
	}
	result.applyMetadata(options.Metadata, survey)
	if result.times, err = newTimeParsers(result.sample, timeIndexes, options); err != nil {
		return nil, err
	}
	if err := result.classifyColumns(survey, options); err != nil {
		return nil, err
	}
	if err := result.selectKeys(survey, options); err != nil {
		return nil, err
	}
	if err := cmp.Or(result.checkColumns(options), result.checkPossibleExport(survey, options), result.checkUnusedTimeParts(options)); err != nil {
		return nil, err
	}
	result.selectUnitColumn()
	result.recordSampleKeys()
	if !options.AllowShortRows {
		result.cellWidths = result.sample.measureCellWidths()
	}
	if result.decimalMark == "" {
		err = result.detectDecimalMark(survey.separator)
	}
	for index, parser := range result.times {
		if !survey.isNumeric(parser.index) {
			result.times[index].decimalMark = result.decimalMark
		}
	}
	return result, err
}

// classifyColumns sets the values and the texts.
func (l *layout) classifyColumns(survey survey, options Options) error {
	header, data := l.sample.header, l.sample.data
	indexes := map[string]int{}
	for _, column := range l.sample.listColumns(options.Exclude) {
		index := column.index
		column.parserIndex = l.findParser(index)
		if l.times[column.parserIndex].usesColumn(index) {
			continue
		}
		column.isNumeric = survey.isNumeric(index)
		column.radix = l.selectRadix(column)
		var valueCount, textCount int
		for _, row := range data {
			if cell := row.cell(index); isValue(cell) || decoratedNumberPattern.MatchString(cell) {
				valueCount++
			} else if !isMissing(cell) {
				textCount++
			}
		}
		switch earlier, isRepeated := indexes[column.Name]; {
		case textCount > 0 && valueCount == 0 && column.radix != 16:
			l.texts = append(l.texts, column)
			continue
		case column.Name == "" && index == 0 && valueCount > 0 && isRowNumbers(data):
			continue
		case column.Name == "" && valueCount > 0:
			return newUnnamedColumnError(header.line, index)
		case column.Name == "":
			l.unnamedIndexes = append(l.unnamedIndexes, index)
			continue
		case isRepeated:
			return fmt.Errorf("line %d: columns %d and %d are both named %q", header.line, earlier+1, index+1, column.Name)
		}
		if err := importer.CheckEncoding([]byte(column.Name)); err != nil && !l.isExport {
			return fmt.Errorf("line %d: %w", header.line, err)
		}
		if err := checkUnitAmbiguity(column.Name); err != nil && !l.isExport && l.metadata[index].Unit == "" {
			return fmt.Errorf("line %d: %w", header.line, err)
		}
		column.Unit = cmp.Or(l.metadata[index].Unit, findUnit(column.Name), l.sample.findUnitBelowHeader(column))
		column.kind = cmp.Or(l.metadata[index].Tags["kind"], detectKind(column, data...))
		if l.isExport {
			column.Unit, column.kind = l.metadata[index].Unit, l.metadata[index].Tags["kind"]
		}
		column.isGeneric = genericNamePattern.MatchString(column.Name) && !l.hasGenericColumn()
		indexes[column.Name] = index
		l.values = append(l.values, column)
	}
	return nil
}

func newUnnamedColumnError(line, columnIndex int) error {
	return fmt.Errorf("line %d: column %d has values but no name; add a name, or pass --exclude ''", line, columnIndex+1)
}

// findParser returns the index in l.times of the last time column up to columnIndex, or 0.
func (l *layout) findParser(columnIndex int) int {
	count := sort.Search(len(l.times), func(index int) bool { return l.times[index].index > columnIndex })
	return max(count-1, 0)
}

// checkColumns rejects options that name no column, and a file without values.
func (l *layout) checkColumns(options Options) error {
	for _, name := range options.Exclude {
		if _, err := l.sample.findColumn("--exclude", name); err != nil {
			return err
		}
	}
	for name := range options.Radixes {
		if name != AllWords && len(l.keys) == 0 && !l.hasValueColumn(name) {
			return fmt.Errorf("--radix %q: the header on line %d has no such column of values", name, l.sample.header.line)
		}
	}
	if len(l.values) == 0 {
		return fmt.Errorf("line %d: no column other than the time contains numbers", l.sample.header.line)
	}
	return nil
}

func (l *layout) hasGenericColumn() bool {
	return slices.ContainsFunc(l.values, func(column Column) bool { return column.isGeneric })
}

func (l *layout) hasValueColumn(name string) bool {
	return slices.ContainsFunc(l.values, func(column Column) bool { return column.Name == name })
}

// isSeriesAbsent reports whether row has neither a time nor a value for an element of l.times.
func (l *layout) isSeriesAbsent(row row, parserIndex int) bool {
	end := len(row.cells)
	if parserIndex+1 < len(l.times) {
		end = l.times[parserIndex+1].index
	}
	for index := l.times[parserIndex].index; index < end; index++ {
		if !isMissing(row.cell(index)) {
			return false
		}
	}
	return parserIndex > 0 || l.values[0].index > l.times[0].index
}

// describeStream returns column with the name, the unit and the radix of its stream for key, which is that of row.
func (l *layout) describeStream(column Column, key string, row row) Column {
	if len(l.keys) == 0 {
		return column
	}
	stream := column
	stream.Name = cleanName(key)
	if column.isGeneric {
		stream.Unit = cmp.Or(findUnit(stream.Name), column.Unit)
		if column.radix == 10 && !column.isNumeric && l.radixes[column.Name] == 0 && wordNamePattern.MatchString(key) {
			stream.radix = cmp.Or(l.radixes[AllWords], selectUnknownRadix(key))
		}
	} else {
		stream.Name += "/" + column.Name
	}
	stream.radix = cmp.Or(l.radixes[stream.Name], stream.radix)
	if hasBooleanType := column.isNumeric && column.kind == importer.KindBoolean; column.isGeneric && !hasBooleanType {
		stream.kind = detectKind(stream, row)
	}
	return stream
}

// cleanName converts a cell to a part of a stream name.
func cleanName(cell string) string {
	return textformat.UnescapeCell(strings.Join(strings.FieldsFunc(cell, isLineBreak), " "))
}

// normalizeName keeps the letters, in lower case, and the digits of a name, so that "Device ID" equals "device_id".
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func isLineBreak(character rune) bool {
	return character == '\n' || character == '\r' || character == '\t'
}

// isRowNumbers reports whether the first column is the index that pandas and R write.
func isRowNumbers(data []row) bool {
	first, _ := parseValue(data[0].cell(0), ".")
	for offset, row := range data {
		if number, _ := parseValue(row.cell(0), "."); number != first+float64(offset) {
			return false
		}
	}
	return first == 0 || first == 1
}
