package comtradeimport

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
)

// padding holds the characters that recorders write after the content of a file. 0x1A is the end of file of DOS.
const padding = "\x1a\x00 \t\r\n"

// placeholderSampleCount is the largest count of the standard. openHistorian declares it for a record of unknown length.
const placeholderSampleCount = 9_999_999_999

var (
	lineEndPattern = regexp.MustCompile(`\r*\n|\r`)
	// A time code is the offset of the recorder's clock from UTC, such as -5h30.
	timeCodePattern    = regexp.MustCompile(`(?i)^([-+]?\d\d?)(?:[h:](\d\d?)?)?t?$`)
	nanosecondsPattern = regexp.MustCompile(`\.\d{7,}$`)
	dottedDatePattern  = regexp.MustCompile(`\. *\d{4}$`)
	// Some recorders pad the parts of a date or a time with spaces.
	paddedSeparatorPattern = regexp.MustCompile(` *([/:.]) *`)
)

// config is the content of a configuration file.
type config struct {
	station, device   string
	revisionYear      float64
	analogs, digitals []channel
	lineFrequency     float64 // 0 if it is unknown.
	// segments is empty if only the timestamps give the times.
	segments    []segment
	sampleCount int64 // 0 if it is unknown.
	// startTime and triggerTime are Unix nanoseconds. hasZone is set if their UTC offset is known.
	startTime, triggerTime int64
	hasZone, hasTimeCode   bool
	dataFormat             dataFormat
	tickNanoseconds        float64 // The unit of the timestamps.
}

// channel is an analog or a digital channel.
type channel struct {
	id, phase, circuit string

	// The other fields apply to an analog channel, whose value is multiplier*sample + offset.
	unit               string
	multiplier, offset float64
	maxSample          float64
	skew               time.Duration // The delay from the time of a sample to the measurement of this channel.
	// primary and secondary are the ratio of the instrument transformer, on one side of which the values are.
	primary, secondary float64
	side               string // "P", "S", or empty in the revision of 1991.
}

// segment is a sequence of samples with one rate in hertz. The last of them has the number endSample, counted from 1.
type segment struct {
	rate      float64
	endSample int64
}

// configParser reads the lines of a configuration. After its first error, it returns zero values.
type configParser struct {
	lines      []string
	lineNumber int
	fields     []string // Those of the current line.
	err        error
	// keepsQuotes is set for an export, in which a quote is a part of a name.
	keepsQuotes bool
}

func (p *configParser) failf(format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("line %d of the COMTRADE configuration: %s", p.lineNumber, fmt.Sprintf(format, arguments...))
	}
}

// readOptionalLine advances to the next line, which has only empty fields after the end of the file.
func (p *configParser) readOptionalLine() {
	p.fields = nil
	if p.lineNumber < len(p.lines) && p.err == nil {
		p.fields = strings.Split(p.lines[p.lineNumber], ",")
	}
	p.lineNumber++
}

// readLine advances to the next line that is not blank, which must have minFieldCount fields.
func (p *configParser) readLine(description string, minFieldCount int) {
	p.readOptionalLine()
	for p.fields != nil && strings.TrimSpace(strings.Join(p.fields, "")) == "" {
		p.readOptionalLine()
	}
	if p.fields == nil {
		p.failf("the file ends, expected %s", description)
	} else if len(p.fields) < minFieldCount {
		p.failf("%.64q is not %s", strings.Join(p.fields, ","), description)
	}
}

func (p *configParser) getField(index int) string {
	if index >= len(p.fields) {
		return ""
	}
	if p.keepsQuotes {
		return strings.Trim(p.fields[index], padding)
	}
	return strings.Trim(p.fields[index], padding+`"`)
}

func (p *configParser) parseName(index int) string {
	name := p.getField(index)
	if err := importer.CheckEncoding([]byte(name)); err != nil {
		p.failf("%v", err)
	}
	return name
}

// parseNumber returns defaultValue for an empty field.
func (p *configParser) parseNumber(index int, description string, defaultValue float64) float64 {
	if p.getField(index) == "" {
		return defaultValue
	}
	number, ok := textformat.ParseFloat(p.getField(index))
	if !ok || math.IsNaN(number) || math.IsInf(number, 0) {
		p.failf("%s %.64q is not a number", description, p.getField(index))
		return 0
	}
	return number
}

// parseCount reads an integer that may be followed by the upper-case letter suffix.
func (p *configParser) parseCount(index int, description, suffix string) int64 {
	count, err := strconv.ParseUint(strings.TrimRight(strings.ToUpper(p.getField(index)), suffix+" "), 10, 63)
	if err != nil {
		p.failf("%s %.64q is not a count", description, p.getField(index))
		return 0
	}
	return int64(count)
}

func parseConfig(text string, options Options) (*config, error) {
	p, result := &configParser{lines: lineEndPattern.Split(strings.Trim(text, padding), -1)}, &config{}
	p.readOptionalLine()
	result.station, result.device = p.parseName(0), p.parseName(1)
	result.revisionYear = p.parseNumber(2, "the revision year", 1991)
	p.keepsQuotes = result.isExport()
	p.readChannels(result)
	p.readOptionalLine()
	result.lineFrequency = p.parseNumber(0, "the line frequency", 0)
	if p.getField(1) != "" {
		p.failf("expected the line frequency, after the %d channels that line 2 declares", len(result.analogs)+len(result.digitals))
	}
	p.readSegments(result)
	p.readTimes(result, options)
	return result, p.err
}

func (p *configParser) readChannels(result *config) {
	p.readLine("the channel counts, such as 12,4A,8D", 3)
	totalCount := p.parseCount(0, "the number of channels", "")
	analogCount := p.parseCount(1, "the number of analog channels", "A")
	digitalCount := p.parseCount(2, "the number of digital channels", "D")
	if totalCount != analogCount+digitalCount {
		p.failf("%d analog and %d digital channels are not a total of %d", analogCount, digitalCount, totalCount)
	}
	for ; analogCount > 0 && p.err == nil; analogCount-- {
		p.readLine("an analog channel", 7)
		skew := math.Round(p.parseNumber(7, "the skew", 0) * float64(time.Microsecond))
		if !(math.Abs(skew) <= float64(time.Hour)) {
			p.failf("the skew of %s µs exceeds one hour", p.getField(7))
		}
		maxSample, _ := textformat.ParseFloat(p.getField(9)) // No value depends on a malformed range.
		result.analogs = append(result.analogs, channel{
			id: p.parseName(1), phase: p.parseName(2), circuit: p.parseName(3), unit: p.parseName(4),
			multiplier: p.parseNumber(5, "the multiplier", 1), offset: p.parseNumber(6, "the offset", 0), maxSample: maxSample,
			primary: p.parseNumber(10, "the primary factor", 0), secondary: p.parseNumber(11, "the secondary factor", 0),
			side: strings.ToUpper(p.getField(12)), skew: time.Duration(skew),
		})
		if p.getField(13) != "" {
			p.failf("an analog channel has %d fields, expected at most 13; no name or number can contain a comma", len(p.fields))
		}
	}
	for ; digitalCount > 0 && p.err == nil; digitalCount-- {
		p.readLine("a digital channel", 2)
		digital := channel{id: p.parseName(1)}
		if p.getField(4) != "" { // The revision of 1991 has only an ID and a normal state.
			digital.phase, digital.circuit = p.parseName(2), p.parseName(3)
		}
		result.digitals = append(result.digitals, digital)
	}
}

func (p *configParser) readSegments(result *config) {
	p.readLine("the number of sample rates", 1)
	segmentCount := p.parseCount(0, "the number of sample rates", "")
	hasRates := segmentCount > 0
	for remainingCount := max(segmentCount, 1); remainingCount > 0 && p.err == nil; remainingCount-- {
		p.readLine("a sample rate and its last sample", 2)
		next := segment{p.parseNumber(0, "the sample rate", 0), p.parseCount(1, "the last sample", "")}
		if next.endSample < result.sampleCount {
			p.failf("the last sample %d precedes that of the previous rate, %d", next.endSample, result.sampleCount)
		}
		hasRates = hasRates && next.rate > 0
		result.segments, result.sampleCount = append(result.segments, next), next.endSample
	}
	if !hasRates {
		result.segments = nil
	}
	if result.sampleCount == placeholderSampleCount {
		result.sampleCount = 0
	}
}

// readTimes reads the rest of the file, because the time zone of the dates follows them.
func (p *configParser) readTimes(result *config, options Options) {
	p.readLine("the date and the time of the first sample", 2)
	start := *p
	baseUnit := p.selectTimestampUnit(result, options)
	p.readLine("the date and the time of the trigger", 2)
	trigger := *p

	p.readLine("the data format", 1)
	var isKnown bool
	if result.dataFormat, isKnown = dataFormats[strings.ToUpper(p.getField(0))]; !isKnown {
		p.failf("the data format %.64q is not ASCII, BINARY, BINARY32 or FLOAT32", p.getField(0))
	}
	p.readOptionalLine()
	result.tickNanoseconds = cmp.Or(p.parseNumber(0, "the time multiplier", 1), 1) * float64(baseUnit)

	dates := textformat.DateParser{Order: options.DateOrder, Location: options.Location}
	p.readOptionalLine()
	if result.hasTimeCode = timeCodePattern.MatchString(p.getField(0)); result.hasTimeCode && !options.IgnoreTimeCode || dates.Location == nil {
		dates.Location = p.parseTimeCode()
	}
	if dates.Order == "" && result.revisionYear == 1991 && !dottedDatePattern.MatchString(start.getField(0)) {
		dates.Order = textformat.MonthFirst
	}
	dates.Order, result.hasZone = cmp.Or(dates.Order, textformat.DayFirst), dates.Location != nil
	result.startTime, result.triggerTime = start.parseDate(dates), trigger.parseDate(dates)
	p.err = cmp.Or(start.err, trigger.err, p.err)
}

// selectTimestampUnit reads the line of the first sample. Its decimals select nanoseconds only since the revision of 2013.
func (p *configParser) selectTimestampUnit(result *config, options Options) time.Duration {
	switch {
	case options.TimestampUnit != 0:
		return options.TimestampUnit
	case !nanosecondsPattern.MatchString(p.getField(1)):
	case result.revisionYear >= 2013:
		return time.Nanosecond
	case len(result.segments) == 0 || options.UseTimestamps:
		p.failf("the time %q has over 6 decimals in the revision of %v, so the timestamps can be microseconds or nanoseconds; "+
			"pass --time-unit us or --time-unit ns", p.getField(1), result.revisionYear)
	}
	return time.Microsecond
}

// parseTimeCode returns nil if the current line states no UTC offset.
func (p *configParser) parseTimeCode() *time.Location {
	code := p.getField(0)
	if code == "" || strings.EqualFold(code, "x") {
		return nil
	}
	match := timeCodePattern.FindStringSubmatch(code)
	if match == nil {
		p.failf("the time code %.64q is not a UTC offset such as -5h30; pass --time-zone", code)
		return nil
	}
	offset, _ := time.ParseDuration(match[1] + "h0" + match[2] + "m")
	return time.FixedZone("", int(offset.Seconds()))
}

func (p *configParser) parseDate(dates textformat.DateParser) int64 {
	text := paddedSeparatorPattern.ReplaceAllString(p.getField(0)+" "+p.getField(1), "$1")
	timestamp, err := dates.Parse(text)
	if err != nil {
		p.failf("%v; it was read as %s, which --date-order overrides", err, dates.Order)
	}
	return timestamp
}
