package pb

import (
	"time"

	"github.com/phasordb/phasordb/series"
)

// NewRetentionRule converts rule.
func NewRetentionRule(rule series.RetentionRule) *RetentionRule {
	return &RetentionRule{Prefix: rule.Prefix, RawAge: int64(rule.RawAge), StatisticsWidth: int64(rule.StatisticsWidth), StatisticsAge: int64(rule.StatisticsAge)}
}

// ToSeries accepts nil.
func (r *RetentionRule) ToSeries() series.RetentionRule {
	return series.RetentionRule{Prefix: r.GetPrefix(), RawAge: time.Duration(r.GetRawAge()),
		StatisticsWidth: time.Duration(r.GetStatisticsWidth()), StatisticsAge: time.Duration(r.GetStatisticsAge())}
}

// NewRetentionPreview converts preview.
func NewRetentionPreview(preview series.RetentionPreview) *PreviewRetentionResponse {
	convert := func(stream *Stream, e series.ExpiryEstimate) *PreviewRetentionResponse_Estimate {
		return &PreviewRetentionResponse_Estimate{Stream: stream, PointCount: e.PointCount, PointBytes: e.PointBytes,
			AddedStatisticsBytes: e.AddedStatisticsBytes, DeletedStatisticsBytes: e.DeletedStatisticsBytes}
	}
	response := &PreviewRetentionResponse{StreamCount: preview.StreamCount, ExpiringStreamCount: preview.ExpiringStreamCount, Total: convert(nil, preview.Total)}
	for _, stream := range preview.Largest {
		response.Largest = append(response.Largest, convert(NewStream(stream.Stream), stream.ExpiryEstimate))
	}
	return response
}

// ToSeries converts r.
func (r *PreviewRetentionResponse) ToSeries() series.RetentionPreview {
	convert := func(e *PreviewRetentionResponse_Estimate) series.ExpiryEstimate {
		return series.ExpiryEstimate{PointCount: e.GetPointCount(), PointBytes: e.GetPointBytes(),
			AddedStatisticsBytes: e.GetAddedStatisticsBytes(), DeletedStatisticsBytes: e.GetDeletedStatisticsBytes()}
	}
	preview := series.RetentionPreview{StreamCount: r.StreamCount, ExpiringStreamCount: r.ExpiringStreamCount, Total: convert(r.Total)}
	for _, estimate := range r.Largest {
		preview.Largest = append(preview.Largest, series.ExpiringStream{Stream: estimate.Stream.ToSeries(), ExpiryEstimate: convert(estimate)})
	}
	return preview
}
