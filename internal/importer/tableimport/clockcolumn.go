package tableimport

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

var (
	durationWordPattern  = regexp.MustCompile(`(?i)duration|elapsed|delay|latency|drift|since start|^interval$|(?:^|\PL)(?:up|run)[ _]?time`)
	timeOfDayWordPattern = regexp.MustCompile(`(?i)clock|start|begin|of.?day`)
	meridiemPattern      = regexp.MustCompile(`(?i)^[ap]\.? ?m\.?$`)
	meridiemNamePattern  = regexp.MustCompile(`(?i)^(?:|[ap]m|tt|a\.?m\PL*p\.?m\.?|meridi(?:em|an))$`)
	// hourPattern finds the hour of a date, and its own AM or PM.
	hourPattern = regexp.MustCompile(`(?i)[ T](\d\d?):[\d:.,]+(?: ([AP])M)?`)
	// twelveHourPattern matches a date that ends with a time of day to which AM or PM can apply.
	twelveHourPattern = regexp.MustCompile(`[ T](?:0?[1-9]|1[0-2]):[\d:.,]+$`)
)

// selectClockColumn finds the time of day of a date: in the next column, or else in the first that has one.
// Unless the name of that column shows a time of day, another one with a name such as "Time" competes with it.
func (p *timeParser) selectClockColumn(header, first row) error {
	isClock := func(cell string) bool { return clockPattern.MatchString(strings.TrimSpace(cell)) }
	if p.clockIndex = p.index + 1; !isClock(first.cell(p.clockIndex)) {
		p.clockIndex = slices.IndexFunc(first.cells, isClock)
	}
	if p.clockIndex < 0 {
		return nil
	}
	name := header.cell(p.clockIndex)
	isDuration := durationWordPattern.MatchString(name)
	if !isDuration && isTimeOfDayName(name) {
		return nil
	}
	var indexes []int
	for index := p.index + 1; index < len(first.cells) && !textformat.IsDate(first.cell(index)); index++ {
		indexes = append(indexes, index)
	}
	for _, index := range append(indexes, max(p.index-1, 0)) {
		otherName := header.cell(index)
		hasTimeName := timeNamePattern.MatchString(otherName)
		if !isClock(first.cell(index)) || !hasTimeName && !isDuration || durationWordPattern.MatchString(otherName) {
			continue
		}
		if !isDuration || !hasTimeName {
			return fmt.Errorf("the columns %q and %q can both have the time of day of column %q; remove the one that does not",
				name, otherName, header.cell(p.index))
		}
		p.clockIndex = index
		break
	}
	return nil
}

func isTimeOfDayName(name string) bool {
	location, err := parseZone(name)
	return location != nil || err != nil || timeNamePattern.MatchString(name) || timeOfDayWordPattern.MatchString(name)
}

// selectMeridiemColumn finds the column that has AM or PM for times without those: the nearest one after the time of day, or else before it.
// With a name such as "Shift", it can also describe times of a 24-hour clock.
func (p *timeParser) selectMeridiemColumn(sample sample, first row, options Options) error {
	if !hourPattern.MatchString(p.joinDateCells(first)) {
		return nil
	}
	for offset := range first.cells {
		index := (max(p.index, p.clockIndex) + offset) % len(first.cells)
		if !meridiemPattern.MatchString(sample.findFirstCell(index)) || slices.ContainsFunc(sample.data, func(row row) bool {
			return textformat.IsDate(row.cell(p.index)) && !isMissing(row.cell(index)) && !meridiemPattern.MatchString(row.cell(index))
		}) {
			continue
		}
		name := cleanName(sample.header.cell(index))
		if slices.Contains(options.Exclude, name) || slices.Contains(options.KeyColumns, name) {
			continue
		}
		hasTwelveHourClock := !slices.ContainsFunc(sample.data, func(row row) bool {
			text := p.joinDateCells(row)
			return textformat.IsDate(text) && hourPattern.MatchString(text) && !twelveHourPattern.MatchString(text)
		})
		if meridiemNamePattern.MatchString(name) {
			p.meridiemIndex, p.hasTwelveHourClock = index, hasTwelveHourClock
			return nil
		} else if hasTwelveHourClock {
			return fmt.Errorf("line %d: column %q has only AM and PM; name it AM/PM if those belong to the times, and otherwise pass it to --exclude or --key-column",
				first.line, name)
		}
	}
	return nil
}

// applyMeridiem returns the date text with cell, which has AM or PM, unless its time of day is complete.
func (p *timeParser) applyMeridiem(text, cell string) (string, error) {
	match := hourPattern.FindStringSubmatch(text)
	if match == nil {
		return text, nil
	}
	if !meridiemPattern.MatchString(cell) {
		return "", fmt.Errorf("the time %.64q has %.64q in column %d, expected AM or PM", text, cell, p.meridiemIndex+1)
	}
	letter := strings.ToUpper(cell[:1])
	if p.hasTwelveHourClock && twelveHourPattern.MatchString(text) {
		return text + " " + letter + "M", nil
	}
	hour, _ := strconv.Atoi(match[1])
	if isAfternoon := strings.EqualFold(match[2], "P") || match[2] == "" && hour >= 12; isAfternoon != (letter == "P") {
		return "", fmt.Errorf("the time %.64q contradicts %q in column %d; correct the times, or pass that column to --exclude or --key-column", text, cell, p.meridiemIndex+1)
	}
	return text, nil
}
