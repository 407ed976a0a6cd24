package textformat

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/series"
)

// Units maps the name of each duration unit to its length.
var Units = map[string]time.Duration{
	"ns": time.Nanosecond, "us": time.Microsecond, "µs": time.Microsecond, "ms": time.Millisecond,
	"s": time.Second, "m": time.Minute, "h": time.Hour,
	"d": 24 * time.Hour, "w": 7 * 24 * time.Hour, "y": 365 * 24 * time.Hour,
}

const unitNames = "ns, us, ms, s, m (minutes), h, d, w and y"

var (
	durationTermPattern = regexp.MustCompile(`^([0-9.]+)(\pL+)`)
	// In a URL query, an unescaped plus sign decodes to a space.
	decodedOffsetPattern = regexp.MustCompile(`^(now|.*:\d\d(?:\.\d+)?) (\d)`)
)

// ParseDuration parses a non-negative duration: integer nanoseconds, or a
// sequence of numbers with Units, such as "1h30m" or "0.5s".
func ParseDuration(text string) (time.Duration, error) {
	if nanoseconds, err := strconv.ParseInt(text, 10, 64); err == nil && nanoseconds >= 0 {
		return time.Duration(nanoseconds), nil
	}
	var total int64
	for rest := text; ; {
		match := durationTermPattern.FindStringSubmatch(rest)
		if match == nil || Units[match[2]] == 0 {
			return 0, fmt.Errorf("%.64q is not a duration: expected non-negative integer nanoseconds, or a form such as 500ms, 1h30m or 7d "+
				"with the units %s", text, unitNames)
		}
		term, ok := ParseScaled(match[1], int64(Units[match[2]]))
		if !ok || term > math.MaxInt64-total {
			return 0, fmt.Errorf("duration %.64q is malformed or longer than 292 years", text)
		}
		total += term
		if rest = rest[len(match[0]):]; rest == "" {
			return time.Duration(total), nil
		}
	}
}

// FormatDuration returns a text that ParseDuration accepts, in days if duration is a whole number of them.
func FormatDuration(duration time.Duration) string {
	if day := Units["d"]; duration >= day && duration%day == 0 {
		return fmt.Sprintf("%dd", duration/day)
	}
	return duration.String()
}

// ParseTime parses integer Unix nanoseconds, a date such as RFC 3339 (UTC if it
// has no offset), "now", or a time relative to now such as "now-5m" or "-5m".
func ParseTime(text string, now time.Time) (int64, error) {
	if nanoseconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return nanoseconds, nil
	}
	text = decodedOffsetPattern.ReplaceAllString(strings.TrimSpace(text), "$1+$2")
	if IsDate(text) {
		return new(DateParser).Parse(text)
	}
	if strings.EqualFold(text, "now") {
		return now.UnixNano(), nil
	}
	relative := text // The units keep their case, because M is a month in other programs.
	if len(text) > len("now") && strings.EqualFold(text[:len("now")], "now") {
		relative = text[len("now"):]
	}
	if relative != "" && (relative[0] == '-' || relative[0] == '+') {
		if distance, err := ParseDuration(relative[1:]); err == nil {
			if relative[0] == '-' {
				distance = -distance
			}
			if instant := now.Add(distance); instant.Before(latestTime) {
				return instant.UnixNano(), nil
			}
		}
	}
	return 0, fmt.Errorf("%.64q is not a time: expected int64 Unix nanoseconds, RFC 3339 such as 2024-01-31T12:00:00Z, "+
		"or a form such as now-5m with the units %s", text, unitNames)
}

// ParseInterval parses both bounds with ParseTime. An empty bound is unlimited.
// Errors have the code series.CodeInvalid.
func ParseInterval(start, end string, now time.Time) (interval series.Interval, err error) {
	if interval.Start, err = ParseTime(cmp.Or(start, strconv.FormatInt(series.MinTime, 10)), now); err != nil {
		return interval, series.Errorf(series.CodeInvalid, "start: %v", err)
	}
	if interval.End, err = ParseTime(cmp.Or(end, strconv.FormatInt(series.EndOfTime, 10)), now); err != nil {
		return interval, series.Errorf(series.CodeInvalid, "end: %v", err)
	}
	return interval, interval.Validate()
}
