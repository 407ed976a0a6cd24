package pb

import (
	"github.com/google/uuid"

	"github.com/phasordb/phasordb/series"
)

// NewStream converts stream to its message.
func NewStream(stream series.Stream) *Stream {
	return &Stream{Id: stream.ID[:], Name: stream.Name, Tags: stream.Tags}
}

// ToSeries converts the message. An ID of the wrong length becomes the nil ID,
// which series.Stream.Validate rejects.
func (x *Stream) ToSeries() series.Stream {
	id, _ := uuid.FromBytes(x.GetId())
	return series.Stream{ID: id, Name: x.GetName(), Tags: x.GetTags()}
}

// NewInterval converts interval to its message.
func NewInterval(interval series.Interval) *Interval {
	return &Interval{Start: interval.Start, End: interval.End}
}

// ToSeries converts the message.
func (x *Interval) ToSeries() series.Interval {
	return series.Interval{Start: x.GetStart(), End: x.GetEnd()}
}

// NewError converts the non-nil err to its message.
func NewError(err error) *Error {
	typed := series.AsError(err)
	return &Error{Code: string(typed.Code), Message: typed.Message, MayBeStored: typed.MayBeStored}
}

// ToSeries converts the message.
func (x *Error) ToSeries() *series.Error {
	return &series.Error{Code: series.Code(x.GetCode()), Message: x.GetMessage(), MayBeStored: x.GetMayBeStored()}
}

// Copy returns a message that shares no memory with x, which may alias a frame.
func (x *Stream) Copy() *Stream {
	encoded, _ := x.MarshalVT() // Neither direction has a failure path for a decoded message.
	copied := new(Stream)
	_ = copied.UnmarshalVTUnsafe(encoded)
	return copied
}
