package tableimport

import (
	"regexp"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

const (
	deviceNames = `device|pmu|fdr|ied|(?:sub)?station|site|terminal`
	sourceNames = deviceNames + `|dev|term|relay|meter|sensor|asset|` +
		`signal|tag|(?:data)?point|channel|measurement|metric|variable|parameter|stream|series`
	locationNames      = `bus|node|feeder|bay|line|circuit|unit|location|rtu|slave`
	identifierSuffixes = `id|idcode|guid|uuid|identifier|key|code|no|nr|num|number`
)

// These patterns match the result of normalizeName.
var (
	sourceNamePattern = regexp.MustCompile(`^(?:` + sourceNames + `)(?:name|tag|reference|acronym)?$`)
	deviceNamePattern = regexp.MustCompile(`^(?:` + deviceNames + `)$`)
	// A column such as "Relay" or "Station" can also contain the state or the power of that source.
	ambiguousKeyPattern = regexp.MustCompile(`^(?:` + sourceNames + `|name|key)$`)
	sourceIDPattern     = regexp.MustCompile(
		`^(?:(?:` + sourceNames + `|unit|historian)(?:` + identifierSuffixes + `)|id|idcode|key|` + deviceNames + `)$`)
	possibleIDPattern = regexp.MustCompile(
		`(?:` + identifierSuffixes + `|` + sourceNames + `|unit|source|node|bus|feeder|phase|serial|address)$`)
	locationNamePattern   = regexp.MustCompile(`^(?:` + locationNames + `)(?:name|` + identifierSuffixes + `)?$`)
	annotationNamePattern = regexp.MustCompile(
		`note|comment|remark|message|(?:state|event|alarm|valid|(?:time|clock|sync)source|(?:error|fault)code)$`)
	timePartNamePattern = regexp.MustCompile(`^(?:hour|minute|sec(?:ond)?)s?$`)
	unitNamePattern     = regexp.MustCompile(`^(?:(?:eng(?:ineering)?)?units?|uom)$`)
)

// identifierWordPattern matches the last word of a name such as "BusID" or "Modbus address".
var identifierWordPattern = regexp.MustCompile(`(?:^|\PL)(?i:id|idcode|identifier|address|addr|serial)$|\p{Ll}(?:I[Dd]|Addr(?:ess)?)$|` +
	`(?i:serial[ _]?(?:no\.?|number))$`)

// stateCellPattern matches the cells of a column that describes a state.
var stateCellPattern = regexp.MustCompile(`(?i)^(?:ok|good|fair|poor|bad|weak|strong|high|low|up|down|yes|no|` +
	`open(?:ed)?|closed?|trip(?:ped)?|fault|error|fail(?:ed)?|alarm|warning|(?:ab)?normal|(?:on|off)(?:line)?|` +
	`(?:un)?(?:locked|synced|healthy)|(?:in)?(?:active|valid)|(?:dis)?connected|(?:en|dis)abled|running|stopped)$`)

// keyCandidate is a column whose cells have the form of identifiers.
type keyCandidate struct {
	Column
	normalizedName string
	isText         bool
	hasFractions   bool // Some number is no integer.
	isBesideValue  bool // The file has a column with a name such as "Value".

	// The results of measureCells.
	distinctCount int
	isRecurring   bool // Some identifier occurs at two times.
	isInBlocks    bool // At least half of the cells equal the preceding cell.
	isSawtooth    bool // The cells increase while the time repeats, and decrease at some change of the time.
	isSequential  bool // Most cells are the preceding cell plus 1.
	isCyclic      bool // The identifiers recur in a fixed order.
	isState       bool // Most cells are words such as "OK" or "closed".
}

// listKeyCandidates returns the columns that have text or integers in most rows, or any numbers under the name of a key.
func listKeyCandidates(columns []Column, rows []row, isBesideValue bool) (candidates []keyCandidate) {
	for _, column := range columns {
		name := normalizeName(column.Name)
		hasIDName := sourceIDPattern.MatchString(name)
		if sourceNamePattern.MatchString(name) {
			hasIDName = isBesideValue && !column.isGeneric
		}
		var textCount, numberCount int
		hasFractions := false
		for _, row := range rows {
			cell := row.cell(column.index)
			if _, isInteger := parseInteger(cell); isInteger || hasIDName && isValue(cell) {
				numberCount++
				hasFractions = hasFractions || !isInteger && strings.ContainsAny(cell, ".,")
			} else if isValue(cell) || textformat.IsDate(cell) {
				textCount, numberCount = 0, 0
				break
			} else if !isMissing(cell) {
				textCount++
			}
		}
		if 2*(textCount+numberCount) > len(rows) {
			candidates = append(candidates, keyCandidate{
				Column: column, normalizedName: name, isText: textCount >= numberCount, hasFractions: hasFractions, isBesideValue: isBesideValue,
			})
		}
	}
	return candidates
}

func (c *keyCandidate) measureCells(rows []timedRow) {
	firstTimes := map[string]int64{}
	var previousNumber int64
	var incrementCount, equalCount, stateCount int
	for index, row := range rows {
		cell := row.cell(c.index)
		if firstTime, exists := firstTimes[cell]; exists {
			c.isRecurring = c.isRecurring || firstTime != row.time
		} else if !isMissing(cell) {
			firstTimes[cell] = row.time
		}
		if index > 0 && cell == rows[index-1].cell(c.index) {
			equalCount++
		}
		if c.isText && stateCellPattern.MatchString(cell) {
			stateCount++
		}
		if !c.isText {
			number, _ := parseInteger(cell)
			if index > 0 && number == previousNumber+1 {
				incrementCount++
			}
			previousNumber = number
		}
	}
	c.distinctCount = len(firstTimes)
	c.isInBlocks = 2*equalCount >= len(rows)
	c.isSequential = 4*incrementCount >= 3*(len(rows)-1)
	c.isSawtooth = !c.isText && isSawtooth(c.Column, rows)
	c.isCyclic = 3*c.distinctCount <= 2*len(rows) && hasFixedOrder(c.Column, rows)
	c.isState = 2*stateCount > len(rows)
}

// hasFixedOrder reports whether 9 in 10 cells of column are followed by another cell, the same one as before.
func hasFixedOrder(column Column, rows []timedRow) bool {
	successors := map[string]string{}
	deviationCount := 0
	for index := 1; index < len(rows); index++ {
		previous, next := rows[index-1].cell(column.index), rows[index].cell(column.index)
		successor, exists := successors[previous]
		if next == previous || exists && next != successor {
			deviationCount++
		}
		successors[previous] = next
	}
	return 10*deviationCount <= len(rows)
}

func isSawtooth(column Column, rows []timedRow) bool {
	var increaseCount, restartCount int
	for index := 1; index < len(rows); index++ {
		previous, _ := parseInteger(rows[index-1].cell(column.index))
		next, _ := parseInteger(rows[index].cell(column.index))
		switch isRepeated := rows[index].time == rows[index-1].time; {
		case isRepeated && next <= previous:
			return false
		case isRepeated:
			increaseCount++
		case next < previous:
			restartCount++
		}
	}
	return increaseCount > 1 && restartCount > 0
}

// isKeyByName reports whether the column names a device or a signal, whatever the times are.
// A column such as "ID" may number the rows instead, and the integers in "Signal" may be measurements.
func (c keyCandidate) isKeyByName() bool {
	name := c.normalizedName
	if c.isText && (sourceNamePattern.MatchString(name) || name == "name" && (c.isRecurring || c.isBesideValue)) {
		return !c.isState
	}
	mayBeMeasurement := c.hasFractions && sourceNamePattern.MatchString(name)
	return sourceIDPattern.MatchString(name) && c.isRecurring && !c.isSequential && !mayBeMeasurement
}

// isUnambiguousKey reports whether a detected key is certain, even if the times do not overlap without it.
func (c keyCandidate) isUnambiguousKey() bool {
	isDeviceName := c.isText && deviceNamePattern.MatchString(c.normalizedName)
	hasClearName := isDeviceName || c.isBesideValue || !ambiguousKeyPattern.MatchString(c.normalizedName)
	return c.isCyclic || c.isKeyByName() && hasClearName
}

// alternatesSources reports whether a few texts alternate, as the names of signals with distinct times do.
func (c keyCandidate) alternatesSources(rowCount int) bool {
	isAlternating := c.isText && !c.isState && !c.isInBlocks && c.distinctCount > 1 && 2*c.distinctCount <= rowCount
	return isAlternating && !c.isAnnotation() && (c.isBesideValue || possibleIDPattern.MatchString(c.normalizedName))
}

// hasIdentifierName reports whether the name is that of a device's address or location. A name with a slash is that of a stream.
func (c keyCandidate) hasIdentifierName() bool {
	return (identifierWordPattern.MatchString(c.Name) || locationNamePattern.MatchString(c.normalizedName)) &&
		!strings.Contains(c.Name, "/") && !c.isAnnotation() && !c.isState
}

// mayIdentifyDistinctTimes reports whether the column can distinguish devices whose rows have different times.
func (c keyCandidate) mayIdentifyDistinctTimes(rowCount int) bool {
	isAlternating := c.isCyclic && possibleIDPattern.MatchString(c.normalizedName) && !c.isAnnotation() && !c.isState
	isSignalNumber := !c.isText && c.isBesideValue && !c.isGeneric && sourceNamePattern.MatchString(c.normalizedName)
	return c.distinctCount > 1 && 2*c.distinctCount <= rowCount && !c.isTimePart() && (c.hasIdentifierName() || isAlternating || isSignalNumber)
}

// isInfluxField reports whether the column names the signals in a CSV file of InfluxDB.
func (c keyCandidate) isInfluxField() bool { return c.Name == "_field" }

func (c keyCandidate) isAnnotation() bool {
	return wordNamePattern.MatchString(c.Name) || annotationNamePattern.MatchString(c.normalizedName)
}

func (c keyCandidate) isTimePart() bool {
	name := c.normalizedName
	return findFractionUnit(name) != 0 || counterNamePattern.MatchString(name) || timePartNamePattern.MatchString(name)
}

// mayIdentify reports whether the column can be a key of rows of which at most maxRowsPerTime have one time.
// Measurements also distinguish such rows, but they take many more values.
func (c keyCandidate) mayIdentify(maxRowsPerTime int) bool {
	switch {
	case c.isAnnotation() || c.isTimePart():
		return false
	case c.isText || sourceIDPattern.MatchString(c.normalizedName):
		return true
	default:
		return possibleIDPattern.MatchString(c.normalizedName) && (c.isInBlocks || c.distinctCount <= 2*maxRowsPerTime)
	}
}
