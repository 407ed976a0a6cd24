package textformat

import (
	"fmt"
	"strings"
	"time"

	"github.com/phasordb/phasordb/series"
)

const unlimitedAge = "forever"

// ParseRetentionRule parses the texts AGE and WIDTH:AGE. statistics can be empty or "none".
func ParseRetentionRule(prefix, raw, statistics string) (rule series.RetentionRule, err error) {
	rule.Prefix = prefix
	if rule.RawAge, err = parseAge(raw); err != nil {
		return rule, fmt.Errorf("--raw: %w", err)
	}
	if statistics == "" || statistics == "none" {
		return rule, rule.Validate()
	}
	width, age, hasAge := strings.Cut(statistics, ":")
	if rule.StatisticsWidth, err = ParseDuration(width); !hasAge || err == nil && rule.StatisticsWidth == 0 {
		err = fmt.Errorf("%.64q is not a positive width and an age, such as 1s:10y", statistics)
	}
	if err == nil {
		rule.StatisticsAge, err = parseAge(age)
	}
	if err != nil {
		return rule, fmt.Errorf("--statistics: %w", err)
	}
	return rule, rule.Validate()
}

// parseAge refuses 0, which could mean nothing or everything.
func parseAge(text string) (time.Duration, error) {
	if strings.EqualFold(text, unlimitedAge) {
		return 0, nil
	}
	age, err := ParseDuration(text)
	if err == nil && age == 0 {
		err = fmt.Errorf("the age is 0, expected a positive one or %q", unlimitedAge)
	}
	return age, err
}

// FormatRetentionRule returns texts that ParseRetentionRule accepts.
func FormatRetentionRule(rule series.RetentionRule) (raw, statistics string) {
	formatAge := func(age time.Duration) string {
		if age == 0 {
			return unlimitedAge
		}
		return FormatDuration(age)
	}
	if rule.StatisticsWidth == 0 {
		return formatAge(rule.RawAge), "none"
	}
	return formatAge(rule.RawAge), FormatDuration(rule.StatisticsWidth) + ":" + formatAge(rule.StatisticsAge)
}
