package maintenance

import (
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Rules are retention rules in the order of their prefixes.
type Rules []series.RetentionRule

// FindRule returns the rule with the longest prefix of the name of stream. A stream
// without a name can be any, so it has a rule only if one without statistics covers all names.
func (r Rules) FindRule(stream series.Stream) (found series.RetentionRule, isFound bool) {
	if isUnnamed := stream.Name == "" || stream.Name == stream.ID.String(); isUnnamed && (len(r) != 1 || r[0].StatisticsWidth > 0) {
		return found, false
	}
	name := stream.WithCanonicalName().Name
	for _, rule := range r {
		if strings.HasPrefix(name, rule.Prefix) {
			found, isFound = rule, true
		}
	}
	return found, isFound
}

// ComputeCutoffs applies the rule of stream at now, a Unix time in nanoseconds.
// A status stream keeps its words as long as statistics: queries need them, and they are smaller.
func (r Rules) ComputeCutoffs(stream series.Stream, now int64) tree.Cutoffs {
	rule, _ := r.FindRule(stream)
	if rule.StatisticsWidth == 0 {
		return tree.NewCutoffs(cluster.ComputeExpiryCutoff(rule.RawAge, cluster.MaxExpiryStep, now))
	}
	width := int64(rule.StatisticsWidth)
	statisticsBefore := rollup.AlignDown(cluster.ComputeExpiryCutoff(rule.StatisticsAge, cluster.MaxExpiryStep, now), width)
	if stream.Tags["kind"] == "status" || statusname.IsCandidate(stream.BaseName()) {
		return tree.NewCutoffs(statisticsBefore)
	}
	pointsBefore := computeSummarizedCutoff(rule, now)
	return tree.Cutoffs{PointsBefore: pointsBefore, StatisticsBefore: min(statisticsBefore, pointsBefore), Width: width}
}

// computeSummarizedCutoff returns the time before which a rule with statistics replaces points by rollups.
func computeSummarizedCutoff(rule series.RetentionRule, now int64) int64 {
	return rollup.AlignDown(cluster.ComputeExpiryCutoff(rule.RawAge, cluster.MaxSummarizedStep, now), int64(rule.StatisticsWidth))
}
