package series

// WarningCode is the kind of a Warning.
type WarningCode string

// The codes of warnings.
const (
	WarningBadStatus       WarningCode = "bad_status"       // The result omits the samples that a status stream flags.
	WarningFlaggedSamples  WarningCode = "flagged_samples"  // The result includes, or may include, samples that a status stream flags.
	WarningNotEvaluated    WarningCode = "not_evaluated"    // A search had no value to compare with its threshold.
	WarningUnpairedPoints  WarningCode = "unpaired_points"  // A quantity omits the times at which only some of its streams have a point.
	WarningLostFrames      WarningCode = "lost_frames"      // The low-pass filter omits the rows whose windows lack regular samples.
	WarningMeanOmitted     WarningCode = "mean_omitted"     // Windows of an angle have no mean, because it would read too many points.
	WarningPartialSnapshot WarningCode = "partial_snapshot" // The interval exceeds that of the snapshot.
	WarningConflicts       WarningCode = "conflicts"        // Runs have different values at some times, of which the result has the preferred one.
	WarningExpired         WarningCode = "expired"          // The result lacks data that a retention rule has removed.
	WarningTagsChanged     WarningCode = "tags_changed"     // A stream counts as changed because of its tags.
)

// Warning is a fact about a successful query that its result does not show.
type Warning struct {
	Code WarningCode `json:"code"`
	// Name is that of the stream that the warning concerns.
	Name    string `json:"name,omitzero"`
	Count   uint64 `json:"count,omitzero"`
	Message string `json:"message"`
}
