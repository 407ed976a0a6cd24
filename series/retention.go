package series

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// The limits of retention rules.
const (
	// MinRetention rejects an age that lacks its unit.
	MinRetention      = time.Minute
	MaxRetentionRules = 256
	// MinStatisticsWidth rejects a width that lacks its unit.
	MinStatisticsWidth = time.Millisecond
	maxRulePrefixBytes = 512
)

// RetentionRule says how long the data of the streams under Prefix is kept. Of several rules, that with the longest prefix applies.
type RetentionRule struct {
	// Prefix is a whole name, or ends at a "/" or "::" of one. The rule of "dist/sub7" deletes nothing of "dist/sub70/V".
	Prefix string
	// RawAge is the age at which points are deleted, or 0 to keep them.
	RawAge time.Duration
	// StatisticsWidth, unless 0, is the width of the windows whose statistics outlive the points. It divides a day.
	StatisticsWidth time.Duration
	// StatisticsAge is the age at which those are deleted, or 0 to keep them.
	StatisticsAge time.Duration
}

// encodedRule is the JSON form of a RetentionRule, whose durations are nanoseconds.
type encodedRule struct {
	Prefix          string `json:"prefix"`
	RawAge          int64  `json:"raw_age"`
	StatisticsWidth int64  `json:"statistics_width"`
	StatisticsAge   int64  `json:"statistics_age"`
}

// MarshalJSON implements json.Marshaler.
func (r RetentionRule) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedRule{r.Prefix, int64(r.RawAge), int64(r.StatisticsWidth), int64(r.StatisticsAge)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *RetentionRule) UnmarshalJSON(data []byte) error {
	var encoded encodedRule
	err := json.Unmarshal(data, &encoded)
	*r = RetentionRule{encoded.Prefix, time.Duration(encoded.RawAge), time.Duration(encoded.StatisticsWidth), time.Duration(encoded.StatisticsAge)}
	return err
}

// Validate returns an error with CodeInvalid that names the field.
func (r RetentionRule) Validate() error {
	const day = 24 * time.Hour
	switch width := r.StatisticsWidth; {
	case len(r.Prefix) > maxRulePrefixBytes || !utf8.ValidString(r.Prefix):
		return Errorf(CodeInvalid, "prefix=%.64q, expected UTF-8 of at most %d bytes", r.Prefix, maxRulePrefixBytes)
	case strings.TrimSpace(r.Prefix) == "" && r.Prefix != "" || strings.Contains(r.Prefix, "*"):
		return Errorf(CodeInvalid, "prefix=%.64q, expected the start of a name, without a wildcard", r.Prefix)
	case r.RawAge != 0 && r.RawAge < MinRetention:
		return Errorf(CodeInvalid, "the raw age is %v, expected at least %v", r.RawAge, MinRetention)
	case width == 0 && r.StatisticsAge == 0:
		return nil
	case width < MinStatisticsWidth || day%width != 0:
		return Errorf(CodeInvalid, "the width of the statistics is %v, expected at least %v, and a divisor of 24h", width, MinStatisticsWidth)
	case r.RawAge == 0:
		return Errorf(CodeInvalid, "the rule keeps all points, so it needs no statistics")
	case r.StatisticsAge != 0 && r.StatisticsAge <= r.RawAge:
		return Errorf(CodeInvalid, "the age of the statistics is %v, expected more than the raw age of %v", r.StatisticsAge, r.RawAge)
	default:
		return nil
	}
}

// ExpiryEstimate is the data that is older than a rule permits. Points are counted by their leaves, and sizes are extrapolated from some of those.
type ExpiryEstimate struct {
	PointCount, PointBytes uint64
	// The statistics of those points add AddedStatisticsBytes. DeletedStatisticsBytes are of earlier ones.
	AddedStatisticsBytes, DeletedStatisticsBytes uint64
}

// Add adds the fields of other.
func (e *ExpiryEstimate) Add(other ExpiryEstimate) {
	e.PointCount += other.PointCount
	e.PointBytes += other.PointBytes
	e.AddedStatisticsBytes += other.AddedStatisticsBytes
	e.DeletedStatisticsBytes += other.DeletedStatisticsBytes
}

// GetDeletedBytes returns the size of the points and the statistics that expire.
func (e ExpiryEstimate) GetDeletedBytes() uint64 { return e.PointBytes + e.DeletedStatisticsBytes }

// ExpiringStream is a stream that has expired data. It has no tags.
type ExpiringStream struct {
	Stream
	ExpiryEstimate
}

// MaxPreviewedStreams bounds RetentionPreview.Largest.
const MaxPreviewedStreams = 1000

// RetentionPreview describes the streams whose rule a change sets or alters, as the rules after that change would treat them now.
type RetentionPreview struct {
	// StreamCount includes the streams without expired data, unlike ExpiringStreamCount.
	StreamCount, ExpiringStreamCount uint64
	Total                            ExpiryEstimate
	// Largest has the streams that lose the most bytes, in that order.
	Largest []ExpiringStream
}

// Add includes the streams of other.
func (p *RetentionPreview) Add(other RetentionPreview) {
	p.StreamCount += other.StreamCount
	p.ExpiringStreamCount += other.ExpiringStreamCount
	p.Total.Add(other.Total)
	p.Largest = append(p.Largest, other.Largest...)
	slices.SortFunc(p.Largest, func(a, b ExpiringStream) int {
		return cmp.Or(cmp.Compare(b.GetDeletedBytes(), a.GetDeletedBytes()), strings.Compare(a.Name, b.Name), bytes.Compare(a.ID[:], b.ID[:]))
	})
	p.Largest = p.Largest[:min(len(p.Largest), MaxPreviewedStreams)]
}
