package tableimport

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// This file detects the long layout, in which key columns say to which device or signal a row belongs.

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

func countMaxRowsPerTime(rows []timedRow) (maxCount int) {
	counts := make(map[int64]int, len(rows))
	for _, row := range rows {
		counts[row.time]++
		maxCount = max(maxCount, counts[row.time])
	}
	return maxCount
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
	var keys, possibleKeys []Column
	isLong := false
	maxRowsPerTime := countMaxRowsPerTime(rows)
	hasOneTime := maxRowsPerTime == len(rows)
	for _, candidate := range candidates {
		if candidate.isKeyByName() {
			keys = append(keys, candidate.Column)
			isLong = isLong || candidate.distinctCount > 1
		} else if candidate.mayIdentify(maxRowsPerTime) && (candidate.isRecurring || hasOneTime) {
			possibleKeys = append(possibleKeys, candidate.Column)
		}
	}
	if extended := extendKeys(keys, possibleKeys, rows); extended != nil {
		keys, isLong = extended, true
	}
	if isLong {
		slices.SortFunc(keys, func(a, b Column) int { return cmp.Compare(a.index, b.index) })
		return keys
	}
	for _, candidate := range candidates {
		if candidate.alternatesSources(len(rows)) {
			return []Column{candidate.Column}
		}
	}
	return nil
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
			order := cmp.Compare(next.repeatCount, best.repeatCount)
			if !initial.isSystematic(initial.repeatCount) {
				order = cmp.Compare(next.overlapCount, best.overlapCount)
			}
			// Signals can differ in their units too, but any other column is a better name for them.
			if order < 0 || order == 0 && added != nil && unitNamePattern.MatchString(normalizeName(added.Name)) {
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

// checkDetectedKeys returns an error if keys may describe the rows of one device, whose streams they would split.
func checkDetectedKeys(candidates []keyCandidate, keys []Column, rows []timedRow) error {
	var varyingKeys []keyCandidate
	for _, candidate := range candidates {
		if candidate.distinctCount > 1 && slices.Contains(keys, candidate.Column) {
			varyingKeys = append(varyingKeys, candidate)
		}
	}
	if len(varyingKeys) == 0 || slices.ContainsFunc(varyingKeys, keyCandidate.isUnambiguousKey) {
		return nil
	}
	if countConflicts(rows, keys).overlapCount < countConflicts(rows, nil).overlapCount {
		return nil
	}
	name := varyingKeys[0].Name
	return fmt.Errorf("column %q can describe one device or distinguish several; %s", name, adviseOnKey(nil, name))
}

// checkUndecidedColumns returns an error if one of the columns of integers in candidates, which are not
// keys, may distinguish rows that would be stored in one stream.
func checkUndecidedColumns(candidates []keyCandidate, keys []Column, rows []timedRow) error {
	remaining := countConflicts(rows, keys)
	for _, candidate := range candidates {
		if candidate.isText || candidate.isAnnotation() || candidate.distinctCount < 2 {
			continue
		}
		hasIDName := len(keys) == 0 && sourceIDPattern.MatchString(candidate.normalizedName)
		if hasIDName && candidate.isRecurring {
			return fmt.Errorf("column %q can number the rows or identify devices; %s",
				candidate.Name, adviseOnKey(keys, candidate.Name))
		}
		if !remaining.isSystematic(remaining.repeatCount) {
			continue
		}
		next := countConflicts(rows, append(slices.Clip(keys), candidate.Column))
		isSuspectByName := (candidate.isTimePart() || hasIDName) && next.repeatCount < remaining.repeatCount
		isSuspectByCells := (candidate.isSawtooth || 2*candidate.distinctCount <= len(rows)) && next.repeatCount == 0
		if isSuspectByName || isSuspectByCells {
			return fmt.Errorf("rows with the same time differ in column %q, and would overwrite each other; "+
				"if it divides the second, pass --subsecond %q; %s",
				candidate.Name, candidate.Name+"=FIRST..LAST", adviseOnKey(keys, candidate.Name))
		}
	}
	for _, candidate := range candidates {
		isUnit := candidate.isText && unitNamePattern.MatchString(candidate.normalizedName)
		if !isUnit && candidate.mayIdentifyDistinctTimes(len(rows)) &&
			countConflicts(rows, append(slices.Clip(keys), candidate.Column)).keyCount > remaining.keyCount {
			return fmt.Errorf("column %q can describe one device or distinguish several; %s", candidate.Name, adviseOnKey(keys, candidate.Name))
		}
	}
	return nil
}

// adviseOnKey returns the flags that decide whether the column called name is a key in addition to keys.
func adviseOnKey(keys []Column, name string) string {
	var flags strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&flags, " --key-column %q", key.Name)
	}
	return fmt.Sprintf("if it identifies the device or signal of a row, pass%s --key-column %q, and otherwise%s",
		flags.String(), name, cmp.Or(flags.String(), " --wide"))
}

// selectKeys moves the key columns out of the values and the texts, and sets the guard for the columns that remain.
func (l *layout) selectKeys(survey survey, options Options) error {
	if options.IsWide {
		return nil
	}
	if len(options.KeyColumns) > 0 {
		for _, name := range options.KeyColumns {
			column, err := l.sample.findColumn("--key-column", name)
			if err != nil {
				return err
			}
			l.keys = append(l.keys, column)
		}
		l.removeKeyColumns()
		return nil
	}
	candidates := listKeyCandidates(l.texts, l.sample.data, l.hasGenericColumn())
	if len(l.values) > 1 {
		candidates = append(candidates, listKeyCandidates(l.values, l.sample.data, l.hasGenericColumn())...)
	}
	if len(candidates) > 0 {
		rows := l.times[0].parseRows(survey.readRows(l.sample.data[0].line))
		for index := range candidates {
			candidates[index].measureCells(rows)
		}
		l.keys = detectKeys(candidates, rows)
		if err := checkDetectedKeys(candidates, l.keys, rows); err != nil {
			return err
		}
		l.removeKeyColumns()
		candidates = slices.DeleteFunc(candidates, func(candidate keyCandidate) bool {
			return l.isKey(candidate.Column) || len(l.values) == 1 && l.values[0].index == candidate.index
		})
		if err := checkUndecidedColumns(candidates, l.keys, rows); err != nil {
			return err
		}
	}
	l.guard = newKeyGuard(l, candidates, l.times[0].parseRows(l.sample.data))
	return nil
}

func (l *layout) isKey(column Column) bool {
	return slices.ContainsFunc(l.keys, func(key Column) bool { return key.index == column.index })
}

func (l *layout) removeKeyColumns() {
	l.values = slices.DeleteFunc(l.values, l.isKey)
	l.texts = slices.DeleteFunc(l.texts, l.isKey)
}
