package ownids

import "github.com/phasordb/phasordb/series"

// CheckName refuses a change of stream if its ID belongs to a stream with another name. storedBaseName is empty if there is none.
//
// The name that derives an ID continues a stream that was written by that ID alone, or whose name repeats it, as a token could
// forge it in release 0.5.0. Its error omits storedBaseName, because it can go to a token that must not see that stream.
func CheckName(stream series.Stream, storedBaseName string) error {
	stored := series.Stream{ID: stream.ID, Name: storedBaseName}
	switch {
	case storedBaseName == "" || storedBaseName == stream.BaseName() || IsUnnamed(stream):
		return nil
	case !IsDerived(stream):
		return NewSharedIDError(stream, storedBaseName)
	case IsUnnamed(stored) || stored.BaseName() != storedBaseName:
		return nil
	default:
		return series.Errorf(series.CodeInvalid, "the name %.256q derives the ID %s, which a stream with another name has; use another name", stream.Name, stream.ID)
	}
}

// NewSharedIDError refuses a change of stream, whose ID belongs to a stream called otherBaseName.
func NewSharedIDError(stream series.Stream, otherBaseName string) error {
	return series.Errorf(series.CodeInvalid, "the name %.256q identifies the stream with the ID %s, which is called %.256q; "+
		"for another stream, use another ID, or a name that does not end in @UUID", stream.Name, stream.ID, otherBaseName)
}

// NewReusedIDError refuses the undo of the deletion of stream, whose ID a stream called otherBaseName has had since.
func NewReusedIDError(stream series.Stream, otherBaseName string) error {
	return series.Errorf(series.CodeInvalid, "the deletion of %.256q cannot be undone, because that would add its points to %.256q, which has had its ID %s since",
		stream.BaseName(), otherBaseName, stream.ID)
}
