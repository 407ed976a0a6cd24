package tableimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

var (
	durationWordPattern  = regexp.MustCompile(`(?i)duration|elapsed|delay|latency|drift|since start|^interval$|(?:^|\PL)(?:up|run)[ _]?time`)
	timeOfDayWordPattern = regexp.MustCompile(`(?i)clock|start|begin|of.?day`)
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
