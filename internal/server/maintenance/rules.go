package maintenance

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Rules are retention rules in the order of their prefixes.
type Rules []series.RetentionRule

// FindRule returns the rule that applies to stream, or the zero rule. That is the one with the longest prefix that ends at a separator of its name.
// A longer prefix that ends within a part of the name deletes nothing, but keeps what it kept in release 0.5.0, which compared plain text.
// A stream without a name can be any, so it has a rule only if one without statistics covers all names.
func (r Rules) FindRule(stream series.Stream) (found series.RetentionRule) {
	if stream.Name == "" || stream.Name == stream.ID.String() {
		if len(r) == 1 && r[0].Prefix == "" && r[0].StatisticsWidth == 0 {
			return r[0]
		}
		return found
	}
	name := stream.WithCanonicalName().Name
	var longest series.RetentionRule
	for _, rule := range r {
		if strings.HasPrefix(name, rule.Prefix) {
			if longest = rule; endsAtSeparator(name, rule.Prefix) || rule.Prefix == stream.BaseName() {
				found = rule
			}
		}
	}
	return combineRules(found, longest)
}

func (r Rules) keepsStatistics() bool {
	return slices.ContainsFunc(r, func(rule series.RetentionRule) bool { return rule.StatisticsWidth > 0 })
}

// selectDividingBounds returns those of bounds that can be within a window that any rule summarizes at now.
func (r Rules) selectDividingBounds(bounds []int64, now int64) []int64 {
	return slices.DeleteFunc(slices.Clone(bounds), func(bound int64) bool {
		return !slices.ContainsFunc(r, func(rule series.RetentionRule) bool {
			return rule.StatisticsWidth > 0 && bound%int64(rule.StatisticsWidth) != 0 && bound < now-int64(rule.RawAge)
		})
	})
}

// endsAtSeparator takes a prefix of name. It also accepts the empty prefix, and the whole name.
func endsAtSeparator(name, prefix string) bool {
	return prefix == "" || prefix == name || slices.ContainsFunc([]string{"/", series.KeySeparator}, func(separator string) bool {
		return strings.HasSuffix(prefix, separator) || strings.HasPrefix(name[len(prefix):], separator)
	})
}

// combineRules returns the rule with the prefix of general that keeps whatever one of its arguments keeps.
func combineRules(general, specific series.RetentionRule) series.RetentionRule {
	combined := series.RetentionRule{Prefix: general.Prefix}
	if general.RawAge == 0 || specific.RawAge == 0 {
		return combined
	}
	combined.RawAge = max(general.RawAge, specific.RawAge)
	for _, rule := range []series.RetentionRule{general, specific} {
		if rule.StatisticsWidth == 0 || rule.StatisticsAge != 0 && rule.StatisticsAge <= combined.RawAge {
			continue
		}
		if combined.StatisticsWidth == 0 || rule.StatisticsAge == 0 || combined.StatisticsAge != 0 && rule.StatisticsAge > combined.StatisticsAge {
			combined.StatisticsAge = rule.StatisticsAge
		}
		combined.StatisticsWidth = time.Duration(rollup.FindCommonDivisor(int64(combined.StatisticsWidth), int64(rule.StatisticsWidth)))
	}
	return combined
}

// listSummarizedCutoffs returns computeSummarizedCutoff of each rule with statistics that FindRule can return.
func (r Rules) listSummarizedCutoffs(now int64) (cutoffs []int64) {
	for _, general := range r {
		for _, specific := range r {
			if rule := combineRules(general, specific); rule.StatisticsWidth > 0 && strings.HasPrefix(specific.Prefix, general.Prefix) {
				cutoffs = append(cutoffs, computeSummarizedCutoff(rule, now))
			}
		}
	}
	return cutoffs
}

// TaggedStatusNames has the names, without a suffix @UUID, that the tags of any stream select as its status stream. Nothing else shows that such a stream has status words.
type TaggedStatusNames map[string]bool

// ListTaggedStatusNames needs no request unless one of rules keeps statistics.
func (s *Service) ListTaggedStatusNames(ctx context.Context, rules Rules) (names TaggedStatusNames, err error) {
	if rules.keepsStatistics() {
		names, err = s.CollectTaggedStatusNames(ctx)
	}
	return names, err
}

// ComputeCutoffs applies the rule of stream at now, a Unix time in nanoseconds.
// A status stream keeps its words as long as statistics: queries need them, and they are smaller.
func (r Rules) ComputeCutoffs(stream series.Stream, tagged TaggedStatusNames, now int64) tree.Cutoffs {
	rule := r.FindRule(stream)
	if rule.StatisticsWidth == 0 {
		return tree.NewCutoffs(cluster.ComputeExpiryCutoff(rule.RawAge, cluster.MaxExpiryStep, now))
	}
	width := int64(rule.StatisticsWidth)
	statisticsBefore := rollup.AlignDown(cluster.ComputeExpiryCutoff(rule.StatisticsAge, cluster.MaxExpiryStep, now), width)
	if stream.Tags["kind"] == "status" || statusname.IsCandidate(stream.BaseName()) || tagged[stream.BaseName()] {
		return tree.NewCutoffs(statisticsBefore)
	}
	pointsBefore := computeSummarizedCutoff(rule, now)
	return tree.Cutoffs{PointsBefore: pointsBefore, StatisticsBefore: min(statisticsBefore, pointsBefore), Width: width}
}

// computeSummarizedCutoff returns the time before which a rule with statistics replaces points by rollups.
func computeSummarizedCutoff(rule series.RetentionRule, now int64) int64 {
	return rollup.AlignDown(cluster.ComputeExpiryCutoff(rule.RawAge, cluster.MaxSummarizedStep, now), int64(rule.StatisticsWidth))
}
