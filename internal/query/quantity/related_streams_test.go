package quantity

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// fixedExtentSource reports extent for every stream.
type fixedExtentSource struct {
	memorySource
	extent series.Interval
}

func (s fixedExtentSource) Extent(context.Context, []series.StreamID) (series.Interval, bool, error) {
	return s.extent, true, nil
}

func TestStatusColumnThatContradictsAStatusSignalIsRefused(t *testing.T) {
	t.Parallel()
	voltage, signal, column := series.Named("VA"), series.Named("STAT"), series.Named("VA/Status")
	voltage.Tags = map[string]string{"status_column": "Status"}
	source := fixedExtentSource{extent: series.Interval{End: 3}, memorySource: memorySource{
		batchRowCount: 10,
		streams:       map[series.StreamID]series.Stream{voltage.ID: voltage, signal.ID: signal, column.ID: column},
		values:        map[series.StreamID]map[int64]float64{voltage.ID: {1: 0, 2: 0}, signal.ID: {1: 0x8000, 2: 0}, column.ID: {1: 0x8000, 2: 0x8000}},
	}}
	q, reader := FromStream(voltage), Reader{Source: source, StatusMask: series.BadStatusMask}
	require.NoError(t, FindStatusStreams(t.Context(), source, []*Quantity{q}, true))
	require.NoError(t, reader.checkParentStatus(t.Context(), q.inputs[0], series.Interval{End: 2}))
	require.ErrorContains(t, reader.checkParentStatus(t.Context(), q.inputs[0], source.extent), `"VA/Status" flags samples of "VA"`)
	ids, err := ListStatusIDs(t.Context(), source, []series.Stream{voltage})
	require.NoError(t, err)
	require.ElementsMatch(t, []series.StreamID{signal.ID, column.ID}, ids)
}

func TestStatusColumnIsTheStatusStreamWithoutAStatusSignal(t *testing.T) {
	t.Parallel()
	voltage, column := series.Named("VA"), series.Named("VA/Status")
	voltage.Tags = map[string]string{"status_column": "Status"}
	source, q := memorySource{streams: map[series.StreamID]series.Stream{voltage.ID: voltage, column.ID: column}}, FromStream(voltage)
	source.values = map[series.StreamID]map[int64]float64{voltage.ID: {1: 0}, column.ID: {1: 0}}
	require.NoError(t, FindStatusStreams(t.Context(), source, []*Quantity{q}, true))
	require.Equal(t, column.ID, q.inputs[0].status.ID)
	require.Zero(t, q.inputs[0].parentStatus)
}

func TestMissingStatusColumnIsRefused(t *testing.T) {
	t.Parallel()
	checkRefusal := func(tags map[string]string) error {
		voltage := series.Named("VA")
		voltage.Tags = tags
		source := memorySource{
			streams: map[series.StreamID]series.Stream{voltage.ID: voltage},
			values:  map[series.StreamID]map[int64]float64{voltage.ID: {1: 0}},
		}
		err := FindStatusStreams(t.Context(), source, []*Quantity{FromStream(voltage)}, false)
		if err == nil {
			return errors.New("FindStatusStreams accepted VA without VA/Status")
		}
		require.ErrorContains(t, err, "has no status stream")
		return nil
	}
	require.NoError(t, checkRefusal(map[string]string{"status_stream": "VA/Status"}))
	require.NoError(t, checkRefusal(map[string]string{"status_column": "Status"}))
}

func TestStatusColumnOfAnotherKeyDoesNotExcludeSamples(t *testing.T) {
	t.Parallel()
	voltage, sibling, column := series.Named("bus/V"), series.Named("bus/Status"), series.Named("bus/V/Status")
	voltage.Tags = map[string]string{"status_column": "Status"}
	source := fixedExtentSource{extent: series.Interval{End: 2}, memorySource: memorySource{
		batchRowCount: 10,
		streams:       map[series.StreamID]series.Stream{voltage.ID: voltage, sibling.ID: sibling, column.ID: column},
		values:        map[series.StreamID]map[int64]float64{voltage.ID: {1: 0}, sibling.ID: {1: 0x8000}, column.ID: {1: 0}},
	}}
	q, reader := FromStream(voltage), Reader{Source: source, StatusMask: series.BadStatusMask}
	require.NoError(t, FindStatusStreams(t.Context(), source, []*Quantity{q}, true))
	require.ErrorContains(t, reader.checkParentStatus(t.Context(), q.inputs[0], source.extent), `to "bus/Status" or to "bus/V/Status"`)

	sibling.Tags = voltage.Tags // The import gives this tag to a signal, but not to a column.
	source.streams[sibling.ID], q = sibling, FromStream(voltage)
	require.NoError(t, FindStatusStreams(t.Context(), source, []*Quantity{q}, true))
	require.Equal(t, sibling.ID, q.inputs[0].status.ID)
}

func TestOtherPartOfARectangularPhasorIsListed(t *testing.T) {
	t.Parallel()
	source := newEmptySource(1)
	for _, name := range []string{"rectangular.real", "rectangular.imaginary", "polar.angle", "x"} {
		source.addStream(name, nil, map[int64]float64{})
	}
	ids, err := ListOtherPartIDs(t.Context(), source, []series.Stream{series.Named("rectangular.real"), series.Named("x")})
	require.NoError(t, err)
	require.Equal(t, []series.StreamID{series.IDFromName("rectangular.imaginary")}, ids)
}
