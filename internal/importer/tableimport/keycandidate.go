package tableimport

import (
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

const (
	deviceNames = `device|pmu|fdr|ied|(?:sub)?station|site|terminal`
	sourceNames = deviceNames + `|dev|term|relay|meter|sensor|asset|` +
		`signal|tag|(?:data)?point|channel|measurement|metric|variable|parameter|stream|series`
	locationNames      = `bus|node|feeder|bay|line|circuit|unit|location|rtu|slave|source`
	identifierSuffixes = `id|idcode|guid|uuid|identifier|key|code|no|nr|num|number`
)

// These patterns match the result of normalizeName.
var (
	// A column such as "Relay" or "Station" can also contain the state or the power of that source.
	sourceNamePattern    = regexp.MustCompile(`^(?:(?:` + sourceNames + `)(?:name|tag|reference|acronym)?|name|id|key)$`)
	deviceNamePattern    = regexp.MustCompile(`^(?:` + deviceNames + `)$`)
	qualifiedNamePattern = regexp.MustCompile(`^(?:` + sourceNames + `)(?:name|tag|reference|acronym)$`)
	sourceIDPattern      = regexp.MustCompile(`^(?:(?:` + sourceNames + `|unit|historian)(?:` + identifierSuffixes + `)|idcode)$`)

	locationNamePattern   = regexp.MustCompile(`^(?:` + locationNames + `)(?:name|` + identifierSuffixes + `)?$`)
	annotationNamePattern = regexp.MustCompile(`note|comment|remark|message|` +
		`(?:state|event|alarm|valid|(?:time|clock|sync)source|(?:error|fault)code)$`)
	attributeNamePattern = regexp.MustCompile(`description|firmware|version|weather|tariff|(?:mode|label|reason|leadlag|(?:read|day|load)type|winddir(?:ection)?)$|` +
		`^(?:(?:week)?day|dayofweek|month|season|holiday|dst|tou|shift|operator|sync|marker|(?:week|cycle|tap|satellite)(?:no|nr|number))$`)
	timePartNamePattern = regexp.MustCompile(`^(?:hour|minute|sec(?:ond)?)s?$`)
	unitNamePattern     = regexp.MustCompile(`^(?:(?:eng(?:ineering)?)?units?|uom)$`)
)

// identifierWordPattern matches the last word of a name such as "BusID" or "Modbus address".
var identifierWordPattern = regexp.MustCompile(`(?:^|\PL)(?i:id|idcode|identifier|address|addr|serial|no\.?|nr\.?|number)$|` +
	`\p{Ll}(?:I[Dd]|Addr(?:ess)?|N[or]|Number)$`)

// stateCellPattern matches the cells of a column that describes a state.
var stateCellPattern = regexp.MustCompile(`(?i)^(?:ok|good|fair|poor|bad|weak|strong|high|low|up|down|yes|no|auto|manual|` +
	`open(?:ed)?|closed?|trip(?:ped)?|fault|error|fail(?:ed)?|alarm|warning|(?:ab)?normal|(?:on|off)(?:line)?|` +
	`(?:un)?(?:locked|synced|healthy)|(?:in)?(?:active|valid)|(?:dis)?connected|(?:en|dis)abled|running|stopped|lead(?:ing)?|lag(?:ging)?|(?:on|off)?[ -]?peak|actual|estimated)$`)

// keyCandidate is a column whose cells have the form of identifiers.
type keyCandidate struct {
	Column
	normalizedName string
	isText         bool
	hasFractions   bool // Some number is no integer.
	isBesideValue  bool // The file has another column with a name such as "Value".

	// The results of measureCells.
	distinctCount int
	isRecurring   bool // Some identifier occurs at two times.
	isRepetitive  bool // Each identifier has two rows on average.
	isDense       bool // Each identifier has, on average, a row at most times.
	hasUnitCells  bool
	isSequential  bool // Most cells are the preceding cell plus 1.
	isState       bool // Most cells are words such as "OK" or "closed".
}

// listKeyCandidates returns the columns that have text or integers in most rows, or any numbers under the name of a key.
func listKeyCandidates(columns []Column, rows []row, hasGenericColumn bool) (candidates []keyCandidate) {
	for _, column := range columns {
		candidate := keyCandidate{Column: column, normalizedName: normalizeName(column.Name), isBesideValue: hasGenericColumn && !column.isGeneric}
		acceptsFractions := candidate.hasIDName() || candidate.hasSourceName() && candidate.isBesideValue
		var textCount, numberCount int
		for _, row := range rows {
			cell := row.cell(column.index)
			if _, isInteger := parseInteger(cell); isInteger || acceptsFractions && isValue(cell) {
				numberCount++
				candidate.hasFractions = candidate.hasFractions || !isInteger && strings.ContainsAny(cell, ".,")
			} else if isValue(cell) || textformat.IsDate(cell) || clockPattern.MatchString(cell) {
				textCount, numberCount = 0, 0
				break
			} else if !isMissing(cell) {
				textCount++
			}
		}
		if candidate.isText = textCount >= numberCount; 2*(textCount+numberCount) > len(rows) {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

func (c *keyCandidate) measureCells(rows []timedRow) {
	firstTimes, times := map[string]int64{}, map[int64]bool{}
	var stateCount, incrementCount int
	var previousNumber int64
	for index, row := range rows {
		cell := row.cell(c.index)
		times[row.time] = true
		if firstTime, exists := firstTimes[cell]; exists {
			c.isRecurring = c.isRecurring || firstTime != row.time
		} else if !isMissing(cell) {
			firstTimes[cell] = row.time
		}
		if c.isText && stateCellPattern.MatchString(cell) {
			stateCount++
		} else if !c.isText {
			number, _ := parseInteger(cell)
			if index > 0 && number == previousNumber+1 {
				incrementCount++
			}
			previousNumber = number
		}
	}
	c.distinctCount, c.isState = len(firstTimes), 2*stateCount > len(rows)
	c.isRepetitive, c.isDense = 2*c.distinctCount <= len(rows), 2*len(rows) > c.distinctCount*len(times)
	c.hasUnitCells = c.isUnit() && !slices.ContainsFunc(rows, func(row timedRow) bool {
		return !isMissing(row.cell(c.index)) && !anyUnitPattern.MatchString(strings.TrimSuffix(row.cell(c.index), "."))
	})
	c.isSequential = 4*incrementCount >= 3*(len(rows)-1)
}

func (c keyCandidate) hasIDName() bool     { return sourceIDPattern.MatchString(c.normalizedName) }
func (c keyCandidate) hasSourceName() bool { return sourceNamePattern.MatchString(c.normalizedName) }
func (c keyCandidate) isUnit() bool        { return c.isText && unitNamePattern.MatchString(c.normalizedName) }

func (c keyCandidate) isAnnotation() bool {
	return wordNamePattern.MatchString(c.Name) || annotationNamePattern.MatchString(c.normalizedName)
}

func (c keyCandidate) isTimePart() bool {
	name := c.normalizedName
	return findFractionUnit(name) != 0 || counterNamePattern.MatchString(name) || timePartNamePattern.MatchString(name)
}

// hasKeyName reports whether the column belongs to the key if the table has one.
// A column such as "ID" may number the rows instead, and the numbers in "Signal" may be measurements.
func (c keyCandidate) hasKeyName() bool {
	if c.isText && c.hasSourceName() && !c.hasRowIDName() && (c.normalizedName != "name" || c.isRecurring || c.isBesideValue) {
		return !c.isState
	}
	isDevice := deviceNamePattern.MatchString(c.normalizedName) && !c.hasFractions
	return (c.hasIDName() || c.hasRowIDName() || isDevice) && c.isRecurring && !c.isSequential
}

// isCertainKey reports whether a column with a key's name shows that the table has keys, whatever the times are.
func (c keyCandidate) isCertainKey() bool {
	hasClearName := c.hasIDName() || c.isBesideValue && !c.hasRowIDName() ||
		c.isText && (deviceNamePattern.MatchString(c.normalizedName) || qualifiedNamePattern.MatchString(c.normalizedName))
	return c.distinctCount > 1 && c.hasKeyName() && hasClearName
}

// hasRowIDName reports whether the column can have another identifier in each row.
func (c keyCandidate) hasRowIDName() bool {
	return c.normalizedName == "id" || c.normalizedName == "key"
}

// hasIdentifierName reports whether numbers under the name of the column are likelier to be identifiers than measurements.
func (c keyCandidate) hasIdentifierName() bool {
	return c.hasIDName() || c.hasRowIDName() || identifierWordPattern.MatchString(c.Name) ||
		c.hasSourceName() && (c.isBesideValue || deviceNamePattern.MatchString(c.normalizedName))
}

// mayResolveConflicts reports whether the column can be the key that separates rows which would overwrite each other.
// Noisy measurements also separate such rows, but no one of their values occurs at most times.
func (c keyCandidate) mayResolveConflicts(hasOneTime bool) bool {
	name := c.normalizedName
	hasName := c.hasIDName() || c.hasRowIDName() || deviceNamePattern.MatchString(name) ||
		c.isDense && (c.hasIdentifierName() || c.hasSourceName() || locationNamePattern.MatchString(name) || name == "phase") && !strings.HasSuffix(name, "name")
	return (c.isRecurring || hasOneTime) && !c.isAnnotation() && !c.isTimePart() && (c.isText || hasName)
}

// mayIdentify reports whether different cells of the column can belong to different devices or signals.
// A name with a slash is that of a stream.
func (c keyCandidate) mayIdentify() bool {
	switch name := c.normalizedName; {
	case c.isAnnotation() || c.isState || c.hasUnitCells || c.isTimePart() && !c.isText || attributeNamePattern.MatchString(name) && !c.isBesideValue:
		return false
	case c.isText:
		return c.isRecurring || c.distinctCount == 1 || c.hasSourceName() && !c.hasRowIDName() && name != "name"
	default:
		hasName := c.hasIdentifierName() || locationNamePattern.MatchString(name) || (c.hasSourceName() || name == "phase") && c.isRepetitive && c.distinctCount > 1
		return hasName && (c.isRecurring || c.distinctCount == 1) && !strings.Contains(c.Name, "/")
	}
}

// isSawtooth reports whether the integers of column increase while the time repeats, and decrease at some change of the time.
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
