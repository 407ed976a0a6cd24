package importer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

// maxRadians is a full turn, with a margin for the rounding of a device.
const maxRadians = 6.3

// scaleTagKeys has the tags that define what a stored number means.
var scaleTagKeys = []string{"unit", "side", "ratio", "scale", "offset", "angle_offset"}

// identityCalibration has the meaning of each absent calibration tag.
var identityCalibration = map[string]string{"scale": "1", "offset": "0", "angle_offset": "0"}

// Destination says to which streams the runs of a file belong.
type Destination struct {
	// The runs called N belong to the stream Prefix/N.
	Prefix string
	// Tags overrides the tags of the runs.
	Tags map[string]string
	// ResolveNames has the contract of (*client.Client).ResolveNames. The default is series.Named.
	ResolveNames func(context.Context, []string) ([]series.Stream, error)
	// DescribeStreams has the contract of (*client.Client).Describe.
	DescribeStreams func(context.Context, []series.StreamID) ([]*series.Stream, error)
	// ScanPoints has the contract of (*client.Client).ScanRaw.
	ScanPoints func(context.Context, []series.StreamID, series.Interval) iter.Seq2[client.Part[series.Points], error]
	// SkipStreamCheck accepts runs that state a scale even if DescribeStreams is forbidden, and runs that state none
	// even if their streams have one.
	SkipStreamCheck bool
}

// streamTable holds the streams of one file.
type streamTable struct {
	Destination
	byRunName map[string]series.Stream
	runNames  map[series.StreamID]string
	ids       []series.StreamID
	// ambiguousAngles holds the names of the runs of angles without a unit, all of whose values could be radians.
	ambiguousAngles map[string]bool
	// isStored holds the names of the runs whose streams existed before the import.
	isStored map[string]bool
}

func newStreamTable(destination Destination) *streamTable {
	if destination.Prefix != "" {
		destination.Prefix = TerminatePrefix(destination.Prefix)
	}
	return &streamTable{
		runNames:    map[series.StreamID]string{},
		Destination: destination, byRunName: map[string]series.Stream{}, ambiguousAngles: map[string]bool{}, isStored: map[string]bool{},
	}
}

// resolveRuns returns runs with their streams, or an error if the values of a run do not fit its existing stream.
func (t *streamTable) resolveRuns(ctx context.Context, runs []Run) ([]client.Run, error) {
	resolved := make([]client.Run, len(runs))
	var newRuns []Run
	for index, run := range runs {
		stream, exists := t.byRunName[run.Name]
		if !exists {
			var err error
			if stream, err = t.buildStream(ctx, run); err != nil {
				return nil, err
			}
			t.byRunName[run.Name] = stream
			newRuns = append(newRuns, run)
		}
		resolved[index] = client.Run{Stream: stream, Points: run.Points}
	}
	if err := t.addStreams(ctx, newRuns); err != nil {
		return nil, err
	}
	exceedsRadians := func(value float64) bool { return math.Abs(value) > maxRadians }
	for _, run := range runs {
		if err := t.checkRoundedTimes(ctx, run); err != nil {
			return nil, err
		}
		if t.ambiguousAngles[run.Name] && slices.ContainsFunc(run.Points.Values, exceedsRadians) {
			delete(t.ambiguousAngles, run.Name)
		}
	}
	return resolved, nil
}

func (t *streamTable) buildStream(ctx context.Context, run Run) (series.Stream, error) {
	stream, err := t.resolveStream(ctx, run.Name)
	if err != nil {
		return stream, err
	}
	maps.Copy(stream.Tags, run.Tags)
	if name := run.Tags["status_stream"]; name != "" && name != statusname.None && t.Prefix != "" {
		stream.Tags["status_stream"], _, _ = series.CutIDSuffix(t.Prefix + name)
	}
	if run.Unit != "" {
		stream.Tags["unit"] = run.Unit
	}
	if run.Kind != "" {
		stream.Tags["kind"] = run.Kind
	}
	maps.Copy(stream.Tags, t.Tags)
	return stream, nil
}

// addStreams compares the first runs of streams with the tags that those have in the cluster.
func (t *streamTable) addStreams(ctx context.Context, runs []Run) error {
	if len(runs) == 0 {
		return nil
	}
	firstIndex := len(t.ids)
	for _, run := range runs {
		t.ids = append(t.ids, t.byRunName[run.Name].ID)
	}
	stored, err := t.DescribeStreams(ctx, t.ids[firstIndex:])
	if series.HasCode(err, series.CodeForbidden) {
		if index := slices.IndexFunc(runs, t.statesScale); index >= 0 && !t.SkipStreamCheck {
			return fmt.Errorf("the unit or scale of %q cannot be compared with that of an existing stream without the scope read; "+
				"use a token that has it, or pass --skip-stream-check", t.Prefix+runs[index].Name)
		}
		stored = make([]*series.Stream, len(runs))
	} else if err != nil {
		return fmt.Errorf("read the tags of %d streams: %w", len(runs), err)
	}
	if err := t.checkMissingMetadata(ctx, runs, stored); err != nil {
		return err
	}
	for index, run := range runs {
		stream := t.byRunName[run.Name]
		if stored[index] != nil {
			stream, t.isStored[run.Name] = *stored[index], true
			if err := cmp.Or(t.checkSourceID(run, stream), t.checkScale(run, stream), t.checkUnstatedScale(run, stream), checkSkew(run, stream)); err != nil {
				return err
			}
		}
		if stream.Tags["unit"] == "" && t.Tags["unit"] == "" && angle.InferFullTurn(stream) != 0 {
			t.ambiguousAngles[run.Name] = true
		}
	}
	return nil
}

// statesScale reports whether the file gives run one of scaleTagKeys that t.Tags does not override.
func (t *streamTable) statesScale(run Run) bool {
	return slices.ContainsFunc(scaleTagKeys, func(key string) bool { return t.byRunName[run.Name].Tags[key] != t.Tags[key] })
}

// checkScale returns an error if run and stored state different scales. A stream without the tag side is primary.
func (t *streamTable) checkScale(run Run, stored series.Stream) error {
	var differences []string
	for _, key := range scaleTagKeys {
		fileValue, storedValue := t.byRunName[run.Name].Tags[key], stored.Tags[key]
		if key == "side" {
			storedValue = cmp.Or(storedValue, "primary")
			if run.IsPrimary {
				fileValue = "primary"
			}
		}
		if identity, exists := identityCalibration[key]; exists && (run.HasCalibration || fileValue != "") {
			fileValue, storedValue = cmp.Or(fileValue, identity), cmp.Or(storedValue, identity)
		}
		if _, isOverridden := t.Tags[key]; !isOverridden && fileValue != "" && storedValue != "" && fileValue != storedValue {
			differences = append(differences, fmt.Sprintf("%s is %q in the file and %q in the stream", key, fileValue, storedValue))
		}
	}
	if len(differences) == 0 {
		return nil
	}
	return fmt.Errorf("the values do not fit the existing stream %q: %s; pass another --prefix, or correct the stream with 'phasordb tag'",
		stored.Name, strings.Join(differences, ", "))
}

// checkUnstatedScale returns an error if quantities would convert values of run that may have been converted already.
func (t *streamTable) checkUnstatedScale(run Run, stored series.Stream) error {
	if !run.HasUnknownOrigin || t.SkipStreamCheck {
		return nil
	}
	if key := t.findUnstatedConversion(run, stored); key != "" {
		return fmt.Errorf("the existing stream %q has the tag %s=%s, and the file does not state whether that applies to its values; "+
			"if it does, pass --skip-stream-check, and otherwise another --prefix", stored.Name, key, stored.Tags[key])
	}
	return nil
}

// findUnstatedConversion returns a tag by which quantities convert the values of stored, and that the stream of run would lack, or "".
func (t *streamTable) findUnstatedConversion(run Run, stored series.Stream) (key string) {
	for _, key := range scaleTagKeys {
		identity, isCalibration := identityCalibration[key]
		value := cmp.Or(stored.Tags[key], identity)
		if (isCalibration && value != identity || key == "side" && value == "secondary") && t.byRunName[run.Name].Tags[key] == "" {
			return key
		}
	}
	return ""
}

// checkMissingMetadata returns an error if an export without its metadata would create a stream that may lack a calibration.
// The exported stream, whose name the column has, shows whether it had one. stored has the existing stream of each of runs, or nil.
func (t *streamTable) checkMissingMetadata(ctx context.Context, runs []Run, stored []*series.Stream) error {
	var suspects []Run
	var sourceIDs []series.StreamID
	for index, run := range runs {
		if run.Origin != OtherOrigin && stored[index] == nil && !t.SkipStreamCheck {
			suspects, sourceIDs = append(suspects, run), append(sourceIDs, series.IDFromName(run.Name))
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	sources, err := t.DescribeStreams(ctx, sourceIDs)
	if series.HasCode(err, series.CodeForbidden) {
		sources = make([]*series.Stream, len(suspects))
	} else if err != nil {
		return fmt.Errorf("read the tags of %d streams: %w", len(suspects), err)
	}
	for index, run := range suspects {
		isStated := slices.ContainsFunc(scaleTagKeys, func(key string) bool { return t.byRunName[run.Name].Tags[key] != "" })
		if source := sources[index]; source == nil && run.Origin == ProbableExport && !isStated || source != nil && t.findUnstatedConversion(run, *source) != "" {
			return fmt.Errorf("the file has the form of an export, but no metadata file FILE-metadata.json, so %q could lose its calibration; "+
				"restore that file, export as Parquet, state the tags with --tag, or pass --skip-stream-check to store the values as they are", run.Name)
		}
	}
	return nil
}

// checkSkew returns an error if run would duplicate points whose times omit the skew of their channel.
func checkSkew(run Run, stored series.Stream) error {
	if skew := stored.Tags["skew_us"]; run.Skew != 0 && skew != "" {
		return fmt.Errorf("the times of the existing stream %q omit its skew of %s µs, which those of this import include; "+
			"pass another --prefix", stored.Name, skew)
	}
	return nil
}

// checkRoundedTimes returns an error if a time of run is the rounded or skewed time of a stored point, which it would duplicate.
func (t *streamTable) checkRoundedTimes(ctx context.Context, run Run) error {
	times, tolerance, stream := run.Points.Times, int64(run.TimeResolution/2), t.byRunName[run.Name]
	margin := max(tolerance, int64(run.Skew.Abs()))
	if margin == 0 || len(times) == 0 || !t.isStored[run.Name] {
		return nil
	}
	interval := series.Interval{Start: times[0] - margin, End: times[len(times)-1] + margin + 1}
	hasTime := func(time int64) bool { _, isFound := slices.BinarySearch(times, time); return isFound }
	hasPeriodicSkew := len(times) < 2 || times[1] == times[0] || int64(run.Skew)%(times[1]-times[0]) == 0 ||
		slices.ContainsFunc(times, func(time int64) bool { return hasTime(time + int64(run.Skew)) }) // The period can be fractional.
	for part, err := range t.ScanPoints(ctx, []series.StreamID{stream.ID}, interval) {
		if err != nil {
			return fmt.Errorf("read the points of stream %q: %w", stream.Name, err)
		}
		for _, stored := range part.Data.Times {
			// If the skew is a multiple of the period, the point can be that of an adjacent record.
			if skew := int64(run.Skew); hasTime(stored+skew) && !hasTime(stored) && !hasPeriodicSkew {
				return fmt.Errorf("stream %q has the point at %s without the skew of %v, so the file would duplicate it; pass another --prefix",
					stream.Name, textformat.AppendTime(nil, stored), run.Skew)
			}
			index, _ := slices.BinarySearch(times, stored-tolerance)
			if index < len(times) && times[index] != stored && times[index] <= stored+tolerance {
				return fmt.Errorf("the times of the file are rounded to %v, so it would duplicate the point of stream %q at %s; "+
					"pass another --prefix", run.TimeResolution, stream.Name, textformat.AppendTime(nil, stored))
			}
		}
	}
	return nil
}

func (t *streamTable) listWarnings() []string {
	if len(t.ambiguousAngles) == 0 {
		return nil
	}
	firstName := slices.Min(slices.Collect(maps.Keys(t.ambiguousAngles)))
	return []string{fmt.Sprintf("%d angles, such as %q, need a unit: they count as degrees, but their values could be radians; "+
		"run 'phasordb tag STREAM --set unit=rad', or set unit=deg", len(t.ambiguousAngles), t.Prefix+firstName)}
}
