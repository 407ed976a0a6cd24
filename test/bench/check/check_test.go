package check

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/series"
)

const (
	framesPerBatch = 4
	liveIndex      = 40
	windowWidth    = 100 * time.Millisecond // 12 frames.
)

var queryStart = time.Now()

// newStream returns a stream whose first batchCount batches were acknowledged before queryStart.
func newStream(batchCount int64, isDescending bool) *Stream {
	fleet := synth.Fleet{Prefix: "test", RateHz: 120, Values: synth.ValuesFloat32}
	stream := &Stream{Channel: fleet.NewChannels(0, 1)[0], Ledger: &Ledger{
		Fleet: fleet, Clock: synth.Clock{RateHz: 120}, LiveIndex: liveIndex, FramesPerBatch: framesPerBatch, Descending: isDescending,
	}}
	for batch := range batchCount {
		stream.Ledger.RecordSend(batch, Final)
		stream.Ledger.RecordAck(batch, Final, queryStart.Add(-time.Second))
	}
	return stream
}

// generatePoints returns the final values of frames.
func generatePoints(stream *Stream, frames Frames) series.Points {
	points := series.Points{Times: make([]int64, frames.End-frames.Start), Values: make([]float64, frames.End-frames.Start)}
	stream.Ledger.Clock.Fill(frames.Start, points.Times)
	stream.Ledger.Fleet.NewGenerator(stream.Channel).Fill(frames.Start, points.Values)
	return points
}

func computeWindows(points series.Points, start int64) (windows []series.Window) {
	values := map[int64][]float64{}
	for index, timestamp := range points.Times {
		windowStart := start + (timestamp-start)/int64(windowWidth)*int64(windowWidth)
		if values[windowStart] == nil {
			windows = append(windows, series.Window{Start: windowStart})
		}
		values[windowStart] = append(values[windowStart], points.Values[index])
	}
	for index := range windows {
		window, members := &windows[index], values[windows[index].Start]
		window.Count, window.Min, window.Max = uint64(len(members)), slices.Min(members), slices.Max(members)
		for _, value := range members {
			window.Mean += value / float64(len(members))
		}
	}
	return windows
}

type counts struct{ lost, duplicate, wrong int64 }

func assertCounts(t *testing.T, findings Findings, expected counts) {
	t.Helper()
	if actual := (counts{findings.LostPoints, findings.DuplicatePoints, findings.WrongAnswers}); actual != expected {
		t.Errorf("counts=%+v (%q), expected %+v", actual, findings.Examples, expected)
	}
	if hasExample := len(findings.Examples) > 0; hasExample != (expected != counts{}) {
		t.Errorf("examples=%q with counts=%+v", findings.Examples, expected)
	}
}

func deletePoints(points *series.Points, start, end int) {
	points.Times, points.Values = slices.Delete(points.Times, start, end), slices.Delete(points.Values, start, end)
}

func insertPoint(points *series.Points, index int, timestamp int64, value float64) {
	points.Times, points.Values = slices.Insert(points.Times, index, timestamp), slices.Insert(points.Values, index, value)
}

func TestEachKindOfDamageIsDetected(t *testing.T) {
	for name, test := range map[string]struct {
		damage       func(*series.Points)
		raw, windows counts
	}{
		"none":          {func(*series.Points) {}, counts{}, counts{}},
		"first lost":    {func(p *series.Points) { deletePoints(p, 0, 1) }, counts{lost: 1}, counts{lost: 1}},
		"last lost":     {func(p *series.Points) { deletePoints(p, 39, 40) }, counts{lost: 1}, counts{lost: 1}},
		"window lost":   {func(p *series.Points) { deletePoints(p, 11, 26) }, counts{lost: 15}, counts{lost: 15}},
		"all lost":      {func(p *series.Points) { deletePoints(p, 0, 40) }, counts{lost: 40}, counts{lost: 40}},
		"doubled":       {func(p *series.Points) { insertPoint(p, 7, p.Times[7], p.Values[7]) }, counts{duplicate: 1}, counts{duplicate: 1}},
		"never written": {func(p *series.Points) { insertPoint(p, 7, p.Times[7]-1, 1) }, counts{wrong: 1}, counts{duplicate: 1}},
		"after the end": {func(p *series.Points) { insertPoint(p, 40, 1e18, 1) }, counts{wrong: 1}, counts{wrong: 1}},
		"wrong value":   {func(p *series.Points) { p.Values[20] += 0.001 }, counts{wrong: 1}, counts{wrong: 1}},
		"provisional":   {func(p *series.Points) { p.Values[20] = MakeProvisional(p.Values[20]) }, counts{wrong: 1}, counts{wrong: 1}},
		"out of order":  {func(p *series.Points) { slices.Reverse(p.Times[3:5]); slices.Reverse(p.Values[3:5]) }, counts{lost: 1, wrong: 1}, counts{}},
	} {
		for _, isDescending := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				stream := newStream(10, isDescending)
				frames := stream.Extent()
				points, start := generatePoints(stream, frames), stream.Interval(frames).Start
				test.damage(&points)
				var expected Expected
				expected.Load(stream, frames, queryStart)
				assertCounts(t, expected.CompareRaw(points), test.raw)
				assertCounts(t, expected.CompareWindows(computeWindows(points, start), start, windowWidth), test.windows)
			})
		}
	}
}

func TestValuesAreComparedBitForBit(t *testing.T) {
	stream := newStream(10, false)
	stream.Ledger.Fleet.NaNFraction = 0.5
	var expected Expected
	expected.Load(stream, stream.Extent(), queryStart)
	assertCounts(t, expected.CompareRaw(generatePoints(stream, stream.Extent())), counts{})
	points := generatePoints(stream, stream.Extent())
	for index, value := range points.Values {
		points.Values[index] = math.Float64frombits(math.Float64bits(value) ^ 1)
	}
	assertCounts(t, expected.CompareRaw(points), counts{wrong: 40})
}

func TestAnswerDependsOnWhatWasAcknowledgedBeforeTheQuery(t *testing.T) {
	before, after := queryStart.Add(-time.Millisecond), queryStart.Add(time.Millisecond)
	lost, wrong := counts{lost: framesPerBatch}, counts{wrong: framesPerBatch}
	for name, test := range map[string]struct {
		sent                       []Version
		acknowledged               map[Version]time.Time
		absent, provisional, final counts
	}{
		"not sent":                {nil, nil, counts{}, wrong, wrong},
		"in flight":               {[]Version{Final}, nil, counts{}, wrong, counts{}},
		"acknowledged during":     {[]Version{Final}, map[Version]time.Time{Final: after}, counts{}, wrong, counts{}},
		"acknowledged before":     {[]Version{Final}, map[Version]time.Time{Final: before}, lost, wrong, counts{}},
		"not corrected":           {[]Version{Provisional}, map[Version]time.Time{Provisional: before}, lost, counts{}, wrong},
		"correction in flight":    {[]Version{Provisional, Final}, map[Version]time.Time{Provisional: before, Final: after}, lost, counts{}, counts{}},
		"correction acknowledged": {[]Version{Provisional, Final}, map[Version]time.Time{Provisional: before, Final: before}, lost, wrong, counts{}},
	} {
		t.Run(name, func(t *testing.T) {
			stream, frames := newStream(1, false), Frames{liveIndex + framesPerBatch, liveIndex + 2*framesPerBatch}
			for _, version := range test.sent {
				stream.Ledger.RecordSend(1, version)
			}
			for version, at := range test.acknowledged {
				stream.Ledger.RecordAck(1, version, at)
			}
			var expected Expected
			expected.Load(stream, frames, queryStart)
			points := generatePoints(stream, frames)
			assertCounts(t, expected.CompareRaw(series.Points{}), test.absent)
			assertCounts(t, expected.CompareWindows(nil, points.Times[0], windowWidth), test.absent)
			assertCounts(t, expected.CompareRaw(points), test.final)
			for index, value := range points.Values {
				points.Values[index] = MakeProvisional(value)
			}
			assertCounts(t, expected.CompareRaw(points), test.provisional)
		})
	}
}

func TestPreloadedFramesAreRequiredAndTheGapAfterThemIsEmpty(t *testing.T) {
	stream := newStream(1, false)
	stream.Preloaded = Frames{10, 30}
	var expected Expected
	expected.Load(stream, stream.Extent(), queryStart)
	assertCounts(t, expected.CompareRaw(series.Points{}), counts{lost: 20 + framesPerBatch})
	assertCounts(t, expected.CompareRaw(generatePoints(stream, stream.Extent())), counts{wrong: liveIndex - 30})
}

func TestOnlyPointsBeforeTheExpiryCutoffMayBeMissing(t *testing.T) {
	stream, frames := newStream(6, false), Frames{liveIndex, liveIndex + 6*framesPerBatch}
	var expected Expected
	expected.Load(stream, frames, queryStart)
	expected.AllowExpiry(stream.Ledger.Clock.Time(liveIndex + 10))
	for missingCount, expectedLostCount := range map[int64]int64{0: 0, 10: 0, 12: 2} {
		actual := expected.CompareRaw(generatePoints(stream, Frames{frames.Start + missingCount, frames.End}))
		if actual.LostPoints != expectedLostCount || actual.WrongAnswers != 0 {
			t.Errorf("missing_count=%d: findings=%+v, expected %d lost points", missingCount, actual, expectedLostCount)
		}
	}
}
