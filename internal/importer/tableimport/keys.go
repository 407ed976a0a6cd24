package tableimport

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// This file detects the long layout, in which key columns say to which device or signal a row belongs.
// A column is a key only if its name says so, or if rows would otherwise overwrite each other. A column that may be one is an error.

// appendKey appends the cells of row in columns, separated by slashes.
func appendKey(buffer []byte, row row, columns []Column) []byte {
	for index := range columns {
		if index > 0 {
			buffer = append(buffer, '/')
		}
		buffer = append(buffer, trimZeroFraction(row.cell(columns[index].index))...)
	}
	return buffer
}

// conflicts compares each row with the earlier rows that have its key.
type conflicts struct {
	rowCount, keyCount int
	repeatCount        int // The rows that have the time of one of them.
	overlapCount       int // The rows that are neither later nor earlier than all of them.
}

func countConflicts(rows []timedRow, keys []Column) conflicts {
	type group struct {
		times            []int64
		minTime, maxTime int64
	}
	result := conflicts{rowCount: len(rows)}
	groups := map[string]*group{}
	var key []byte
	for _, row := range rows {
		key = appendKey(key[:0], row.row, keys)
		current := groups[string(key)]
		if current == nil {
			current = &group{minTime: row.time, maxTime: row.time}
			groups[string(key)] = current
		} else if row.time >= current.minTime && row.time <= current.maxTime {
			result.overlapCount++
		}
		current.times = append(current.times, row.time)
		current.minTime, current.maxTime = min(current.minTime, row.time), max(current.maxTime, row.time)
	}
	for _, current := range groups {
		slices.Sort(current.times)
		result.repeatCount += len(current.times) - len(slices.Compact(current.times))
	}
	result.keyCount = len(groups)
	return result
}

// isSystematic reports whether count rows are too many to be accidents such as a leap second.
func (c conflicts) isSystematic(count int) bool { return count > 0 && 5*count >= c.rowCount }

// isResolvedBy reports whether the keys that gave next remove nearly all of a systematic kind of conflict.
func (c conflicts) isResolvedBy(next conflicts) bool {
	if c.isSystematic(c.repeatCount) {
		return 3*next.repeatCount < c.repeatCount && !next.isSystematic(next.repeatCount)
	}
	return c.isSystematic(c.overlapCount) && next.overlapCount == 0 && 2*next.keyCount < next.rowCount
}

// detectKeys returns the key columns in file order, or none for the wide layout.
func detectKeys(candidates []keyCandidate, rows []timedRow) []Column {
	var keys, possibleKeys, units []Column
	isLong := slices.ContainsFunc(candidates, keyCandidate.isCertainKey)
	hasOneTime := !slices.ContainsFunc(rows, func(row timedRow) bool { return row.time != rows[0].time })
	for _, candidate := range candidates {
		switch {
		case candidate.hasKeyName():
			keys = append(keys, candidate.Column)
		case !candidate.mayResolveConflicts(hasOneTime):
		case unitNamePattern.MatchString(candidate.normalizedName): // Signals can differ in their units too, but any other column is a better name for them.
			units = append(units, candidate.Column)
		default:
			possibleKeys = append(possibleKeys, candidate.Column)
		}
	}
	if extended := extendKeys(keys, append(possibleKeys, units...), rows); extended != nil {
		keys, isLong = extended, true
	}
	if !isLong && (len(keys) == 0 || countConflicts(rows, keys).overlapCount == countConflicts(rows, nil).overlapCount) {
		return nil
	}
	slices.SortFunc(keys, func(a, b Column) int { return cmp.Compare(a.index, b.index) })
	return keys
}

// extendKeys greedily adds elements of possibleKeys to keys. It returns nil unless that resolves the conflicts of rows.
func extendKeys(keys, possibleKeys []Column, rows []timedRow) []Column {
	const maxAddedKeys = 4
	initial := countConflicts(rows, keys)
	if initial.overlapCount == 0 {
		return nil
	}
	best := initial
	for range maxAddedKeys {
		var added *Column
		for _, column := range possibleKeys {
			next := countConflicts(rows, append(slices.Clip(keys), column))
			if next.repeatCount < best.repeatCount || !initial.isSystematic(initial.repeatCount) && next.overlapCount < best.overlapCount {
				added, best = &column, next
			}
		}
		if added == nil {
			break
		}
		keys = append(slices.Clip(keys), *added)
	}
	if !initial.isResolvedBy(best) {
		return nil
	}
	return keys
}

// checkTimeParts returns an error if one of candidates, which are not keys, may divide the second.
func checkTimeParts(candidates []keyCandidate, keys []Column, rows []timedRow) error {
	remaining := countConflicts(rows, keys)
	for _, candidate := range sortSawtoothsFirst(candidates, rows) {
		if candidate.isText || !candidate.isTimePart() || !remaining.isSystematic(remaining.repeatCount) ||
			countConflicts(rows, append(slices.Clip(keys), candidate.Column)).repeatCount == remaining.repeatCount {
			continue
		}
		first, last := int64(math.MaxInt64), int64(math.MinInt64)
		for _, row := range rows {
			if number, isInteger := parseInteger(row.cell(candidate.index)); isInteger {
				first, last = min(first, number), max(last, number)
			}
		}
		return fmt.Errorf("rows with the same time differ in column %q, whose first rows have the numbers %d..%d; "+
			"if it divides the second, pass --subsecond %q with its whole range, and otherwise --exclude %[1]q",
			candidate.Name, first, last, candidate.Name+"=FIRST..LAST")
	}
	return nil
}

// sortSawtoothsFirst moves a column such as "ConvNum" before one such as "Index", which numbers all rows.
func sortSawtoothsFirst(candidates []keyCandidate, rows []timedRow) []keyCandidate {
	var sawtooths, others []keyCandidate
	for _, candidate := range candidates {
		if candidate.isTimePart() && isSawtooth(candidate.Column, rows) {
			sawtooths = append(sawtooths, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return append(sawtooths, others...)
}

// checkUndecidedColumns returns an error if one of candidates, which are not keys, may distinguish rows that would be stored in one stream.
func checkUndecidedColumns(candidates []keyCandidate, keys []Column, rows []timedRow) error {
	remaining := countConflicts(rows, keys)
	addKey := func(candidate keyCandidate) conflicts {
		return countConflicts(rows, append(slices.Clip(keys), candidate.Column))
	}
	for _, candidate := range candidates {
		if candidate.distinctCount > 1 && candidate.mayIdentify() && addKey(candidate).keyCount > remaining.keyCount {
			return fmt.Errorf("column %q can describe one device or distinguish several; %s", candidate.Name, adviseOnKey(keys, candidate.Name))
		}
	}
	for _, candidate := range candidates {
		if !candidate.isText && !candidate.isAnnotation() && remaining.isSystematic(remaining.repeatCount) &&
			(candidate.isRepetitive || candidate.hasIdentifierName() || isSawtooth(candidate.Column, rows)) && addKey(candidate).repeatCount == 0 {
			return fmt.Errorf("rows with the same time differ in column %q, and would overwrite each other; "+
				"if it divides the second, pass --subsecond %q; %s", candidate.Name, candidate.Name+"=FIRST..LAST", adviseOnKey(keys, candidate.Name))
		}
	}
	return nil
}

// checkRepeatedTimes returns an error if so many rows would replace other values that the times or the keys must be incomplete.
func (l *layout) checkRepeatedTimes(rows []timedRow) error {
	const maxAccidentCount = 10
	all := countConflicts(rows, l.keys)
	if all.repeatCount <= maxAccidentCount || len(l.times) > 1 {
		return nil
	}
	for _, column := range l.values {
		filled := slices.DeleteFunc(slices.Clone(rows), func(row timedRow) bool { return isMissing(row.cell(column.index)) })
		replacedCount := countConflicts(filled, l.keys).repeatCount - countConflicts(filled, append(slices.Clip(l.keys), column)).repeatCount
		if replacedCount > maxAccidentCount && all.isSystematic(replacedCount) {
			return fmt.Errorf("%d of the first %d rows repeat a time with another value of column %q; if the times are rounded, "+
				"save them with all digits; if a column identifies the device or signal of a row, pass --key-column; "+
				"to keep only the last row of each time, pass%s", replacedCount, len(rows), column.Name, formatLayoutFlags(l.keys))
		}
	}
	return nil
}

// adviseOnKey returns the flags that decide whether the column called name is a key in addition to keys.
func adviseOnKey(keys []Column, name string) string {
	return fmt.Sprintf("if it identifies the device or signal of a row, pass%s, and otherwise%s",
		formatLayoutFlags(append(slices.Clip(keys), Column{Name: name})), formatLayoutFlags(keys))
}

// formatLayoutFlags returns the flags that select keys, each after a space.
func formatLayoutFlags(keys []Column) string {
	var flags strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&flags, " --key-column %q", key.Name)
	}
	return cmp.Or(flags.String(), " --wide")
}

// selectKeys moves the key columns out of the values and the texts, and sets the guard for the columns that remain.
func (l *layout) selectKeys(survey survey, options Options) error {
	if options.IsWide {
		return nil
	}
	for _, name := range options.KeyColumns {
		column, err := l.sample.findColumn("--key-column", name)
		if err != nil {
			return err
		}
		l.keys = append(l.keys, column)
	}
	candidates := listKeyCandidates(l.texts, l.sample.data, l.hasGenericColumn())
	if len(l.values) > 1 {
		candidates = append(candidates, listKeyCandidates(l.values, l.sample.data, l.hasGenericColumn())...)
	}
	firstRows := l.times[0].parseRows(l.sample.data)
	rows := firstRows
	if len(candidates) > 0 && len(options.KeyColumns) == 0 {
		rows = l.times[0].parseRows(survey.readRows(l.sample.data[0].line))
		for index := range candidates {
			candidates[index].measureCells(rows)
		}
		l.keys = detectKeys(candidates, rows)
	}
	l.values, l.texts = slices.DeleteFunc(l.values, l.isKey), slices.DeleteFunc(l.texts, l.isKey)
	candidates = slices.DeleteFunc(candidates, func(candidate keyCandidate) bool {
		return l.isKey(candidate.Column) || len(l.values) == 1 && l.values[0].index == candidate.index
	})
	if err := checkTimeParts(candidates, l.keys, rows); err != nil || len(options.KeyColumns) > 0 {
		return err
	}
	l.guard = newKeyGuard(l, candidates, firstRows)
	return cmp.Or(checkUndecidedColumns(candidates, l.keys, rows), l.checkRepeatedTimes(firstRows))
}

func (l *layout) isKey(column Column) bool {
	return slices.ContainsFunc(l.keys, func(key Column) bool { return key.index == column.index })
}
