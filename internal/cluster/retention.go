package cluster

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/series"
)

// A cutoff advances in steps of 1/expirySteps of its age, because each step rewrites the left edge of every tree.
const (
	expirySteps = 64
	// MaxExpiryStep bounds the step of a deletion.
	MaxExpiryStep = 24 * time.Hour
	// MaxSummarizedStep bounds that of points which leave statistics, so that their reads are spread over the day.
	MaxSummarizedStep = time.Hour
)

// ErrSettingsChanged means that a change depends on settings that were replaced.
var ErrSettingsChanged = errors.New("the cluster's settings have changed")

// Settings are the options that apply to the whole cluster.
type Settings struct {
	Revision int64
	// Retention is the raw age of the rule of the empty prefix, if that has no statistics. RetentionRules has
	// the other rules as a pb.RetentionRuleList, and needs format version 5. Use ListRetentionRules.
	Retention      time.Duration
	RetentionRules string
	// StoredUndoPeriod is the encoded result of GetUndoPeriod.
	StoredUndoPeriod time.Duration
	// FormerNames is empty until the cluster has listed them. Use State.GetFormerNames.
	FormerNames formernames.Record
	// ReservedNames has the names that are being added to FormerNames, or have been. No stream may have their derived IDs. It needs format version 6.
	ReservedNames formernames.Record
	OwnIDs        ownids.Set
	Unknown       UnknownFields
}

// ListRetentionRules returns the rules in the order of their prefixes. It returns none if any is unreadable, because that one could keep more.
func (s Settings) ListRetentionRules() (rules []series.RetentionRule) {
	var list pb.RetentionRuleList
	if pb.Unmarshal([]byte(s.RetentionRules), &list) != nil {
		return nil
	}
	if s.Retention > 0 {
		rules = append(rules, series.RetentionRule{RawAge: s.Retention})
	}
	for _, stored := range list.Rules {
		if rules = append(rules, stored.ToSeries()); stored.ToSeries().Validate() != nil {
			return nil
		}
	}
	return rules
}

// WithRetentionRule returns s with rule in place of that of the same prefix, or without either if isRemoved.
func (s Settings) WithRetentionRule(rule series.RetentionRule, isRemoved bool) (Settings, error) {
	if err := rule.Validate(); err != nil {
		return s, err
	}
	rules := slices.DeleteFunc(s.ListRetentionRules(), func(other series.RetentionRule) bool { return other.Prefix == rule.Prefix })
	if !isRemoved {
		rules = append(rules, rule)
	}
	if len(rules) > series.MaxRetentionRules {
		return s, series.Errorf(series.CodeTooLarge, "the cluster has reached its limit of %d retention rules", series.MaxRetentionRules)
	}
	slices.SortFunc(rules, func(a, b series.RetentionRule) int { return strings.Compare(a.Prefix, b.Prefix) })
	if s.Retention = 0; len(rules) > 0 && rules[0].Prefix == "" && rules[0].StatisticsWidth == 0 {
		s.Retention, rules = rules[0].RawAge, rules[1:]
	}
	var list pb.RetentionRuleList
	for _, kept := range rules {
		list.Rules = append(list.Rules, pb.NewRetentionRule(kept))
	}
	s.RetentionRules = string(pb.Marshal(&list))
	return s, nil
}

// WithoutRetention returns s without any rule.
func (s Settings) WithoutRetention() Settings {
	s.Retention, s.RetentionRules = 0, ""
	return s
}

// ChangeRetentionRule applies Settings.WithRetentionRule.
func ChangeRetentionRule(rule series.RetentionRule, isRemoved bool) Decision {
	return func(state *State) ([]Step, error) {
		next, err := state.Settings.WithRetentionRule(rule, isRemoved)
		if err != nil || next == state.Settings {
			return nil, err
		}
		if next.RetentionRules != "" && !state.Permits(FormatVersion5) {
			return nil, series.Errorf(series.CodeUnavailable, "a retention rule with a prefix or statistics needs format version %d", FormatVersion5)
		}
		return []Step{{Settings: &next}}, nil
	}
}

// SetRetention sets the rule of the empty prefix, without statistics. A retention of 0 removes all rules.
// It refuses to replace a rule with statistics, because its caller has confirmed only the deletion of points, and release 0.4.0 cannot print that rule.
func SetRetention(retention time.Duration) Decision {
	return func(state *State) ([]Step, error) {
		if rules := state.Settings.ListRetentionRules(); retention != 0 && len(rules) > 0 && rules[0].Prefix == "" && rules[0].StatisticsWidth > 0 {
			return nil, series.Errorf(series.CodeInvalid, "that would also delete the statistics of the rule of the empty prefix; use phasordb retention set --prefix ''")
		} else if retention != 0 {
			return ChangeRetentionRule(series.RetentionRule{RawAge: retention}, false)(state)
		}
		if next := state.Settings.WithoutRetention(); next != state.Settings {
			return []Step{{Settings: &next}}, nil
		}
		return nil, nil
	}
}

// RequireSettings returns decide, restricted so that its steps commit only
// while the cluster has the given settings.
func RequireSettings(settings Settings, decide Decision) Decision {
	return func(state *State) ([]Step, error) {
		steps, err := decide(state)
		if len(steps) > 0 && state.Settings != settings {
			return nil, ErrSettingsChanged
		}
		for index := range steps {
			steps[index].SettingsGuard = &settings
		}
		return steps, err
	}
}

// ComputeExpiryCutoff returns the time before which data has exceeded maxAge at now, or
// series.MinTime for a maxAge of 0. Both times are Unix nanoseconds.
func ComputeExpiryCutoff(maxAge, maxStep time.Duration, now int64) int64 {
	cutoff := time.Unix(0, now).Add(-maxAge).Truncate(min(maxAge/expirySteps, maxStep))
	if maxAge == 0 || cutoff.Before(time.Unix(0, series.MinTime)) {
		return series.MinTime
	}
	return cutoff.UnixNano()
}
