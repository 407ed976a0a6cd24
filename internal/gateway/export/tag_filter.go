package export

import (
	"regexp"
	"strings"

	"github.com/phasordb/phasordb/series"
)

var (
	// comparisonPattern prefers the first "=", so the key of an equality can contain "<" and ">".
	comparisonPattern = regexp.MustCompile(`^(?:([^=]*)([<>!]=)(.*)|([^=<>]*)([<>])([^=]*))$`)
	// mistypedOperatorPattern matches kv==230, kv=>230 and kv=<230.
	mistypedOperatorPattern = regexp.MustCompile(`^[^=]*=[=<>] *[-+]?\.?\d[\d.]*$`)
)

// ParseTags parses texts of the form KEY=VALUE.
func ParseTags(pairs []string) (map[string]string, error) {
	tags := map[string]string{}
	for _, pair := range pairs {
		key, value, hasValue := strings.Cut(pair, "=")
		if _, isRepeated := tags[key]; !hasValue || isRepeated {
			return nil, invalidf("tag %.64q: expected KEY=VALUE, with each key once", pair)
		}
		tags[key] = value
	}
	return tags, nil
}

// parseTagFilter parses texts of the form KEY=VALUE, and comparisons such as KEY>=NUMBER.
func parseTagFilter(texts []string) (filter series.StreamFilter, err error) {
	var pairs []string
	for _, text := range texts {
		if parts := comparisonPattern.FindStringSubmatch(text); parts != nil {
			filter.Comparisons = append(filter.Comparisons, series.TagComparison{Key: strings.TrimSpace(parts[1] + parts[4]),
				Operator: series.ComparisonOperator(parts[2] + parts[5]), Value: strings.TrimSpace(parts[3] + parts[6])})
		} else if mistypedOperatorPattern.MatchString(text) {
			return filter, invalidf("tag %.64q: expected one of the operators =, !=, <, <=, > and >=", text)
		} else {
			pairs = append(pairs, text)
		}
	}
	if filter.Tags, err = ParseTags(pairs); err != nil {
		return filter, err
	}
	return filter, filter.ValidateComparisons()
}
