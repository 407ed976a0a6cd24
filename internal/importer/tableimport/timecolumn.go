package tableimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

var (
	timeNamePattern = regexp.MustCompile(`(?i)^[#_ ]*(?:(?:utc|gmt|unix|epoch|local)[ _-]?)?` +
		`(?:time ?stamps?|time|date[ _/-]?time|date|epoch|ts|t|utc)(?:[ _]*[(\[](.*)[)\]]|[ _](\pL{1,3}))?$`)
	timeWordPattern = regexp.MustCompile(`(?i)time|date|epoch|ticks|^(?:ts?|utc|soc)(?:$|\PL)`)
	nameWordPattern = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+|\p{Lo}+`)
	clockPattern    = regexp.MustCompile(`^\d\d?:\d\d`)
	// A spreadsheet displays and saves a time with a fraction as minutes and seconds.
	minutesOnlyPattern = regexp.MustCompile(`^\d\d?:\d\d[.,]\d+$`)
)

func isTimeLike(cell string) bool {
	return textformat.IsDate(cell) || cell != "" && strings.ContainsAny(cell[:1], "-+0123456789") && isValue(cell)
}

// findTimeColumns returns the indexes of the best candidates for the time column of
// the sample rows. In order of preference, they are the columns called name, those
// with a usual name, those of dates, or those of Unix times.
func findTimeColumns(rows []row, name string) ([]int, error) {
	width := 0
	for _, row := range rows {
		width = max(width, len(row.cells))
	}
	hasName := timeNamePattern.MatchString
	if name != "" {
		hasName = func(cell string) bool { return strings.EqualFold(cell, name) }
	}
	var namedAbsolute, named, dated, epochs []int
	var formError error
	for index := range width {
		var isNamed bool
		var timeCount, dateCount, epochCount int
		for _, row := range rows {
			cell := row.cell(index)
			if !isTimeLike(cell) {
				if formError == nil && (isNamed || name == "") && clockPattern.MatchString(cell) {
					formError = describeMissingDate(row.line, cell)
				}
				if inner := strings.TrimFunc(cell, isEnclosing); formError == nil &&
					(textformat.IsDate(inner) || isAbsoluteNumber(inner)) && len(row.cells) > 1 {
					formError = fmt.Errorf("line %d: the time %.64q is enclosed in quotes or brackets that import does not read; "+
						"remove them, or use double or single quotes", row.line, cell)
				}
				isNamed = isNamed || timeCount < 3 && hasName(cell) // Up to two values may be in title rows.
				continue
			}
			timeCount++
			if textformat.IsDate(cell) {
				dateCount++
			} else if isAbsoluteNumber(cell) {
				epochCount++
			}
		}
		// A date in a title row does not make a time column.
		isMajority := func(count int) bool { return 2*count > timeCount }
		switch {
		case isNamed && isMajority(dateCount+epochCount):
			namedAbsolute = append(namedAbsolute, index)
		case isNamed && timeCount > 0:
			named = append(named, index)
		case isMajority(dateCount):
			dated = append(dated, index)
		case isMajority(epochCount):
			epochs = append(epochs, index)
		}
	}
	if number, err := strconv.Atoi(name); err == nil && number >= 1 && number <= width {
		return []int{number - 1}, nil
	}
	if name != "" {
		dated, epochs = nil, nil
	}
	for _, candidates := range [][]int{namedAbsolute, named, dated, epochs} {
		if len(candidates) > 0 {
			return candidates, nil
		}
	}
	if formError != nil {
		return nil, formError
	}
	if name != "" {
		return nil, fmt.Errorf("--time-column %q: no column with that name contains times", name)
	}
	return nil, errors.New("no time column: no column contains dates such as 2024-01-31 12:00:00 or Unix times; " +
		"name it with --time-column, or set the field separator with --separator")
}

func isEnclosing(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character)
}

// describeMissingDate returns the error for a cell that has only a time of day, or a part of one.
func describeMissingDate(line int, cell string) error {
	if minutesOnlyPattern.MatchString(cell) {
		return fmt.Errorf("line %d: the time %q has no date or hour; a spreadsheet saves times like this unless "+
			"their cells have a format such as yyyy-mm-dd hh:mm:ss.000", line, cell)
	}
	return fmt.Errorf("line %d: the time %.64q has no date; the time column must be a column of dates", line, cell)
}

// containsTimes reports whether column has dates, or has the name and the magnitude of numeric times.
func (s sample) containsTimes(column Column) bool {
	cell := s.findFirstCell(column.index)
	return textformat.IsDate(cell) || timeWordPattern.MatchString(column.Name) && isAbsoluteNumber(cell)
}

// findSeriesTimeColumns returns the time columns of a file in which each is followed by its own values, or nil. Their
// names must differ only in numbers and in words of the next name: Time and Time2, but not Time and Received.
func (s sample) findSeriesTimeColumns(excludedNames []string) (indexes []int) {
	var timeName string
	var stems []string
	for _, column := range s.listColumns(excludedNames) {
		needsValues := len(stems) < len(indexes)
		if s.containsTimes(column) {
			if needsValues {
				return nil
			}
			indexes, timeName = append(indexes, column.index), column.Name
		} else if needsValues && isValue(s.findFirstCell(column.index)) {
			stems = append(stems, removeWords(timeName, column.Name))
		}
	}
	if len(indexes) < 2 || len(stems) < len(indexes) || len(slices.Compact(stems)) > 1 {
		return nil
	}
	return indexes
}

// removeWords returns the words of name that other lacks, in lower case and without single letters.
func removeWords(name, other string) string {
	otherWords := nameWordPattern.FindAllString(other, -1)
	words := slices.DeleteFunc(nameWordPattern.FindAllString(name, -1), func(word string) bool {
		isSame := func(otherWord string) bool { return strings.EqualFold(word, otherWord) }
		return len(word) == 1 || slices.ContainsFunc(otherWords, isSame)
	})
	return strings.ToLower(strings.Join(words, ""))
}

// newTimeParsers returns one parser, or one for each series that has its own time column.
// candidates is the result of findTimeColumns.
func newTimeParsers(sample sample, candidates []int, options Options) (parsers []timeParser, err error) {
	indexes := sample.findSeriesTimeColumns(options.Exclude)
	if options.TimeColumn != "" || !slices.Contains(indexes, candidates[0]) {
		if len(candidates) > 1 {
			return nil, fmt.Errorf("columns %d and %d both contain times; choose one with --time-column",
				candidates[0]+1, candidates[1]+1)
		}
		indexes = candidates
	}
	for _, index := range indexes {
		parser, err := newTimeParser(sample, index, options)
		if err != nil {
			return nil, err
		}
		parsers = append(parsers, parser)
	}
	parsers[0].subsecond, err = detectSubsecond(sample, parsers[0], options)
	if err == nil && parsers[0].subsecond != nil && len(parsers) > 1 {
		err = fmt.Errorf("column %q completes one of several time columns; import each series with --time-column and --exclude",
			parsers[0].subsecond.Column)
	}
	return parsers, err
}
