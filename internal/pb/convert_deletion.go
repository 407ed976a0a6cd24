package pb

import "github.com/phasordb/phasordb/series"

// MaxListedDeletions limits the result of a list of deletions.
const MaxListedDeletions = 100_000

// ErrTooManyDeletions means that a list would exceed MaxListedDeletions.
var ErrTooManyDeletions error = series.Errorf(series.CodeTooLarge,
	"more than %d deletions match; select fewer streams or a later time", MaxListedDeletions)

// NewDeletion converts deletion to its message.
func NewDeletion(deletion series.Deletion) *Deletion {
	return &Deletion{Id: uint64(deletion.ID), Time: deletion.Time, Stream: NewStream(deletion.Stream),
		Interval: NewInterval(deletion.Interval), DeletesStream: deletion.DeletesStream, ExpiredBefore: &deletion.ExpiredBefore}
}

// ToSeries converts the message.
func (x *Deletion) ToSeries() series.Deletion {
	expiredBefore := series.EndOfTime
	if x != nil && x.ExpiredBefore != nil {
		expiredBefore = *x.ExpiredBefore
	}
	return series.Deletion{ID: series.DeletionID(x.GetId()), Time: x.GetTime(), Stream: x.GetStream().ToSeries(),
		Interval: x.GetInterval().ToSeries(), DeletesStream: x.GetDeletesStream(), ExpiredBefore: expiredBefore}
}
