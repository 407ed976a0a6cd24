// Package events encodes the changes of a subscription as JSON events, for the HTTP API and the CLI.
package events

import (
	"cmp"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

const (
	// An event ends with the element at which it reaches fullEventBytes, and an element has at most maxElementPoints.
	// An event then fits in the 64 KiB that many readers of lines accept.
	fullEventBytes   = 32 << 10
	maxElementPoints = 512
	// maxCachedStreams bounds Encoder.identities.
	maxCachedStreams = 128 << 10
)

// Event is a JSON object with the member "streams".
type Event struct {
	IsDeletion bool
	// Data is empty if the event only advances the cursor. It is valid until the next event.
	Data   []byte
	Cursor string
}

// Encoder converts the batches of one subscription to events.
type Encoder struct {
	emit func(Event) error
	// open is the event that is not yet emitted. It has the cursor of the previous batch.
	open Event
	// names replaces the names that the cluster does not know.
	names      map[series.StreamID]string
	identities map[series.StreamID]identity
	// columnIdentities and timesText are buffers for one change.
	columnIdentities []string
	timesText        []byte
}

// identity is the start of the elements of a stream with a name.
type identity struct{ name, text string }

// layoutKey identifies the slice series.Change.Streams.
type layoutKey *series.Stream

// NewEncoder returns an encoder for a subscription that starts at cursor, and selects listed or a filter.
func NewEncoder(cursor string, listed []series.Stream, emit func(Event) error) *Encoder {
	e := &Encoder{
		emit: emit, open: Event{Cursor: cursor}, names: map[series.StreamID]string{}, identities: map[series.StreamID]identity{},
	}
	for _, stream := range listed {
		e.names[stream.ID] = stream.Name
	}
	return e
}

// EncodeBatch emits at least one event. Only the last has the cursor of batch. It may modify batch.Changes.
func (e *Encoder) EncodeBatch(batch series.ChangeBatch) error {
	for _, change := range joinWrites(batch.Changes) {
		encode := e.encodeDeletion
		if change.Kind == series.PointsWritten {
			encode = e.encodeWrite
		}
		if err := encode(change); err != nil {
			return err
		}
	}
	e.open.Cursor = batch.Cursor
	return e.emitOpen()
}

func (e *Encoder) emitOpen() error {
	if len(e.open.Data) > 0 {
		e.open.Data = append(e.open.Data, "]}"...)
	}
	err := e.emit(e.open)
	e.open.Data, e.open.IsDeletion = e.open.Data[:0], false
	return err
}

func (e *Encoder) beginElement(isDeletion bool, identity string) error {
	if len(e.open.Data) >= fullEventBytes || (len(e.open.Data) > 0 && isDeletion != e.open.IsDeletion) {
		if err := e.emitOpen(); err != nil {
			return err
		}
	}
	separator := ","
	if len(e.open.Data) == 0 {
		separator = `{"streams":[`
	}
	e.open.IsDeletion = isDeletion
	e.open.Data = append(append(e.open.Data, separator...), identity...)
	return nil
}

func (e *Encoder) encodeWrite(change series.Change) error {
	identities := e.getIdentities(change.Streams)
	for start := 0; start < len(change.Times); start += maxElementPoints {
		end := min(start+maxElementPoints, len(change.Times))
		e.formatTimes(change.Times[start:end])
		for column, identity := range identities {
			if err := e.beginElement(false, identity); err != nil {
				return err
			}
			data := append(e.open.Data, e.timesText...)
			for frame := start; frame < end; frame++ {
				data = append(textformat.AppendJSONFloat(data, change.Values[frame*len(identities)+column]), ',')
			}
			e.open.Data = append(data[:len(data)-1], "]}"...)
		}
	}
	return nil
}

// formatTimes sets timesText to what lies between the identity of a stream and its first value.
func (e *Encoder) formatTimes(times []int64) {
	text := append(e.timesText[:0], `"times":[`...)
	for _, time := range times {
		text = append(strconv.AppendInt(text, time, 10), ',')
	}
	e.timesText = append(text[:len(text)-1], `],"values":[`...)
}

func (e *Encoder) encodeDeletion(change series.Change) error {
	members := strconv.AppendInt([]byte(`"start":`), change.Interval.Start, 10)
	members = strconv.AppendInt(append(members, `,"end":`...), change.Interval.End, 10)
	if change.Kind == series.StreamDeleted {
		members = append(members, `,"whole_stream":true`...)
	}
	for _, identity := range e.getIdentities(change.Streams) {
		if err := e.beginElement(true, identity); err != nil {
			return err
		}
		e.open.Data = append(append(e.open.Data, members...), '}')
	}
	return nil
}

// getIdentities returns a slice that is valid until the next call.
func (e *Encoder) getIdentities(streams []series.Stream) []string {
	if len(e.identities) > maxCachedStreams {
		clear(e.identities)
	}
	e.columnIdentities = e.columnIdentities[:0]
	for _, stream := range streams {
		cached, isCached := e.identities[stream.ID]
		if !isCached || cached.name != stream.Name {
			cached = identity{name: stream.Name, text: e.formatIdentity(stream)}
			e.identities[stream.ID] = cached
		}
		e.columnIdentities = append(e.columnIdentities, cached.text)
	}
	return e.columnIdentities
}

func (e *Encoder) formatIdentity(stream series.Stream) string {
	name := stream.Name
	if name == "" {
		name = cmp.Or(e.names[stream.ID], stream.ID.String())
	}
	text, _ := jsontext.AppendQuote([]byte(`{"name":`), name) // Invalid UTF-8 is replaced.
	if (series.Stream{ID: stream.ID, Name: name}).HasOwnID() {
		return string(text) + `,"id":"` + stream.ID.String() + `",`
	}
	return string(text) + ","
}
