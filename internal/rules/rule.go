package rules

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/formats/tomlfile"
	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
)

const (
	prefixPlaceholder = "{prefix}"
	streamPlaceholder = "{stream}"
	// maxTolerance is below half the period of a device at 120 Hz, so a sample has one possible partner.
	maxTolerance = 4 * time.Millisecond
	maxDelay     = 24 * time.Hour
)

var (
	namePattern    = regexp.MustCompile(`^[\pL\pN_.-]{1,64}$`)
	literalPattern = regexp.MustCompile("\"(?:[^\"\\\\]|\\\\.)*\"|`[^`]*`")
)

// Rule is a table of the rule file, which docs/rules.md describes.
type Rule struct {
	Name       string `toml:"name"`
	Expression string `toml:"expression"`
	// ForEach, if not nil, repeats the rule with the placeholders of each selected stream.
	ForEach   *selection.Selection `toml:"for_each"`
	Tolerance string               `toml:"tolerance"`

	// Store is the name of a derived stream, which has no points before Start.
	Store string `toml:"store"`
	Start string `toml:"start"`

	// An alarm has one of Below and Above.
	Below       *float64 `toml:"below"`
	Above       *float64 `toml:"above"`
	For         string   `toml:"for"`
	Clear       *float64 `toml:"clear"`
	AlarmStream string   `toml:"alarm_stream"`
	Webhook     string   `toml:"webhook"`

	tolerance, delay time.Duration
	start            int64
}

// LoadRules reads and validates the TOML rule file at path.
func LoadRules(path string) ([]Rule, error) {
	var file struct {
		Rules []Rule `toml:"rule"`
	}
	err := tomlfile.Load("rule file", path, &file, func() error { return parseRules(file.Rules) })
	return file.Rules, err
}

func parseRules(rules []Rule) error {
	if len(rules) == 0 {
		return errors.New("no [[rule]] table")
	}
	for index := range rules {
		rule := &rules[index]
		err := rule.parseFields()
		if slices.ContainsFunc(rules[:index], func(other Rule) bool { return other.Name == rule.Name }) {
			err = errors.New("an earlier rule has the same name")
		}
		if err != nil {
			return fmt.Errorf("rule %d (name=%q): %w", index+1, rule.Name, err)
		}
	}
	return nil
}

func (r *Rule) isAlarm() bool { return r.Store == "" }

func (r *Rule) getStoredInterval() series.Interval {
	return series.Interval{Start: r.start, End: series.EndOfTime}
}

// parseFields validates r, and sets its defaults and its unexported fields.
func (r *Rule) parseFields() (err error) {
	hasPlaceholder := func(text string) bool {
		return strings.Contains(text, prefixPlaceholder) || strings.Contains(text, streamPlaceholder)
	}
	switch {
	case !namePattern.MatchString(r.Name):
		return errors.New("name must have 1 to 64 letters, digits or the characters _ . -")
	case !literalPattern.MatchString(r.Expression):
		return fmt.Errorf("expression=%q, expected at least one stream name in double quotes", r.Expression)
	case strings.Contains(literalPattern.ReplaceAllString(r.Expression, ""), "unwrap"):
		return errors.New("expression cannot use unwrap(), whose result depends on the start of a query")
	case r.ForEach != nil && r.ForEach.IsEmpty():
		return errors.New("for_each has neither prefixes nor tags")
	case r.isAlarm():
		err = r.parseAlarmFields()
	default:
		err = r.parseDerivedFields()
	}
	if err != nil {
		return err
	}
	if output := cmp.Or(r.Store, r.AlarmStream); hasPlaceholder(r.Expression) != (r.ForEach != nil) || hasPlaceholder(output) != (r.ForEach != nil) {
		return fmt.Errorf("expression and the name %q must both have %s or %s with for_each, and neither without it", output, prefixPlaceholder, streamPlaceholder)
	}
	r.tolerance, err = tomlfile.ParseDuration("tolerance", cmp.Or(r.Tolerance, "0"), maxTolerance)
	return err
}

func (r *Rule) parseDerivedFields() (err error) {
	if cmp.Or(r.Below, r.Above, r.Clear) != nil || r.For+r.AlarmStream+r.Webhook != "" {
		return errors.New("store excludes below, above, for, clear, alarm_stream and webhook")
	}
	if r.start = series.MinTime; r.Start != "" {
		if r.start, err = textformat.ParseTime(r.Start, time.Time{}); err != nil || strings.Contains(strings.ToLower(r.Start), "now") {
			return fmt.Errorf("start=%q, expected a fixed time such as \"2026-01-01T00:00:00Z\"", r.Start)
		}
	}
	return nil
}

func (r *Rule) parseAlarmFields() (err error) {
	threshold := cmp.Or(r.Below, r.Above)
	r.Clear = cmp.Or(r.Clear, threshold)
	address, addressError := url.Parse(r.Webhook)
	switch {
	case (r.Below == nil) == (r.Above == nil):
		return errors.New("expected exactly one of store, below and above")
	case r.Start != "":
		return errors.New("start needs store")
	case math.IsNaN(*threshold-*r.Clear) || math.IsInf(*threshold-*r.Clear, 0):
		return errors.New("below, above and clear must be finite")
	case r.isViolation(*r.Clear):
		return fmt.Errorf("clear=%v would raise the alarm, expected a value on the other side of %v", *r.Clear, *threshold)
	case r.Webhook != "" && (addressError != nil || address.Scheme != "http" && address.Scheme != "https" || address.Hostname() == ""):
		return errors.New("webhook is not an http or https URL") // The URL can contain a secret.
	}
	parent := ""
	if strings.Contains(r.Expression, streamPlaceholder) {
		parent = streamPlaceholder + "/"
	} else if r.ForEach != nil {
		parent = prefixPlaceholder
	}
	r.AlarmStream = cmp.Or(r.AlarmStream, parent+"alarms/"+r.Name)
	r.delay, err = tomlfile.ParseDuration("for", cmp.Or(r.For, "0"), maxDelay)
	return err
}

// isViolation and isRecovery are both false for NaN.
func (r *Rule) isViolation(value float64) bool {
	return r.Below != nil && value < *r.Below || r.Above != nil && value > *r.Above
}

func (r *Rule) isRecovery(value float64) bool {
	return r.Below != nil && value >= *r.Clear || r.Above != nil && value <= *r.Clear
}

// expandTemplates returns the name of the output and the expression for one selected stream, and the stream names in that expression.
func (r *Rule) expandTemplates(selected series.Stream) (output, expression string, names []string) {
	replacer := strings.NewReplacer(prefixPlaceholder, selection.GetDevicePrefix(selected), streamPlaceholder, selected.Name)
	expandName := func(template string) string {
		name := replacer.Replace(template)
		if baseName, id, hasID := series.CutIDSuffix(name); hasID && template != streamPlaceholder && strings.HasSuffix(template, streamPlaceholder) {
			return baseName + "_" + id.String() // With its suffix, the name would be that of selected.
		}
		return name
	}
	expression = literalPattern.ReplaceAllStringFunc(r.Expression, func(literal string) string {
		name, err := strconv.Unquote(literal)
		if err != nil {
			return literal // The compiler reports it.
		}
		names = append(names, expandName(name))
		return strconv.Quote(names[len(names)-1])
	})
	return expandName(cmp.Or(r.Store, r.AlarmStream)), expression, names
}
