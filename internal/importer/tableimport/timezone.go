package tableimport

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

const otherZoneAbbreviations = `WI[BT]|WITA|[CEW]AT|[CFGS]ST|[GS]DT|CHST|IR[SD]T|(?:AR|BR|CL|PY|UY|AM|AZ|FJ|PK)S?T|` +
	`(?:SG|HK|IC|PH|MY|NP|MM|BD|BT|BN|AF|UZ|TM|TJ|KG|TR|CO|PE|EC|VE|BO|GY|SR|PG|MU|CV|ALM|ULA|SAM|YEK|OMS|KRA|IRK|YAK|VLA)T`

var (
	zoneLabelPattern = regexp.MustCompile(`(?i)time[ _]?zone|(?:utc|gmt)[ _]?offset|^[# ]*tz(?:$|[ :=])`)
	// The forms are UTC+8, +8:00 and +0800, but not -300, which can be minutes.
	zoneOffsetPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?i)(?:utc|gmt) ?([-+]) ?(1[0-4]|0?\d)(?::?([0-5]\d))?(?:$|[^\d.,:])`),
		regexp.MustCompile(`(?:^|[ (\[])([-+])(1[0-4]|0?\d)(?::([0-5]\d))?(?:$|[ )\]])`),
		regexp.MustCompile(`(?:^|[ (\[])([-+])(1[0-4]|0\d)([0-5]\d)(?:$|[ )\]])`),
	}
	// The number in "Temperature -7" is no offset, unless its label is one such as "UTC offset (h)", "zone: EST" or "zone: Lima -05".
	labeledNumberPattern = regexp.MustCompile(`(?i)(\pL*zone[^\pL\d]+)?(\pL+)[^\pL\d]* [-+](\d\d?)(?:$| )`)
	offsetLabelPattern   = regexp.MustCompile(`(?i)(?:zone|offset|time|stamp)$|^(?:tz|utc|gmt|in|are|h|hrs?|hours?)$`)
	otherOffsetPattern   = regexp.MustCompile(`(?i)(zone\PL+)?(\pL+)[ _]offset[^\pL\d]*[-+]\d`)
	dashPattern          = regexp.MustCompile(`[\p{Pd}−]`)
	// The dash in "UTC - 10 min averages" can be punctuation.
	punctuationDashPattern = regexp.MustCompile(`(?i)(?:utc|gmt) ?(?:\p{Pd} |—)\d+(?:[ -]?(\pL+)|[-/]\d)`)
	finalHourUnitPattern   = regexp.MustCompile(`(?i)(\d) ?(?:h|hrs?|hours?)\PL*$`)
	// An abbreviation can adjoin these words, as in "TimestampNZST".
	adjoinedWordPattern   = regexp.MustCompile(`(?i)date|time|stamp`)
	zoneIdentifierPattern = regexp.MustCompile(`[A-Z][A-Za-z]+(?:/[A-Z][\w+-]+)+`)
	utcPattern            = regexp.MustCompile(`(?i)utc|gmt|^z$|(?:^| )[-+]?0+$`)
	// Windows labels a zone with its standard offset, as in "(UTC-05:00) Eastern Time", even during daylight saving.
	windowsZonePattern = regexp.MustCompile(`\((?:UTC|GMT)[-+]\d\d:\d\d\) \pL`)
	// An abbreviation has several meanings, and is also written for times at which daylight saving applies.
	unknownZonePattern = regexp.MustCompile(`(?i:local|eastern|central|mountain|pacific|(?:standard|daylight) time|` +
		`(?:utc|gmt) ?[-+] ?\d|(?:^|(?:offset|zone)\W+)[-+]?[1-9][\d.:]*$)|` +
		`\b(?:AT|US|DE|IN)\W*$|[(\[](?:DT|(?i:std))[)\]]|[ _]STD$|(?:^|\PL)(?i:[ECMP][SDP]?T|[CEW]ES?T|MES?Z|(?:A[CEKW]?|NZ?|[BHIJK]|SA)[SD]T|MS[KD]|` + otherZoneAbbreviations + `)(?:$|\PL)`)
	// zoneRemarkPattern matches a title such as "All times are in EST".
	zoneRemarkPattern = regexp.MustCompile(`(?i)\btime(?:stamp)?s (?:are(?: in)?|in)\b(.*)`)
	// zoneTitlePattern matches a title such as "Recorded in Central Time".
	zoneTitlePattern = regexp.MustCompile(`(?i)\b(?:local|eastern|central|mountain|pacific|standard|daylight|summer) time\b`)
	// zoneCellPattern matches a whole cell that is an offset, a common abbreviation, or has the form of an IANA name.
	zoneCellPattern = regexp.MustCompile(`^(?:[-+]\d\d?:(?:00|30|45)|(?:UTC|GMT)(?: ?[-+]\d\d?(?::?\d\d)?)?|Z|[ECMP][SD]T|[CEW]ES?T|MES?Z|(?:A[CEW]|NZ|[BIJK])[SD]T|` +
		`(?:Africa|America|Asia|Atlantic|Australia|Etc|Europe|Indian|Pacific|US)/[\w/+-]+)$`)
	bracketedWordsPattern = regexp.MustCompile(`[(\[]\pL[\pL ]*[)\]]`)
)

// parseZone returns the time zone that text mentions, or nil if it mentions none.
func parseZone(text string) (*time.Location, error) {
	for _, identifier := range zoneIdentifierPattern.FindAllString(text, -1) {
		if location, err := time.LoadLocation(identifier); err == nil { // Date/Time is no zone.
			return location, nil
		}
	}
	if hasAmbiguousNumber(text) {
		return nil, describeUnknownZone(text)
	}
	text = dashPattern.ReplaceAllString(text, "-")
	for _, pattern := range zoneOffsetPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil && !windowsZonePattern.MatchString(text) {
			hours, _ := strconv.Atoi(match[2])
			minutes, _ := strconv.Atoi(match[3])
			offsetSeconds := hours*3600 + minutes*60
			if match[1] != "+" {
				offsetSeconds = -offsetSeconds
			}
			return time.FixedZone("", offsetSeconds), nil
		}
	}
	if unknownZonePattern.MatchString(text) || unknownZonePattern.MatchString(adjoinedWordPattern.ReplaceAllString(text, " $0 ")) {
		return nil, describeUnknownZone(text)
	}
	if utcPattern.MatchString(text) {
		return time.UTC, nil
	}
	return nil, nil
}

// hasAmbiguousNumber reports whether text has a number after a sign or a dash that can be another quantity than an offset.
func hasAmbiguousNumber(text string) bool {
	if punctuationDashPattern.MatchString(finalHourUnitPattern.ReplaceAllString(text, "$1")) {
		return true
	}
	for _, match := range otherOffsetPattern.FindAllStringSubmatch(text, -1) {
		isZoneName := match[1] != "" && unknownZonePattern.MatchString(match[2]) || strings.EqualFold(match[2], "local")
		if !isZoneName && !offsetLabelPattern.MatchString(match[2]) {
			return true
		}
	}
	return slices.ContainsFunc(labeledNumberPattern.FindAllStringSubmatch(dashPattern.ReplaceAllString(text, "-"), -1), func(match []string) bool {
		label, digits := match[2], match[3]
		isZoneName := match[1] != "" && (unknownZonePattern.MatchString(label) || len(digits) == 2 && digits[0] == '0')
		return !isZoneName && !offsetLabelPattern.MatchString(label)
	})
}

// parseRequiredZone is parseZone for text that is labeled as a time zone.
func parseRequiredZone(text string) (*time.Location, error) {
	location, err := parseZone(text)
	if location == nil && err == nil {
		err = describeUnknownZone(text)
	}
	return location, err
}

// mentionsZone reports whether a title or a comment states the zone of the times.
func mentionsZone(text string) bool {
	if zoneLabelPattern.MatchString(text) || zoneTitlePattern.MatchString(text) {
		return true
	}
	remark := zoneRemarkPattern.FindStringSubmatch(text)
	if remark == nil {
		return false
	}
	location, err := parseZone(text)
	return location != nil || err != nil || findUnknownWord(remark[1]) != ""
}

// isUTC reports whether location is nil, or has the offset 0 at all times.
func isUTC(location *time.Location) bool {
	if location == nil {
		return true
	}
	epoch := time.Unix(0, 0).In(location)
	_, offset := epoch.Zone()
	start, end := epoch.ZoneBounds()
	return offset == 0 && start.IsZero() && end.IsZero()
}

// mayChangeZone reports whether text, which is between the data rows, can state another zone than the one in use.
func (p *timeParser) mayChangeZone(text string) bool {
	if !p.usesFileZone || !mentionsZone(text) {
		return false
	}
	location, err := parseRequiredZone(text)
	return err != nil || !isUTC(location) || !isUTC(p.dates.Location)
}

func describeUnknownZone(text string) error {
	return fmt.Errorf("the time zone in %.64q has no certain UTC offset; "+
		"pass --time-zone, for example America/Chicago, UTC-6 or UTC", text)
}

// LoadZone returns the time zone with an IANA name or with an offset such as +08:00 or UTC+8.
func LoadZone(name string) (*time.Location, error) {
	location, err := time.LoadLocation(name)
	if err == nil {
		return location, nil
	}
	if location, _ := parseZone(name); location != nil {
		return location, nil
	}
	return nil, err
}

// detectZone finds the time zone of dates without an offset: in a column of zones, in the cells
// above the times, or in a title such as "Time zone: UTC+8".
func (p *timeParser) detectZone(sample sample) (err error) {
	p.usesFileZone = true
	p.zoneIndex = slices.IndexFunc(sample.header.cells, zoneLabelPattern.MatchString)
	if p.zoneIndex >= 0 && p.zoneIndex != p.index && p.zoneIndex != p.clockIndex {
		return nil
	}
	p.zoneIndex = -1
	var unknownWordError error
	for _, row := range slices.Backward(sample.preamble) {
		text, parse := row.cell(p.index), parseZone
		if p.clockIndex >= 0 {
			text += " | " + row.cell(p.clockIndex)
		}
		if row.line < sample.header.line || row.line > sample.header.line && mentionsZone(row.joinCells()) {
			text, parse = row.joinCells(), parseRequiredZone
			if !mentionsZone(text) {
				continue
			}
		} else if findUnknownWord(strings.Join(bracketedWordsPattern.FindAllString(text, -1), " ")) != "" {
			parse = parseRequiredZone // It overrides a title.
		}
		if p.dates.Location, err = parse(text); err != nil {
			return fmt.Errorf("line %d: %w", row.line, err)
		} else if p.dates.Location != nil {
			return nil
		}
		if word := findUnknownWord(text); word != "" {
			unknownWordError = fmt.Errorf("line %d: the times have no UTC offset, and the word %.64q in %.64q may name their time zone; "+
				"pass --time-zone, for example America/Chicago, UTC-6 or UTC", row.line, word, text)
		}
	}
	return cmp.Or(unknownWordError, sample.checkZoneColumns())
}

// checkZoneColumns refuses a column that has only time zones, unless all are UTC. Without a label, those can be the zones of the times or of the sites.
func (s sample) checkZoneColumns() error {
	for index := range s.data[0].cells {
		example := ""
		for _, row := range s.data {
			cell := row.cell(index)
			if isMissing(cell) || !isTimeLike(row.cell(s.timeIndex)) {
				continue
			}
			if !zoneCellPattern.MatchString(cell) {
				example = ""
				break
			}
			if example == "" {
				if location, err := parseZone(cell); err != nil || !isUTC(location) {
					example = cell
				}
			}
		}
		if example != "" {
			return fmt.Errorf("column %d (%.64q) can have the time zones of the times, such as %.64q; name it \"Time zone\", or pass --time-zone, for example UTC",
				index+1, s.header.cell(index), example)
		}
	}
	return nil
}

// selectRowZone applies the cell of row in the column of zones, if there is one.
func (p *timeParser) selectRowZone(row row) error {
	if p.zoneIndex < 0 || p.dates.Location != nil && row.cell(p.zoneIndex) == p.zoneCell {
		return nil
	}
	location, err := parseRequiredZone(row.cell(p.zoneIndex))
	if err != nil {
		return err
	}
	p.dates.Location, p.zoneCell = location, row.cell(p.zoneIndex)
	return nil
}

// detectNumericZone applies a time zone to numeric times. Days, ticks and counts since an epoch are then readings of
// a local clock. Other numbers are the time elapsed since a local origin.
func (p *timeParser) detectNumericZone(sample sample, options Options) (err error) {
	if isAbsolute := options.TimeOrigin == nil && !p.isTicks || options.OriginHasZone; isAbsolute {
		if !isUTC(options.Location) {
			return errors.New("--time-zone does not apply to Unix times, or to a --time-origin with an offset; " +
				"if the numbers count local time, pass a --time-origin without one, such as 1970-01-01")
		}
		return nil
	}
	isSerialDate, isSinceEpoch := p.unit == textformat.Units["d"], p.origin <= 0
	if p.dates.Location = options.Location; p.dates.Location == nil {
		if err := p.detectZone(sample); err != nil {
			return err
		}
		isLocal := p.zoneIndex >= 0 || !isUTC(p.dates.Location)
		if isLocal && !isSerialDate && (isSinceEpoch || p.zoneIndex >= 0) {
			return errors.New("the file states a time zone, but its numeric times can also be in UTC; pass --time-zone with either")
		}
	}
	if !isSerialDate && !isSinceEpoch {
		p.origin, err = p.dates.LocalizeTimestamp(p.origin)
		p.dates.Location = nil
	}
	return err
}
