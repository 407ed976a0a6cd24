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
	locationNames      = `bus|node|feeder|bay|line|circuit|unit|location|rtu|slave|source`
	identifierSuffixes = `id|idcode|guid|uuid|identifier|key|code|no|nr|num|number`
)

// These patterns match the result of normalizeName.
var (
	// A column such as "Relay" or "Station" can also contain the state or the power of that source.
	sourceNamePattern = regexp.MustCompile(`^(?:(?:` + sourceNames + `)(?:name|tag|reference|acronym)?|name|id|key)$`)
	deviceNamePattern = regexp.MustCompile(`^(?:` + deviceNames + `|(?:` + sourceNames + `)(?:name|tag|reference|acronym))$`)
	sourceIDPattern   = regexp.MustCompile(`^(?:(?:` + sourceNames + `|unit|historian)(?:` + identifierSuffixes + `)|idcode)$`)

	locationNamePattern   = regexp.MustCompile(`^(?:` + locationNames + `)(?:name|` + identifierSuffixes + `)?$`)
	annotationNamePattern = regexp.MustCompile(`note|comment|remark|message|firmware|version|` +
		`(?:state|event|alarm|valid|label|(?:time|clock|sync)source|(?:error|fault)code)$`)
	timePartNamePattern = regexp.MustCompile(`^(?:hour|minute|sec(?:ond)?)s?$`)
	unitNamePattern     = regexp.MustCompile(`^(?:(?:eng(?:ineering)?)?units?|uom)$`)
)

// identifierWordPattern matches the last word of a name such as "BusID" or "Modbus address".
var identifierWordPattern = regexp.MustCompile(`(?:^|\PL)(?i:id|idcode|identifier|address|addr|serial|no\.?|nr\.?|number)$|` +
	`\p{Ll}(?:I[Dd]|Addr(?:ess)?|N[or]|Number)$`)

// stateCellPattern matches the cells of a column that describes a state.
var stateCellPattern = regexp.MustCompile(`(?i)^(?:ok|good|fair|poor|bad|weak|strong|high|low|up|down|yes|no|auto|manual|` +
	`open(?:ed)?|closed?|trip(?:ped)?|fault|error|fail(?:ed)?|alarm|warning|(?:ab)?normal|(?:on|off)(?:line)?|` +
	`(?:un)?(?:locked|synced|healthy)|(?:in)?(?:active|valid)|(?:dis)?connected|(?:en|dis)abled|running|stopped)$`)

// keyCandidate is a column whose cells have the form of identifiers.
type keyCandidate struct {
	Column
	normalizedName string
	isText         bool
	isBesideValue  bool // The file has another column with a name such as "Value".

	// The results of measureCells.
	distinctCount int
	isRecurring   bool // Some identifier occurs at two times.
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
	firstTimes, stateCount := map[string]int64{}, 0
	for _, row := range rows {
		cell := row.cell(c.index)
		if firstTime, exists := firstTimes[cell]; exists {
			c.isRecurring = c.isRecurring || firstTime != row.time
		} else if !isMissing(cell) {
			firstTimes[cell] = row.time
		}
		if c.isText && stateCellPattern.MatchString(cell) {
			stateCount++
		}
	}
	c.distinctCount, c.isState = len(firstTimes), 2*stateCount > len(rows)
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

// isKeyByName reports whether the column identifies a device or a signal, whatever the times are.
func (c keyCandidate) isKeyByName() bool {
	if c.hasIDName() {
		return c.isRecurring && !c.isState
	}
	return c.isText && !c.isState && (deviceNamePattern.MatchString(c.normalizedName) || c.hasSourceName() && c.isBesideValue && (c.isRecurring || !c.hasRowIDName()))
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

// isKeyByTimes reports whether the column is a key if it separates rows that would overwrite each other.
// Measurements also separate such rows, so numbers need the name of an identifier.
func (c keyCandidate) isKeyByTimes(hasOneTime bool) bool {
	return (c.isRecurring || hasOneTime) && !c.isAnnotation() && !c.isTimePart() && (c.isText || c.hasIdentifierName())
}

// mayIdentify reports whether different cells of the column can belong to different devices or signals.
// A name with a slash is that of a stream.
func (c keyCandidate) mayIdentify() bool {
	switch name := c.normalizedName; {
	case c.isAnnotation() || c.isState || c.isUnit() || c.isTimePart():
		return false
	case c.isText:
		return c.isRecurring || c.distinctCount == 1 || c.hasSourceName() && !c.hasRowIDName() && name != "name"
	default:
		hasName := c.hasIdentifierName() || locationNamePattern.MatchString(name)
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
